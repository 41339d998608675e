package io.sealflow.controller.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.LogTail;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.LogEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbandonedLogsTest {
  private static final LogId LOG = new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0);

  @Test
  void logEndsAfterTheLongestPrefixOfTwoReplicas() {
    assertThat(
            findEnd(
                0, createTail(0, 1, 2, 3, 4), createTail(1, 1, 5), createTail(0, 1, 2, 3, 6, 7)))
        .isEqualTo(new LogEnd(LOG, 3, 3));
  }

  @Test
  void committedEntryCountsAlthoughItsOtherCopyIsLost() {
    assertThat(findEnd(0, createTail(0, 1, 4), createTail(2, 1, 2, 3), createTail(0)))
        .isEqualTo(new LogEnd(LOG, 2, 2));
  }

  @Test
  void endIsUnknownIfNoReplicaHoldsTheLastCommittedEntry() {
    assertThat(findEnd(0, createTail(3, 1, 2), createTail(0, 1, 2), createTail(0))).isNull();
  }

  @Test
  void logWithoutAgreementEndsAtItsTruncation() {
    assertThat(findEnd(0, createTail(0, 1), createTail(0, 2), createTail(0, 3)))
        .isEqualTo(new LogEnd(LOG, 0, 0));
    assertThat(
            findEnd(2, createTail(1, 1), createTail(2, 1, 2, 3), createTail(2, 1, 2, 4)).offset())
        .isEqualTo(2);
  }

  private static LogEnd findEnd(long truncationOffset, LogTail... tails) {
    return AbandonedLogs.findEnd(LOG, truncationOffset, List.of(tails));
  }

  private static LogTail createTail(long committedOffset, long... hashes) {
    return new LogTail(LOG, committedOffset, 0, hashes);
  }
}
