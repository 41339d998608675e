package io.sealflow.node.security;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.CredentialsLock;
import io.sealflow.transport.RevocationFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.util.Arrays;

/**
 * Records the node certificates of the present authority, each with the self-signed certificate of
 * its own issuer. After a revocation, {@code ca.pem} lists the issuers of the valid ones.
 */
final class NodeCertificates {
  private NodeCertificates() {}

  /** The caller holds the {@link CredentialsLock}. */
  static void recordCertificate(
      ClusterFile cluster, X509CertificateHolder certificate, X509CertificateHolder issuer)
      throws IOException {
    Path file = getFile(cluster);
    DurableFiles.replaceFile(
        file, Arrays.concatenate(readFile(file), certificate.getEncoded(), issuer.getEncoded()));
  }

  static void deleteRecords(ClusterFile cluster) throws IOException {
    Files.deleteIfExists(getFile(cluster));
  }

  /** Returns the issuers of the certificates that are neither revoked nor expired, newest first. */
  static List<X509Certificate> findValidIssuers(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> recorded = readCertificates(getFile(cluster));
    Set<X500Principal> names =
        recorded.stream()
            .filter(NodeCertificates::isLeaf)
            .filter(createValidityCheck(cluster))
            .map(X509Certificate::getIssuerX500Principal)
            .collect(Collectors.toSet());
    return recorded.reversed().stream()
        .filter(issuer -> names.contains(issuer.getSubjectX500Principal()))
        .toList();
  }

  /**
   * Returns those of {@code liveChains} and of node.pem that are valid under {@code authority}, but
   * whose key has no recorded certificate.
   */
  static List<X509Certificate> findUnrecordedCertificates(
      ClusterFile cluster, X509Certificate authority, List<List<X509Certificate>> liveChains)
      throws IOException, GeneralSecurityException {
    List<PublicKey> recordedKeys =
        readRecords(cluster).stream().map(X509Certificate::getPublicKey).toList();
    List<List<X509Certificate>> chains = new ArrayList<>(liveChains);
    if (Files.exists(cluster.getCredentialFile("node"))) {
      chains.add(Credential.read(cluster.getCredentialFile("node")).getChain());
    }
    return chains.stream()
        .filter(chain -> CredentialPolicy.isIssuedUnder(chain, authority))
        .map(List::getFirst)
        .filter(createValidityCheck(cluster))
        .filter(certificate -> !recordedKeys.contains(certificate.getPublicKey()))
        .distinct()
        .toList();
  }

  static List<X509Certificate> readRecords(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    return readCertificates(getFile(cluster));
  }

  static boolean hasIssuersInTrustFile(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> recorded = readRecords(cluster);
    return !recorded.isEmpty()
        && Files.exists(cluster.getCredentialFile("ca"))
        && recorded.containsAll(readTrustFile(cluster));
  }

  static List<X509Certificate> readTrustFile(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    return readCertificates(cluster.getCredentialFile("ca"));
  }

  private static Predicate<X509Certificate> createValidityCheck(ClusterFile cluster)
      throws IOException {
    CredentialPolicy policy =
        new CredentialPolicy(
            List.of(), RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster)));
    return certificate -> policy.findRefusal(List.of(certificate)) == null;
  }

  private static boolean isLeaf(X509Certificate certificate) {
    return certificate.getBasicConstraints() < 0;
  }

  private static List<X509Certificate> readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(readFile(file)))
        .stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  private static byte[] readFile(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  private static Path getFile(ClusterFile cluster) {
    return cluster.getCredentialFile("node").resolveSibling("node-certificates");
  }
}
