package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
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
    Credential ownCredential = clusterOptions.readCredential(cluster);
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
      long issuedBeforeMillis = findIssuedBeforeMillis(cluster, ownCredential, principal);
      waitForNextSecond();
      revocations =
          new Revocations(
              Set.of(), Set.of(new Revocations.Holder(principal, issuedBeforeMillis)), Set.of());
    }

    List<List<X509Certificate>> liveChains =
        SafeRevocation.revoke(cluster, ownCredential, revocations, principal.role());
    spec.commandLine().getOut().println("Revoked " + principal + ".");
    if (principal.role() == Principal.Role.NODE) {
      spec.commandLine().getOut().println(updateTrustFile(cluster, ownCredential, liveChains));
    }
    return ExitStatus.SUCCESS;
  }

  /**
   * Returns a time after every issue so far, and after every revocation that a certificate may
   * name. Only the issuer's machine knows the issue times, so others assume the greatest skew.
   */
  private static long findIssuedBeforeMillis(
      ClusterFile cluster, Credential credential, Principal principal) throws IOException {
    Instant latestIssueTime =
        Instant.now().plus(hasAuthority(cluster) ? Duration.ZERO : Credential.MAX_CLOCK_SKEW);
    return Math.max(
        IssueTimes.findRevocationTime(cluster, latestIssueTime).toEpochMilli(),
        ClusterRevocations.fetchRevocations(cluster, credential).getIssuedBeforeMillis(principal)
            + 1);
  }

  private static boolean hasAuthority(ClusterFile cluster) {
    return Files.exists(cluster.getCredentialFile(CertificateAuthority.AUTHORITY));
  }

  /** Returns what the operator must do for HTTP clients. */
  private static String updateTrustFile(
      ClusterFile cluster, Credential credential, List<List<X509Certificate>> liveChains)
      throws IOException {
    if (!hasAuthority(cluster)) {
      return "HTTP clients still trust it. Repeat this command on the machine that has authority.pem, to get a new ca.pem for them.";
    }
    try (SealflowClient client = SealflowClient.connect(cluster, credential)) {
      CertificateAuthority.updateTrustFile(
          cluster, liveChains, added -> client.getAdminClient().revokeCredentials(added).join());
      return "Give HTTP clients the new ca.pem, now and whenever you issue a node credential.";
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
