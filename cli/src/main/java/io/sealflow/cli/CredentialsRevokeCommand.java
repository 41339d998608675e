package io.sealflow.cli;

import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.node.security.IssueTimes;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow credentials revoke}. */
@Command(
    name = "revoke",
    description =
        "Makes every node refuse a credential, also on open connections. It cannot be undone.")
@SuppressWarnings("NullAway.Init")
final class CredentialsRevokeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The credential.")
  private @Nullable Path file;

  @Option(
      names = "--role",
      description =
          "Instead of FILE: every credential with this role and --name that has been issued so far.")
  private Principal.@Nullable Role role;

  @Option(
      names = "--name",
      description = "The holder, as it was given when the credential was issued.")
  private @Nullable String name;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    if (file == null ? role == null || name == null : role != null || name != null) {
      throw new CommandException(ExitStatus.USAGE, "pass either FILE, or --role and --name");
    }
    ClusterFile cluster = ClusterFile.read(clusterOptions.getClusterPath());
    Principal principal;
    Revocations revocations;
    if (file != null) {
      Credential credential = Credential.read(file);
      principal = credential.getPrincipal();
      revocations =
          new Revocations(
              CredentialPolicy.getSerialNumberHistory(credential.getChain().getFirst()),
              Set.of(),
              Set.of());
    } else {
      principal = new Principal(Objects.requireNonNull(role), Objects.requireNonNull(name));
      long issuedBeforeMillis =
          IssueTimes.findRevocationTime(cluster, Instant.now()).toEpochMilli();
      waitForNextSecond();
      revocations =
          new Revocations(
              Set.of(), Set.of(new Revocations.Holder(principal, issuedBeforeMillis)), Set.of());
    }

    List<X509Certificate> liveCertificates =
        SafeRevocation.revoke(
            cluster, clusterOptions.readCredential(cluster), revocations, principal.role());
    spec.commandLine().getOut().println("Revoked " + principal + ".");
    if (file == null && !hasAuthority(cluster)) {
      spec.commandLine()
          .getOut()
          .println(
              "If the clock of the machine that has authority.pem is ahead of this one, its latest credentials stay valid. Run this command there to cover them.");
    }
    if (principal.role() == Principal.Role.NODE) {
      spec.commandLine().getOut().println(updateTrustFile(cluster, liveCertificates));
    }
    return ExitStatus.SUCCESS;
  }

  private static boolean hasAuthority(ClusterFile cluster) {
    return Files.exists(cluster.getCredentialFile(CertificateAuthority.AUTHORITY));
  }

  /** Returns what the operator must do for HTTP clients. */
  private static String updateTrustFile(ClusterFile cluster, List<X509Certificate> liveCertificates)
      throws IOException, GeneralSecurityException {
    if (!hasAuthority(cluster)) {
      return "HTTP clients still trust it. Repeat this command on the machine that has authority.pem, to get a new ca.pem for them.";
    }
    try {
      return CertificateAuthority.updateTrustFile(cluster, liveCertificates)
          ? "Some HTTP clients trust it even with the new ca.pem, because another node credential stems from an earlier release or is not recorded here. Replace and revoke that one too, or run 'sealflow credentials rotate'."
          : "Give HTTP clients the new ca.pem, now and whenever you issue a node credential.";
    } catch (FileSystemException failure) {
      return "HTTP clients still trust it. Repeat this command once ca.pem can be written: "
          + failure;
    }
  }

  /** Certificates hold whole seconds, and one that is issued after this command must be valid. */
  private static void waitForNextSecond() throws InterruptedException {
    Instant next = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    Thread.sleep(Duration.between(Instant.now(), next));
  }
}
