package io.sealflow.worker.computed;

/** Whether a replica's journal holds all entries for which it, or its predecessor, has voted. */
public enum VoteHistory {
  /** It does. */
  COMPLETE,
  /** It does, unless the disk is a copy that was taken during the previous process. */
  UNVERIFIED,
  /** The disk is empty or old, or the replica has discarded entries. */
  LOST
}
