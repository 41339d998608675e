package io.sealflow.node.security;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.AdminRequests;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.NettyNetwork;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces revocations on one node. It keeps them in a file, because a node that restarts answers
 * before it has the metadata. Without that file, it serves no client until then.
 */
public final class CredentialGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialGuard.class);

  private static final Duration EXPIRY_CHECK_PERIOD = Duration.ofSeconds(5);
  private static final String EXPIRY_METRIC = "sealflow_credential_expiry_timestamp_seconds";

  /** Kept in a TLS session, because a check parses names and may verify signatures. */
  private record Acceptance(Revocations revocations, long expiryMillis) {
    @SuppressWarnings("ReferenceEquality")
    boolean isValid(Revocations current) {
      return revocations == current && System.currentTimeMillis() < expiryMillis;
    }
  }

  private final Credential credential;
  private final Path file;
  private volatile Revocations revocations;
  private final boolean hadIntactFile;
  private volatile List<X509Certificate> serverChain;
  private volatile boolean areRevocationsCurrent;

  public CredentialGuard(ClusterFile cluster, Credential credential, Path dataDirectory)
      throws IOException {
    this.credential = credential;
    file = dataDirectory.resolve(RevocationFiles.FILE_NAME);
    hadIntactFile = RevocationFiles.isIntact(file);
    revocations =
        RevocationFiles.readFile(file)
            .union(RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster)));
    serverChain = ServerChains.selectChain(credential, revocations);
  }

  /** Returns the certificates that this node presents to HTTP clients. For any thread. */
  public List<X509Certificate> getServerChain() {
    return serverChain;
  }

  public Revocations getRevocations() {
    return revocations;
  }

  /** Returns whether this process has all revocations that preceded its start. For any thread. */
  public boolean areRevocationsCurrent() {
    return areRevocationsCurrent;
  }

  /** Returns whether this process or an earlier one has learned the revocations. For any thread. */
  public boolean areRevocationsKnown() {
    return hadIntactFile || areRevocationsCurrent;
  }

  /** Follows {@code metadata}; called on the event loop. */
  public void start(
      NodeContext context,
      ClusterMetadata metadata,
      ControllerClient controllers,
      NettyNetwork network) {
    metadata.addListener(
        change -> {
          if (change.affects(RecordKey.Kind.REVOCATIONS)) {
            addRevocations(Revocations.getRecord(metadata), network);
          }
          if (change.affects(RecordKey.Kind.CLUSTER_IDENTITY)) {
            reportStoredRevocations(Revocations.getRecord(metadata), controllers);
          }
          if (!areRevocationsCurrent && hasRegistration(metadata, context)) {
            addRevocations(Revocations.getRecord(metadata), network);
            areRevocationsCurrent = true;
          }
        });
    context
        .loop()
        .scheduleRepeating(EXPIRY_CHECK_PERIOD, () -> network.setRevocations(revocations));
    context.metrics().addCollector(samples -> collectMetrics(samples, network));
  }

  /** Returns why the peer of {@code session} is refused, or null. For any thread. */
  public @Nullable String findRefusal(SSLSession session) {
    Revocations current = revocations;
    if (session.getValue(Acceptance.class.getName()) instanceof Acceptance known
        && known.isValid(current)) {
      return null;
    }
    try {
      List<X509Certificate> chain = Credential.getPeerChain(session);
      String refusal = CredentialPolicy.of(credential, current).findRefusal(chain);
      if (refusal == null) {
        session.putValue(
            Acceptance.class.getName(),
            new Acceptance(current, chain.getFirst().getNotAfter().toInstant().toEpochMilli()));
      }
      return refusal;
    } catch (SSLPeerUnverifiedException exception) {
      return "the request has no credential";
    }
  }

  /** Metadata that has the registration of this process is newer than its start. */
  private static boolean hasRegistration(ClusterMetadata metadata, NodeContext context) {
    NodeRecord node = metadata.getNode(context.node().id());
    return node != null && node.incarnation() == context.incarnation();
  }

  /** Restored controllers lack the revocations that followed their backup. */
  private void reportStoredRevocations(Revocations committed, ControllerClient controllers) {
    if (!committed.union(revocations).equals(committed)) {
      controllers.call(
          new AdminRequests.RevokeCredentials(revocations),
          ControllerClient.NO_TIMEOUT,
          _ -> {},
          failure ->
              LOGGER.warn("The controllers have refused the revocations in {}", file, failure));
    }
  }

  private void addRevocations(Revocations added, NettyNetwork network) {
    revocations = revocations.union(added);
    serverChain = ServerChains.selectChain(credential, revocations);
    network.setRevocations(revocations);
    try {
      RevocationFiles.writeFile(file, revocations);
    } catch (IOException exception) {
      // The next process is then like one that was down during the revocation.
      LOGGER.warn("Cannot store the revocations in {}: {}", file, exception.toString());
    }
  }

  private void collectMetrics(Metrics.Samples samples, NettyNetwork network) {
    addExpiry(samples, "node", credential.getChain().subList(0, 1));
    addExpiry(samples, "authority", credential.getAuthorities().subList(0, 1));
    addExpiry(samples, "peer", network.getPeerCertificates());
  }

  private static void addExpiry(
      Metrics.Samples samples, String label, List<X509Certificate> certificates) {
    certificates.stream()
        .mapToLong(certificate -> certificate.getNotAfter().toInstant().getEpochSecond())
        .min()
        .ifPresent(
            seconds -> samples.add(EXPIRY_METRIC, Map.of("credential", label), (double) seconds));
  }
}
