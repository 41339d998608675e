package io.sealflow.node.security;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.CredentialsLock;
import io.sealflow.transport.RevocationFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.util.Arrays;

/**
 * Records the node certificates that the authority has issued. Each has a DNS name of its own, by
 * which a name constraint in {@code ca.pem} excludes it after its revocation. Unlike a revocation
 * list, that needs no setting in an HTTP client.
 */
final class NodeCertificates {
  private NodeCertificates() {}

  static GeneralName createUniqueName(BigInteger serialNumber) {
    return new GeneralName(GeneralName.dNSName, "node-" + serialNumber.toString(16) + ".invalid");
  }

  static void recordCertificate(ClusterFile cluster, Path credentialFile)
      throws IOException, GeneralSecurityException {
    byte[] certificate = Credential.read(credentialFile).getChain().getFirst().getEncoded();
    CredentialsLock.runUpdate(
        cluster,
        () ->
            DurableFiles.replaceFile(
                getFile(cluster), Arrays.concatenate(readFile(cluster), certificate)));
  }

  /** Returns the unique names of the certificates that have been revoked from this machine. */
  static GeneralSubtree[] findRevokedNames(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    CredentialPolicy policy =
        new CredentialPolicy(
            List.of(), RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster)));
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(readFile(cluster)))
        .stream()
        .map(X509Certificate.class::cast)
        .filter(certificate -> policy.findRefusal(List.of(certificate)) != null)
        .map(certificate -> new GeneralSubtree(createUniqueName(certificate.getSerialNumber())))
        .toArray(GeneralSubtree[]::new);
  }

  private static byte[] readFile(ClusterFile cluster) throws IOException {
    Path file = getFile(cluster);
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  private static Path getFile(ClusterFile cluster) {
    return cluster.getCredentialFile("node").resolveSibling("node-certificates");
  }
}
