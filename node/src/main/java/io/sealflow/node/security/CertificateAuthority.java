package io.sealflow.node.security;

import io.netty.util.NetUtil;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;

/** Creates a cluster's authority and issues its credentials, in files that only the owner reads. */
public final class CertificateAuthority {
  /** The credential file with the authority's own key. Nodes and clients do not need it. */
  public static final String AUTHORITY = "authority";

  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final X500Name AUTHORITY_NAME = new X500Name("CN=Sealflow cluster authority");

  private CertificateAuthority() {}

  /**
   * Creates the authority and the credentials {@code node} and {@code admin}, unless they exist.
   */
  public static void createClusterCredentials(ClusterFile cluster) {
    if (Files.exists(cluster.getCredentialFile("node"))) {
      return;
    }
    try {
      if (!Files.exists(cluster.getCredentialFile(AUTHORITY))) {
        createAuthority(cluster);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot create the authority: " + exception, exception);
    }
    issueCredential(
        cluster, new Principal(Principal.Role.ADMIN, "admin"), cluster.getCredentialFile("admin"));
    issueCredential(
        cluster, new Principal(Principal.Role.NODE, "node"), cluster.getCredentialFile("node"));
  }

  /** Writes a credential for {@code principal}. That of a node names all hosts of the cluster. */
  public static void issueCredential(ClusterFile cluster, Principal principal, Path outputFile) {
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(cluster.getCredentialFile(AUTHORITY)))) {
      X509CertificateHolder authority = (X509CertificateHolder) parser.readObject();
      PrivateKey authorityKey =
          new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject());
      KeyPair keys = generateKeys();
      X500Name subject =
          new X500NameBuilder()
              .addRDN(BCStyle.OU, principal.role().name().toLowerCase(Locale.ROOT))
              .addRDN(BCStyle.CN, principal.name())
              .build();
      X509v3CertificateBuilder builder = startCertificate(subject, keys, false);
      builder.addExtension(
          Extension.authorityKeyIdentifier,
          false,
          new JcaX509ExtensionUtils()
              .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()));
      addPurposes(builder, principal.role() == Principal.Role.NODE, cluster.nodes());
      writePem(outputFile, signCertificate(builder, authorityKey), authority, encodeKey(keys));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot issue " + outputFile + ": " + exception, exception);
    }
  }

  private static void createAuthority(ClusterFile cluster)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeys();
    X509CertificateHolder certificate =
        signCertificate(startCertificate(AUTHORITY_NAME, keys, true), keys.getPrivate());
    writePem(cluster.getCredentialFile("ca"), certificate);
    writePem(cluster.getCredentialFile(AUTHORITY), certificate, encodeKey(keys));
  }

  private static void addPurposes(
      X509v3CertificateBuilder builder, boolean isNode, List<NodeSpec> nodes) throws IOException {
    KeyPurposeId[] purposes =
        isNode
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (isNode) {
      GeneralName[] hosts =
          Stream.concat(
                  Stream.of("localhost", "127.0.0.1", "::1"), nodes.stream().map(NodeSpec::host))
              .distinct()
              .map(CertificateAuthority::createHostName)
              .toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts));
    }
  }

  private static GeneralName createHostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name subject, KeyPair keys, boolean isAuthority)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY_NAME,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(
            Extension.keyUsage,
            true,
            new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws OperatorCreationException {
    return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static PemObject encodeKey(KeyPair keys) {
    return new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static void writePem(Path file, Object... objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    Path directory =
        DurableFiles.createDirectories(file.toAbsolutePath().resolve("..").normalize());
    // A temporary file is created with permissions for its owner only.
    Path temporaryFile = Files.createTempFile(directory, null, null);
    DurableFiles.moveFile(Files.writeString(temporaryFile, text.toString()), file);
  }
}
