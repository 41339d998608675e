package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.protocol.metadata.Timeline;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A list of numbers. Each one counts as a timeline, so equal lists have equal histories. */
class ValueState implements Consensus.ReplayedState {
  /** Precedes an encoded set of controllers, in a command and in a snapshot. */
  private static final long CONTROLLER_SET_MARK = Long.MIN_VALUE;

  final List<Long> values = new ArrayList<>();
  private ControllerSet controllers = ControllerSet.UNKNOWN;

  static byte[] encodeControllerSet(ControllerSet controllers) {
    byte[] bytes = RecordCodec.of(ControllerSet.class).encode(controllers);
    return ByteBuffer.allocate(Long.BYTES + bytes.length)
        .putLong(CONTROLLER_SET_MARK)
        .put(bytes)
        .array();
  }

  @Override
  public void applyCommand(byte[] command) {
    readChange(ByteBuffer.wrap(command));
  }

  private void readChange(ByteBuffer bytes) {
    long value = bytes.getLong();
    if (value == CONTROLLER_SET_MARK) {
      byte[] encoded = new byte[bytes.remaining()];
      bytes.get(encoded);
      controllers = RecordCodec.of(ControllerSet.class).decode(encoded);
    } else {
      values.add(value);
    }
  }

  @Override
  public byte[] createSnapshot() {
    byte[] set = encodeControllerSet(controllers);
    ByteBuffer bytes = ByteBuffer.allocate(values.size() * Long.BYTES + set.length);
    values.forEach(bytes::putLong);
    return bytes.put(set).array();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    values.clear();
    for (ByteBuffer bytes = ByteBuffer.wrap(snapshot); bytes.hasRemaining(); ) {
      readChange(bytes);
    }
  }

  @Override
  public ControllerSet getControllerSet() {
    return controllers;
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
