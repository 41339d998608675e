package io.sealflow.node.security;

import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.transport.Credential;
import java.io.ByteArrayInputStream;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Encodes and selects the elements of {@link Revocations#serverChains}. */
final class ServerChains {
  private ServerChains() {}

  static String encodeChain(List<X509Certificate> chain) throws CertificateException {
    return Base64.getEncoder()
        .encodeToString(
            CertificateFactory.getInstance("X.509").generateCertPath(chain).getEncoded());
  }

  /** Returns the last issued chain for the key of {@code credential}, or else its own chain. */
  static List<X509Certificate> selectChain(Credential credential, Revocations revocations) {
    PublicKey key = credential.getChain().getFirst().getPublicKey();
    return revocations.serverChains().stream()
        .map(ServerChains::decodeChain)
        .filter(chain -> chain.size() > 1 && chain.getFirst().getPublicKey().equals(key))
        .max(Comparator.comparing(chain -> chain.get(1).getNotBefore().toInstant()))
        .orElse(credential.getChain());
  }

  /** Returns an empty list if {@code text} is malformed, which must not stop every node. */
  private static List<X509Certificate> decodeChain(String text) {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertPath(new ByteArrayInputStream(Base64.getDecoder().decode(text)))
          .getCertificates()
          .stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException | IllegalArgumentException failure) {
      LoggerFactory.getLogger(ServerChains.class)
          .warn("A malformed server chain is ignored: {}", failure.toString());
      return List.of();
    }
  }
}
