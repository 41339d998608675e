package io.sealflow.transport;

import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a credential that TLS has verified is still accepted.
 *
 * @param authorities those that the local credential trusts
 */
public record CredentialPolicy(List<X509Certificate> authorities, Revocations revocations) {
  /** Prefixes a serial number in an alternative name of the certificate that overwrote its file. */
  public static final String PREDECESSOR_URI_PREFIX = "urn:sealflow:predecessor:";

  /**
   * Prefixes, in an alternative name, the {@code issuedBeforeMillis} of the last revocation by name
   * that the issuer knew. That revocation precedes the certificate, whatever the clocks showed.
   */
  public static final String REVOCATION_URI_PREFIX = "urn:sealflow:after-revocation:";

  /** Prefixes, in an alternative name, a URL-encoded sink to which a consumer is limited. */
  public static final String SINK_URI_PREFIX = "urn:sealflow:sink:";

  public static CredentialPolicy of(Credential local, Revocations revocations) {
    return new CredentialPolicy(local.getAuthorities(), revocations);
  }

  /** Returns {@code certificate}'s serial number as {@link Revocations} holds it. */
  public static String formatSerialNumber(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** Returns the serial numbers of {@code certificate} and of those that its file held before. */
  public static Set<String> getSerialNumberHistory(X509Certificate certificate)
      throws CertificateParsingException {
    Set<String> serialNumbers = new TreeSet<>(Set.of(formatSerialNumber(certificate)));
    serialNumbers.addAll(findUriSuffixes(certificate, PREDECESSOR_URI_PREFIX));
    return serialNumbers;
  }

  static List<String> findSinks(X509Certificate certificate) throws CertificateParsingException {
    return findUriSuffixes(certificate, SINK_URI_PREFIX).stream()
        .map(sink -> URLDecoder.decode(sink, StandardCharsets.UTF_8))
        .toList();
  }

  private static List<String> findUriSuffixes(X509Certificate certificate, String prefix)
      throws CertificateParsingException {
    List<String> suffixes = new ArrayList<>();
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names != null) {
      for (List<?> name : names) {
        if (name.get(1) instanceof String uri && uri.startsWith(prefix)) {
          suffixes.add(uri.substring(prefix.length()));
        }
      }
    }
    return suffixes;
  }

  private boolean isRevokedByName(X509Certificate certificate, Principal principal) {
    long issuedBeforeMillis = revocations.getIssuedBeforeMillis(principal);
    long issuedMillis =
        certificate.getNotBefore().toInstant().plus(Credential.MAX_CLOCK_SKEW).toEpochMilli();
    try {
      return issuedMillis < issuedBeforeMillis
          && findUriSuffixes(certificate, REVOCATION_URI_PREFIX).stream()
              .noneMatch(millis -> Long.parseLong(millis) >= issuedBeforeMillis);
    } catch (CertificateParsingException | NumberFormatException malformed) {
      return true;
    }
  }

  /** Returns {@code authority}'s key as {@link Revocations} holds it. */
  public static String formatKey(X509Certificate authority) {
    return Base64.getEncoder().encodeToString(authority.getPublicKey().getEncoded());
  }

  /** Returns why {@code chain}, whose first certificate is the holder's, is refused, or null. */
  public @Nullable String findRefusal(List<X509Certificate> chain) {
    X509Certificate certificate = chain.get(0);
    Principal principal = Credential.parseSubject(certificate);
    if (revocations.serialNumbers().contains(formatSerialNumber(certificate))
        || isRevokedByName(certificate, principal)) {
      return principal + " has been revoked";
    }
    if (certificate.getNotAfter().toInstant().isBefore(Instant.now())) {
      return principal + " has expired";
    }
    List<X509Certificate> current =
        authorities.stream()
            .filter(authority -> !revocations.authorities().contains(formatKey(authority)))
            .toList();
    return current.size() == authorities.size()
            || current.stream().anyMatch(authority -> isIssuedUnder(chain, authority))
        ? null
        : "the authority of " + principal + " has been retired";
  }

  /**
   * TLS may have verified the chain against a retired authority, so signatures are checked again.
   */
  public static boolean isIssuedUnder(List<X509Certificate> chain, X509Certificate authority) {
    List<X509Certificate> issuers = new ArrayList<>(List.of(authority));
    for (int index = 0; index < issuers.size(); index++) {
      X509Certificate issuer = issuers.get(index);
      if (isSignedBy(chain.get(0), issuer)) {
        return true;
      }
      for (X509Certificate next : chain) {
        if (next.getBasicConstraints() >= 0
            && !issuers.contains(next)
            && isSignedBy(next, issuer)) {
          issuers.add(next);
        }
      }
    }
    return false;
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException otherKey) {
      return false;
    }
  }
}
