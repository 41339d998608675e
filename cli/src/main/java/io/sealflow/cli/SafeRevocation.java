package io.sealflow.cli;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.NettyNetwork;
import io.sealflow.transport.RevocationFiles;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Revokes credentials unless that would cut off a live node or the administrator. */
final class SafeRevocation {
  private static final Duration BACKUP_TIMEOUT = Duration.ofMinutes(1);

  private SafeRevocation() {}

  /**
   * {@code role} is the highest one that {@code revocations} may concern. Returns the certificate
   * chains of the connected nodes, which for the role NODE are all live ones.
   */
  static List<List<X509Certificate>> revoke(
      ClusterFile cluster, Credential credential, Revocations revocations, Principal.Role role) {
    if (CredentialPolicy.of(credential, revocations).findRefusal(credential.getChain()) != null) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "that would revoke the credential of this command; issue another admin credential, and pass it with --credential");
    }
    try (SealflowClient client = SealflowClient.connect(cluster, credential)) {
      if (role == Principal.Role.NODE) {
        checkNodes(client, revocations);
      }
      client.getAdminClient().revokeCredentials(revocations).join();
      RevocationFiles.addBesideCredentials(
          cluster, client.getAdminClient().getRevocations(ClusterRevocations.CALL_TIMEOUT).join());
      awaitBackup(client.getAdminClient());
      return client.submit(((NettyNetwork) client.getNetwork())::getPeerChains).join();
    }
  }

  /** A restore on machines without the file of revocations has only those of its restore point. */
  private static void awaitBackup(AdminClient admin) {
    if (admin.getArchiveStatus(ClusterRevocations.CALL_TIMEOUT).join().url() == null
        || admin.getStatus().join().deployment() == null) {
      return;
    }
    try {
      ArchiveReports.awaitRestorePoint(admin, BACKUP_TIMEOUT);
    } catch (CommandException | CompletionException failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      throw new CommandException(
          ExitStatus.CLUSTER_FAILURE,
          "the revocation is in effect, but a restore would undo it. Repeat this command once the archive works: "
              + requireNonNull(cause).getMessage());
    }
  }

  private static void checkNodes(SealflowClient client, Revocations revocations) {
    ClusterStatus status = client.getAdminClient().getStatus().join();
    // While this client refuses the credentials itself, no node that presents one can answer it.
    setLocalRevocations(client, revocations);
    Set<Integer> answeringIds = new HealthCheck(client).queryLiveNodes(status).keySet();
    List<String> affectedNodes =
        status.nodes().stream()
            .map(ClusterStatus.Node::record)
            .filter(node -> node.live() && !answeringIds.contains(node.spec().id()))
            .map(node -> node.spec().name())
            .toList();
    if (!affectedNodes.isEmpty()) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "the nodes %s still present such a credential, or do not answer; restart them with a new node.pem first"
              .formatted(affectedNodes));
    }
  }

  private static void setLocalRevocations(SealflowClient client, Revocations revocations) {
    CompletableFuture.runAsync(
            () -> ((NettyNetwork) client.getNetwork()).setRevocations(revocations),
            client.getLoop())
        .join();
  }
}
