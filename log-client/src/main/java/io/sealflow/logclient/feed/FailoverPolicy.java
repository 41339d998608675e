package io.sealflow.logclient.feed;

/**
 * When a subscription leaves a server.
 *
 * @param maxSilentTicks after which a server that does not answer is left
 * @param avoidsSlowServers whether a server that lags is left after two probes
 * @param detectsStalls whether a server that delivers nothing while another replica has new entries
 *     is left between two rounds, which become longer with the number of servers
 */
record FailoverPolicy(
    int maxSilentTicks, int roundsPerProbe, boolean avoidsSlowServers, boolean detectsStalls) {
  /** For a consumer, whose every delay is visible. */
  static final FailoverPolicy CONSUMER = new FailoverPolicy(2, 1, true, true);

  /** For a node's views that cost the server nothing to compute. */
  static final FailoverPolicy ENTRIES = new FailoverPolicy(2, 3, true, false);

  /**
   * For evaluated rows. Leaving a busy server could overload the next one, so a server that lags is
   * left only after a measurement by {@link SlowServerDetector}.
   */
  static final FailoverPolicy ROWS = new FailoverPolicy(8, 8, false, false);

  /** Returns at least two rounds, because a server may take half of one to answer. */
  int getMaxUnansweredRounds(int roundTicks) {
    return Math.max(2, (maxSilentTicks + roundTicks - 1) / roundTicks);
  }
}
