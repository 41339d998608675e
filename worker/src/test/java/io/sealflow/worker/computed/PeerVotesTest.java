package io.sealflow.worker.computed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.computed.ComputedLogMessages.Vote;
import io.sealflow.worker.shard.OutputPosition;
import org.junit.jupiter.api.Test;

class PeerVotesTest {
  private static final LogId LOG = new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0);
  private static final long COMMITTED_OFFSET = 3;

  private final PeerVotes votes = new PeerVotes();

  @Test
  void recoveryAwaitsNoEntryThatThePeerHasDiscarded() {
    recordVote(10, false);
    recordVote(12, false);
    assertThat(votes.getMinStoredOffset()).hasValue(10);

    recordVote(4, false);
    assertThat(votes.getMinStoredOffset()).hasValue(4);
  }

  @Test
  void recoveryAwaitsNoUncommittedEntryOfAPeerThatStopsLater() {
    recordVote(10, false);
    recordVote(10, true);
    assertThat(votes.getMinStoredOffset()).hasValue(COMMITTED_OFFSET);
  }

  private void recordVote(long storedOffset, boolean isStopped) {
    votes.recordStoredOffset(
        new Vote(
            LOG,
            OutputPosition.START,
            COMMITTED_OFFSET,
            storedOffset,
            isStopped,
            VoteHistory.COMPLETE,
            0,
            0));
  }
}
