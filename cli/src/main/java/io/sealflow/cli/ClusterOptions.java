package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, of every command that connects to a running cluster. */
public final class ClusterOptions {
  /** The directory of a cluster that was started without options. */
  public static final Path DEFAULT_CLUSTER = Path.of(".sealflow", "cluster");

  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      defaultValue = "${env:SEALFLOW_CLUSTER}",
      description = {
        "A cluster file, or a directory that contains cluster.yaml.",
        "Default: $SEALFLOW_CLUSTER, or else .sealflow/cluster."
      })
  private @Nullable Path clusterPath;

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      defaultValue = "${env:SEALFLOW_CREDENTIAL}",
      description = {
        "The credential to present.",
        "Default: $SEALFLOW_CREDENTIAL, or else the cluster's admin.pem."
      })
  private @Nullable Path credentialFile;

  /** Returns whether the user has named a cluster. */
  public boolean isSpecified() {
    return clusterPath != null;
  }

  public Path getClusterPath() {
    return clusterPath != null ? clusterPath : DEFAULT_CLUSTER;
  }

  public SealflowClient connect() {
    ClusterFile cluster = ClusterFile.read(getClusterPath());
    return SealflowClient.connect(cluster, readCredential(cluster));
  }

  public Credential readCredential(ClusterFile cluster) {
    return Credential.read(
        credentialFile != null ? credentialFile : cluster.getCredentialFile("admin"));
  }
}
