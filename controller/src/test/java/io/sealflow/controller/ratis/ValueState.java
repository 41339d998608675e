package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.protocol.metadata.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A list of numbers. Each one counts as a timeline, so equal lists have equal histories. */
class ValueState implements Consensus.ReplayedState {
  final List<Long> values = new ArrayList<>();

  @Override
  public void applyCommand(byte[] command) {
    values.add(ByteBuffer.wrap(command).getLong());
  }

  @Override
  public byte[] createSnapshot() {
    ByteBuffer bytes = ByteBuffer.allocate(values.size() * Long.BYTES);
    values.forEach(bytes::putLong);
    return bytes.array();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    values.clear();
    for (ByteBuffer bytes = ByteBuffer.wrap(snapshot); bytes.hasRemaining(); ) {
      values.add(bytes.getLong());
    }
  }

  @Override
  public HistorySummary getHistorySummary() {
    return new HistorySummary(
        0,
        IntStream.rangeClosed(1, values.size())
            .mapToObj(
                number -> new HistoryPosition(new Timeline(number, values.get(number - 1)), number))
            .toList());
  }
}
