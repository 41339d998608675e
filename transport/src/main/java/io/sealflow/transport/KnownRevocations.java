package io.sealflow.transport;

import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The revocations that one process enforces: its own, and those that nodes have reported. A report
 * applies only to node credentials that were issued no later than the reporter's, so the holder of
 * a replaced credential cannot turn a client against the replacement.
 */
final class KnownRevocations {
  private final Map<X509Certificate, Revocations> reports = new ConcurrentHashMap<>();
  private volatile CredentialPolicy policy;

  KnownRevocations(Credential credential) {
    policy = CredentialPolicy.of(credential, Revocations.NONE);
  }

  /** Returns whether {@code revocations} differ from the previous ones. */
  boolean setLocalRevocations(Revocations revocations) {
    boolean hasChanged = !revocations.equals(policy.revocations());
    policy = new CredentialPolicy(policy.authorities(), revocations);
    return hasChanged;
  }

  /** Returns the local revocations without the names of clients. */
  Revocations createReport() {
    Revocations local = policy.revocations();
    return new Revocations(
        local.serialNumbers(),
        local.holders().stream()
            .filter(holder -> holder.role() == Principal.Role.NODE)
            .collect(Collectors.toSet()),
        local.authorities());
  }

  /** Returns whether {@code report} adds to the earlier ones of {@code reporter}. */
  boolean addReport(X509Certificate reporter, Revocations report) {
    Revocations previous = reports.getOrDefault(reporter, Revocations.NONE);
    return !reports.merge(reporter, report, Revocations::union).equals(previous);
  }

  /** Returns why {@code chain} is refused, or null. May be called from any thread. */
  @Nullable String findRefusal(List<X509Certificate> chain) {
    String refusal = policy.findRefusal(chain);
    if (refusal != null || Credential.parseSubject(chain.get(0)).role() != Principal.Role.NODE) {
      return refusal;
    }
    Revocations reported =
        reports.entrySet().stream()
            .filter(
                report ->
                    !report
                        .getKey()
                        .getNotBefore()
                        .toInstant()
                        .isBefore(chain.get(0).getNotBefore().toInstant()))
            .map(Map.Entry::getValue)
            .reduce(Revocations.NONE, Revocations::union);
    return new CredentialPolicy(policy.authorities(), reported).findRefusal(chain);
  }
}
