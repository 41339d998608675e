package io.sealflow.node.security;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Enforces revocations on one node. It keeps them in a file, because a node that restarts answers
 * before it has the metadata.
 */
public final class CredentialGuard {
  private static final String FILE_NAME = "revocations";
  private static final int FORMAT_VERSION = 1;
  private static final Duration EXPIRY_CHECK_PERIOD = Duration.ofSeconds(5);
  private static final String EXPIRY_METRIC = "sealflow_credential_expiry_timestamp_seconds";
  private static final RecordCodec<Stored> CODEC = RecordCodec.of(Stored.class);

  private record Stored(int version, Revocations revocations) {}

  private final Credential credential;
  private final Path file;
  private volatile Revocations revocations = Revocations.NONE;

  public CredentialGuard(Credential credential, Path dataDirectory) throws IOException {
    this.credential = credential;
    file = dataDirectory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      Stored stored = CODEC.decode(Files.readAllBytes(file));
      if (stored.version != FORMAT_VERSION) {
        throw new IOException(file + " has the unknown format version " + stored.version);
      }
      revocations = stored.revocations;
    }
  }

  public Revocations getRevocations() {
    return revocations;
  }

  /** Follows {@code metadata}; called on the event loop. */
  public void start(NodeContext context, ClusterMetadata metadata, NettyNetwork network) {
    metadata.addListener(
        change -> {
          if (change.affects(RecordKey.Kind.REVOCATIONS)) {
            addRevocations(Revocations.getRecord(metadata), network);
          }
        });
    context
        .loop()
        .scheduleRepeating(EXPIRY_CHECK_PERIOD, () -> network.setRevocations(revocations));
    context.metrics().addCollector(samples -> collectMetrics(samples, network));
  }

  /** Returns why the caller of {@code exchange} is refused, or null. For any thread. */
  public @Nullable String findRefusal(HttpExchange exchange) {
    try {
      return CredentialPolicy.of(credential, revocations)
          .findRefusal(Credential.getPeerChain(((HttpsExchange) exchange).getSSLSession()));
    } catch (SSLPeerUnverifiedException exception) {
      return "the request has no credential";
    }
  }

  private void addRevocations(Revocations added, NettyNetwork network) {
    revocations = revocations.union(added);
    network.setRevocations(revocations);
    try {
      DurableFiles.replaceFile(file, CODEC.encode(new Stored(FORMAT_VERSION, revocations)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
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
