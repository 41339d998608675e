package io.sealflow.logclient.writer;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.List;

/**
 * Encodes, decodes and compares the messages that writers and replicas use only after a failure.
 * The JVM links such code on first use, which would block the event loops for 10 to 30 ms just when
 * each acknowledgement needs both remaining replicas (journal/acknowledgement-stalls.md).
 */
public final class FailoverWarmUp {
  /** The JVM specializes a method handle, by generating a class, on its 128th call. */
  private static final int ROUND_COUNT = 130;

  private FailoverWarmUp() {}

  /** Takes tens of milliseconds the first time, so it does not belong on an event loop. */
  public static void linkMessageCode() {
    LogId log = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);
    LogRequests.Session session = new LogRequests.Session(log, 0, 0);
    ProducerState state = ProducerState.INITIAL;
    FetchEntries fetch = new FetchEntries(log, 0, 0, 0);
    for (int round = 0; round < ROUND_COUNT; round++) {
      FetchEntries copy = copyRecord(FetchEntries.class, fetch);
      if (copy.hashCode() != fetch.hashCode() || !copy.equals(fetch)) {
        throw new IllegalStateException(fetch + " was decoded as " + copy);
      }
      copyRecord(
          LogMessages.FetchedEntries.class,
          new LogMessages.FetchedEntries(
              fetch,
              List.of(),
              new LogMessages.Checkpoint(0, 0, state),
              LogMessages.CopyStatus.NONE));
      copyRecord(LogRequests.CheckRoll.class, new LogRequests.CheckRoll(session, List.of(0)));
      copyRecord(LogRequests.RollAdvice.class, LogRequests.RollAdvice.NONE);
      copyRecord(
          LogRequests.RollLog.class,
          new LogRequests.RollLog(session, 0, state, List.of(), List.of()));
    }
  }

  private static <T> T copyRecord(Class<T> type, T value) {
    RecordCodec<T> codec = RecordCodec.of(type);
    return codec.decode(codec.encode(value));
  }
}
