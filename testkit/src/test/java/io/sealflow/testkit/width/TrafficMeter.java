package io.sealflow.testkit.width;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedProcess;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Counts what each process sends and receives, and charges a sender CPU time for each frame. */
final class TrafficMeter implements SimulatedNetwork.Filter {
  /** About the cost of a packet on a one-core machine. */
  private static final long FRAME_NANOS = 100_000;

  private static final class Traffic {
    final SimulatedProcess process;

    /** By message type, the count and the bytes. */
    final Map<Class<?>, long[]> totalsByType = new HashMap<>();

    long frameCount;
    int frameReceiver;
    long frameNanos = -1;

    Traffic(SimulatedProcess process) {
      this.process = process;
    }

    void addMessage(Message message, int sizeBytes, boolean startsFrame) {
      long[] totals = totalsByType.computeIfAbsent(message.getClass(), _ -> new long[2]);
      totals[0]++;
      totals[1] += sizeBytes;
      frameCount += startsFrame ? 1 : 0;
    }
  }

  private final Map<Integer, Traffic> trafficByAddress = new HashMap<>();
  private final WireWriter writer = new WireWriter();

  void addProcess(SimulatedProcess process) {
    trafficByAddress.put(process.getAddress(), new Traffic(process));
  }

  @Override
  public boolean accepts(int senderAddress, int receiverAddress, Message message) {
    Traffic sender = getTraffic(senderAddress);
    boolean startsFrame =
        receiverAddress != sender.frameReceiver
            || sender.process.getLoop().getMonotonicNanos() != sender.frameNanos;
    if (startsFrame) {
      sender.process.consumeCpu(FRAME_NANOS);
      sender.frameReceiver = receiverAddress;
      sender.frameNanos = sender.process.getLoop().getMonotonicNanos();
    }
    writer.reset();
    MessageCodec.encode(message, writer);
    sender.addMessage(message, writer.size(), startsFrame);
    getTraffic(receiverAddress).addMessage(message, writer.size(), startsFrame);
    return true;
  }

  void reset() {
    for (Traffic traffic : trafficByAddress.values()) {
      traffic.totalsByType.clear();
      traffic.frameCount = 0;
    }
  }

  /** Returns the frames that the busiest of {@code processes} has sent and received. */
  long getMaxFrameCount(Collection<? extends SimulatedProcess> processes) {
    return processes.stream()
        .mapToLong(process -> getTraffic(process.getAddress()).frameCount)
        .max()
        .orElseThrow();
  }

  /** Returns the most bytes in messages of {@code type} at one of {@code processes}. */
  long getMaxByteCount(Collection<? extends SimulatedProcess> processes, Class<?> type) {
    return processes.stream()
        .mapToLong(
            process ->
                getTraffic(process.getAddress()).totalsByType.getOrDefault(type, new long[2])[1])
        .max()
        .orElseThrow();
  }

  /** Lists, for each message type, the highest rates that one of {@code processes} has had. */
  String describeTypes(Collection<? extends SimulatedProcess> processes, double seconds) {
    Map<String, long[]> maximums = new TreeMap<>();
    for (SimulatedProcess process : processes) {
      getTraffic(process.getAddress())
          .totalsByType
          .forEach(
              (type, totals) ->
                  maximums.merge(
                      type.getSimpleName(),
                      totals,
                      (first, second) -> first[1] > second[1] ? first : second));
    }
    StringBuilder text = new StringBuilder();
    maximums.forEach(
        (type, totals) ->
            text.append(
                String.format(
                    Locale.ROOT,
                    " %s %.0f/s %.1f KB/s;",
                    type,
                    (double) totals[0] / seconds,
                    (double) totals[1] / seconds / 1e3)));
    return text.toString();
  }

  private Traffic getTraffic(int address) {
    return Objects.requireNonNull(trafficByAddress.get(address));
  }
}
