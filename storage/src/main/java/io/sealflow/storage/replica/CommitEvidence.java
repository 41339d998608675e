package io.sealflow.storage.replica;

/**
 * What commits a restricted writer's entries in one epoch: its claim, and the confirmations of two
 * replicas. A replica confirms an entry once it has synced its comparison, before any fence.
 */
record CommitEvidence(long claimedOffset, long confirmedOffset, long peerConfirmedOffset) {
  static final CommitEvidence NONE = new CommitEvidence(0, 0, 0);

  static CommitEvidence ofClaim(long offset) {
    return new CommitEvidence(offset, 0, 0);
  }

  static CommitEvidence ofConfirmation(long offset) {
    return new CommitEvidence(0, offset, 0);
  }

  static CommitEvidence ofPeerConfirmation(long offset) {
    return new CommitEvidence(0, 0, offset);
  }

  CommitEvidence union(CommitEvidence other) {
    return new CommitEvidence(
        Math.max(claimedOffset, other.claimedOffset),
        Math.max(confirmedOffset, other.confirmedOffset),
        Math.max(peerConfirmedOffset, other.peerConfirmedOffset));
  }

  long getCommittedOffset() {
    return Math.min(getUnconfirmedCommitOffset(), peerConfirmedOffset);
  }

  /** Returns the offset that is committed once a peer has confirmed it. */
  long getUnconfirmedCommitOffset() {
    return Math.min(claimedOffset, confirmedOffset);
  }
}
