package io.sealflow.protocol.control;

/** The remedy where the cluster must wait for a node that does not answer. */
public final class RestartAdvice {
  private RestartAdvice() {}

  public static String describeRestart(String nodeName) {
    return ("Reconnect it, or run 'sealflow cluster start --node %s' on its host. It may hold the"
            + " only copy of saved data, so start it on an empty data directory only if its disk"
            + " is lost for good.")
        .formatted(nodeName);
  }
}
