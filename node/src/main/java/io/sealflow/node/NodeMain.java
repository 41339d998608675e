package io.sealflow.node;

import io.sealflow.operators.guard.JdkEnumHashes;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The entry point of a node that a launcher starts. The node ends when its standard input does, and
 * therefore with the launcher, unless it has read {@link #DETACH_BYTE}.
 */
public final class NodeMain {
  static final int DETACH_BYTE = 'd';

  private NodeMain() {}

  /** Takes the cluster file and the process's name. */
  public static void main(String[] arguments) {
    JdkEnumHashes.assignHashCodes();
    NodeServer.configureLogging();
    Thread.ofPlatform().name("launcher-monitor").daemon().start(NodeMain::monitorLauncher);
    try {
      NodeServer.run(ClusterFile.read(Path.of(arguments[0])), arguments[1]);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      NodeServer.haltProcess(exception);
    }
  }

  private static void monitorLauncher() {
    try {
      if (System.in.read() != DETACH_BYTE) {
        Runtime.getRuntime().halt(0);
      }
    } catch (IOException exception) {
      NodeServer.haltProcess(exception);
    }
  }
}
