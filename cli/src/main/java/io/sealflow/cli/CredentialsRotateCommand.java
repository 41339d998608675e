package io.sealflow.cli;

import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code sealflow credentials rotate}. */
@Command(name = "rotate", description = "Replaces the certificate authority of a running cluster.")
@SuppressWarnings("NullAway.Init")
final class CredentialsRotateCommand implements Callable<Integer> {
  private static final String NEXT_STEPS =
      """
      Created a new authority, and new node.pem, admin.pem and ca.pem. The old credentials still work. Next:
      1. Copy node.pem to each node, and restart the nodes one at a time.
      2. Issue a new credential to each client, and give HTTP clients the new ca.pem.
      3. Run 'sealflow credentials rotate --finish'.""";

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--finish",
      description = "Make every node refuse the credentials of the previous authority.")
  private boolean finishes;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = ClusterFile.read(clusterOptions.getClusterPath());
    if (!finishes) {
      RevocationFiles.addBesideCredentials(cluster, ClusterRevocations.fetchForIssuer(cluster));
      CertificateAuthority.beginRotation(cluster);
      spec.commandLine().getOut().println(NEXT_STEPS);
      return ExitStatus.SUCCESS;
    }
    List<X509Certificate> authorities =
        Credential.read(cluster.getCredentialFile("node")).getAuthorities();
    if (authorities.size() < 2) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "no rotation has begun; run the command without --finish first");
    }
    SafeRevocation.revoke(
        cluster,
        clusterOptions.readCredential(cluster),
        new Revocations(
            Set.of(), Set.of(), Set.of(CredentialPolicy.formatKey(authorities.getLast()))),
        Principal.Role.NODE);
    CertificateAuthority.finishRotation(cluster);
    spec.commandLine()
        .getOut()
        .println(
            "The previous authority is retired. Replace all copies of admin.pem: earlier ones still trust it.");
    return ExitStatus.SUCCESS;
  }
}
