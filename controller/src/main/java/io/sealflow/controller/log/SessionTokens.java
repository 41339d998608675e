package io.sealflow.controller.log;

import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.log.LogRequests.JoinSource;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerOpening;
import io.sealflow.protocol.metadata.ProducerRecord;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Issues and checks the tokens of producer sessions. A new epoch is stored in the transaction that
 * admits its writer. A join that has passed the check before that has been told of another last
 * writer, so it cannot open the log.
 */
final class SessionTokens {
  static final String OUTDATED_SOURCE =
      "a replacement has changed the window by which the source rounds seals; open the producer again";

  private SessionTokens() {}

  /** Returns why the session of {@code request} must not start, or null. */
  static @Nullable String findRefusal(JoinSource request, ClusterMetadata metadata) {
    int source = TopologyLookup.findSource(metadata, request.source());
    SessionToken latest = ProducerOpening.getToken(metadata, source, request.producer());
    String otherEpoch =
        "the request is not of the name's latest opening, which has the epoch " + latest.epoch();
    return switch (request.start()) {
      case SessionStart.Opening _ -> null;
      case SessionStart.ProxiedOpening opening ->
          opening.previousEpoch() == null || opening.previousEpoch() == latest.epoch()
              ? null
              : otherEpoch;
      case SessionStart.Continuation continuation when !continuation.matches(latest) ->
          continuation.token() != null && continuation.token().epoch() == latest.epoch()
              ? "the name has been removed since the opening of this token, or the token is from another cluster or history"
              : otherEpoch;
      case SessionStart.Continuation _ ->
          isSourceOutdated(latest, source, metadata) ? OUTDATED_SOURCE : null;
    };
  }

  /** Returns the token for the session of {@code request}, which has no refusal. */
  static SessionToken issueToken(
      JoinSource request, ClusterMetadata metadata, RandomGenerator random) {
    int source = TopologyLookup.findSource(metadata, request.source());
    SessionToken latest = ProducerOpening.getToken(metadata, source, request.producer());
    return request.isContinuation()
        ? latest
        : new SessionToken(
            latest.epoch() + 1, random.nextLong(), getSourceVersion(source, metadata));
  }

  /** Stores {@code token} if it starts the next epoch of {@code producer}. */
  static void storeToken(
      SessionToken token,
      ProducerRecord producer,
      ClusterMetadata metadata,
      Transaction transaction) {
    if (token.epoch()
        == ProducerOpening.getToken(metadata, producer.source(), producer.name()).epoch() + 1) {
      transaction.put(new ProducerOpening(producer.source(), producer.name(), token));
    }
  }

  /** Returns whether {@link ProducerRecord#hasProxiedWriter} must change for {@code session}. */
  static boolean isProxyFlagOutdated(Session session, ClusterMetadata metadata) {
    ProducerRecord producer = metadata.getProducer(session.log());
    return producer != null
        && producer.hasProxiedWriter() != session.isProxied()
        && ClusterIdentity.getFeatureLevel(metadata) >= ProducerRecord.PROXIED_WRITER_LEVEL;
  }

  static boolean isSourceOutdated(SessionToken token, int source, ClusterMetadata metadata) {
    return token.sourceVersion() != getSourceVersion(source, metadata);
  }

  private static int getSourceVersion(int source, ClusterMetadata metadata) {
    return SessionToken.computeSourceVersion(
        metadata.getVersions().topology().sources().get(source));
  }
}
