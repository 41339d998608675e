package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;

/** Reads the controllers' revocations, which include those of commands on other machines. */
final class ClusterRevocations {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ISSUER_CALL_TIMEOUT = Duration.ofSeconds(5);

  private ClusterRevocations() {}

  /** Returns the revocations of the controllers and those beside the credentials. */
  static Revocations fetchRevocations(ClusterFile cluster, Credential credential)
      throws IOException {
    return callControllers(cluster, credential, CALL_TIMEOUT)
        .union(RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster)));
  }

  /** Gives restored controllers the revocations beside the credentials, which no node may have. */
  static void reportStoredRevocations(ClusterFile cluster, AdminClient admin)
      throws InterruptedException {
    try {
      Revocations stored =
          RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster));
      if (!stored.equals(Revocations.NONE)) {
        admin.revokeCredentials(stored).get(ISSUER_CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (IOException | ExecutionException | TimeoutException failure) {
      LoggerFactory.getLogger(ClusterRevocations.class)
          .warn("The controllers may lack this machine's revocations: {}", failure.toString());
    }
  }

  /** Credentials are also issued while the cluster is down, so a failure is only a warning. */
  static Revocations fetchForIssuer(ClusterFile cluster) throws IOException {
    // A revocation that this machine has missed may cover its admin.pem.
    Credential credential = CertificateAuthority.createTemporaryCredential(cluster);
    try {
      return callControllers(cluster, credential, ISSUER_CALL_TIMEOUT);
    } catch (ClusterException | CompletionException failure) {
      LoggerFactory.getLogger(ClusterRevocations.class)
          .warn(
              "No controller leader answers. If another machine has revoked this name within two days, issue the credential again while one does.");
      return Revocations.NONE;
    }
  }

  private static Revocations callControllers(
      ClusterFile cluster, Credential credential, Duration timeout) {
    try (SealflowClient client = SealflowClient.connect(cluster, credential)) {
      return client.getAdminClient().getRevocations(timeout).join();
    }
  }
}
