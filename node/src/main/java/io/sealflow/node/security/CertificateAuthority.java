package io.sealflow.node.security;

import io.netty.util.NetUtil;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.CredentialsLock;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DERUTF8String;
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
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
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

  /** The validity of an authority, and by default of a credential. */
  public static final int VALIDITY_DAYS = 3650;

  private static final Duration VALIDITY = Duration.ofDays(VALIDITY_DAYS);

  private static final String AUTHORITY_NAME = "CN=Sealflow cluster authority";

  /**
   * The contents of the authority's file.
   *
   * @param transition empty, or during a rotation this authority's key as signed by the previous
   *     one, and then the previous one's own certificate
   */
  private record Authority(
      X509CertificateHolder certificate, PrivateKey key, List<X509CertificateHolder> transition) {}

  /** Work on files and keys. */
  private interface Operation {
    void run() throws IOException, GeneralSecurityException, OperatorCreationException;
  }

  private CertificateAuthority() {}

  /**
   * Creates the authority and the credentials {@code node} and {@code admin}, unless they exist.
   * Issues {@code node} again if it lacks a host of the cluster.
   */
  public static void createClusterCredentials(ClusterFile cluster) {
    if (Files.exists(cluster.getCredentialFile("node"))) {
      if (Files.exists(cluster.getCredentialFile(AUTHORITY))) {
        runOperation(() -> addMissingHosts(cluster));
      }
      return;
    }
    if (!Files.exists(cluster.getCredentialFile(AUTHORITY))) {
      runOperation(
          () -> {
            NodeCertificates.deleteRecords(cluster);
            writeAuthority(
                cluster,
                createAuthority(new X500Name(AUTHORITY_NAME), createSerialNumber(), VALIDITY));
          });
    }
    issueClusterCredentials(cluster);
  }

  private static void addMissingHosts(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    Path file = cluster.getCredentialFile("node");
    X509CertificateHolder certificate;
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      certificate = (X509CertificateHolder) parser.readObject();
    }
    List<GeneralName> hosts =
        List.of(
            GeneralNames.fromExtensions(
                    certificate.getExtensions(), Extension.subjectAlternativeName)
                .getNames());
    if (!cluster.nodes().stream().allMatch(node -> hosts.contains(createHostName(node.host())))) {
      writeCredential(
          cluster,
          new Principal(Principal.Role.NODE, "node"),
          Duration.between(Instant.now(), certificate.getNotAfter().toInstant()),
          true,
          Revocations.NONE,
          file);
    }
  }

  /** Returns the serial numbers that copies of the credential in {@code file} may have. */
  private static Set<String> readSerialNumbers(Path file) throws GeneralSecurityException {
    return Files.exists(file)
        ? CredentialPolicy.getSerialNumberHistory(Credential.read(file).getChain().getFirst())
        : Set.of();
  }

  /** Writes a credential for {@code principal}. That of a node names all hosts of the cluster. */
  public static void issueCredential(ClusterFile cluster, Principal principal, Path outputFile) {
    issueCredential(cluster, principal, VALIDITY, outputFile);
  }

  public static void issueCredential(
      ClusterFile cluster, Principal principal, Duration validity, Path outputFile) {
    issueCredential(cluster, principal, validity, Revocations.NONE, outputFile);
  }

  /** No revocation in {@code clusterRevocations} or beside the credentials covers the result. */
  public static void issueCredential(
      ClusterFile cluster,
      Principal principal,
      Duration validity,
      Revocations clusterRevocations,
      Path outputFile) {
    writeCredential(
        cluster,
        principal,
        validity,
        principal.role() == Principal.Role.NODE,
        clusterRevocations,
        outputFile);
  }

  /** Returns an administrator's credential with a new name, whose key remains in no file. */
  public static Credential createTemporaryCredential(ClusterFile cluster) throws IOException {
    Path directory = Files.createTempDirectory("sealflow-credential");
    Path file = directory.resolve("admin.pem");
    try {
      Principal principal = new Principal(Principal.Role.ADMIN, UUID.randomUUID().toString());
      writeCredential(cluster, principal, Credential.MAX_CLOCK_SKEW, true, Revocations.NONE, file);
      return Credential.read(file);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  /**
   * Replaces the authority, unless a rotation has begun, and issues {@code node} and {@code admin}
   * again. Credentials of the two authorities accept each other, except that any other new
   * credential trusts only nodes of the new one.
   */
  public static void beginRotation(ClusterFile cluster) {
    runOperation(
        () -> {
          Authority previous = readAuthority(cluster);
          if (previous.transition.isEmpty()) {
            // The serial number is the cluster's id, to which data directories and cursors are
            // bound.
            Authority next =
                createAuthority(
                    new X500Name(AUTHORITY_NAME + " " + UUID.randomUUID()),
                    previous.certificate.getSerialNumber(),
                    VALIDITY);
            X509CertificateHolder link = certifyAuthority(next, previous, VALIDITY);
            NodeCertificates.deleteRecords(cluster);
            writeAuthority(
                cluster,
                new Authority(next.certificate, next.key, List.of(link, previous.certificate)));
          }
        });
    issueClusterCredentials(cluster);
  }

  /** Removes the previous authority from all files, once the cluster has retired it. */
  public static void finishRotation(ClusterFile cluster) {
    runOperation(
        () -> {
          Authority authority = readAuthority(cluster);
          writeAuthority(cluster, new Authority(authority.certificate, authority.key, List.of()));
          issueClusterCredentials(cluster);
        });
  }

  private static void issueClusterCredentials(ClusterFile cluster) {
    for (Principal.Role role : List.of(Principal.Role.ADMIN, Principal.Role.NODE)) {
      String name = role.name().toLowerCase(Locale.ROOT);
      writeCredential(
          cluster,
          new Principal(role, name),
          VALIDITY,
          true,
          Revocations.NONE,
          cluster.getCredentialFile(name));
    }
  }

  private static void writeCredential(
      ClusterFile cluster,
      Principal principal,
      Duration validity,
      boolean trustsPrevious,
      Revocations clusterRevocations,
      Path outputFile) {
    runOperation(
        () -> {
          Authority authority = readAuthority(cluster);
          KeyPair keys = generateKeys();
          X500Name subject =
              new X500NameBuilder()
                  .addRDN(BCStyle.OU, principal.role().name().toLowerCase(Locale.ROOT))
                  // The overload for a String would interpret a leading '\' or '#'.
                  .addRDN(BCStyle.CN, new DERUTF8String(principal.name()))
                  .build();
          BigInteger serialNumber = createSerialNumber();
          long revocationMillis =
              RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster))
                  .union(clusterRevocations)
                  .getIssuedBeforeMillis(principal);
          Instant issueTime =
              IssueTimes.allocateIssueTime(cluster, revocationMillis, Instant.now());
          boolean isNode = principal.role() == Principal.Role.NODE;
          Authority issuer = isNode ? createNodeIssuer(serialNumber, validity) : authority;
          X509v3CertificateBuilder builder =
              startCertificate(
                  issuer.certificate.getSubject(),
                  serialNumber,
                  subject,
                  getPublicKey(keys),
                  issueTime,
                  validity,
                  false);
          addPurposes(builder, isNode);
          addAlternativeNames(
              builder,
              isNode
                  ? listNodeNames(cluster)
                  : principal.sinks().stream().map(CertificateAuthority::createSinkName),
              readSerialNumbers(outputFile),
              revocationMillis);
          X509CertificateHolder certificate = issueCertificate(builder, issuer);
          List<Object> objects = new ArrayList<>(List.of(certificate));
          if (isNode) {
            objects.add(certifyAuthority(issuer, authority, validity));
            recordNodeCertificate(cluster, certificate, issuer.certificate);
          }
          objects.addAll(List.of(authority.certificate, encodeKey(keys.getPrivate())));
          writePem(
              outputFile,
              objects,
              authority.transition.stream().limit(trustsPrevious ? 2 : 1).toList());
        });
  }

  /** Its key signs one certificate and is never stored, so trusting it trusts only that one. */
  private static Authority createNodeIssuer(BigInteger nodeSerialNumber, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    return createAuthority(
        new X500Name("CN=Sealflow node issuer " + nodeSerialNumber.toString(16)),
        createSerialNumber(),
        validity);
  }

  /** Returns the key of {@code subject} as signed by {@code issuer}. */
  private static X509CertificateHolder certifyAuthority(
      Authority subject, Authority issuer, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    return issueCertificate(
        startCertificate(
            issuer.certificate.getSubject(),
            createSerialNumber(),
            subject.certificate.getSubject(),
            subject.certificate.getSubjectPublicKeyInfo(),
            Instant.now(),
            validity,
            true),
        issuer);
  }

  private static X509CertificateHolder issueCertificate(
      X509v3CertificateBuilder builder, Authority issuer)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    builder.addExtension(
        Extension.authorityKeyIdentifier,
        false,
        new JcaX509ExtensionUtils()
            .createAuthorityKeyIdentifier(issuer.certificate.getSubjectPublicKeyInfo()));
    return signCertificate(builder, issuer.key);
  }

  private static void recordNodeCertificate(
      ClusterFile cluster, X509CertificateHolder certificate, X509CertificateHolder issuer)
      throws IOException {
    Operation operation =
        () -> {
          NodeCertificates.recordCertificate(cluster, certificate, issuer);
          if (NodeCertificates.hasIssuersInTrustFile(cluster)) {
            // The revocations beside the credentials may have been lost since the file was written.
            List<Object> issuers = new ArrayList<>(List.of(issuer));
            issuers.addAll(NodeCertificates.readTrustFile(cluster));
            writePem(cluster.getCredentialFile("ca"), issuers, List.of());
          }
        };
    CredentialsLock.runOptionalUpdate(
        cluster,
        "A ca.pem that 'credentials revoke' writes may not cover this credential",
        () -> runOperation(operation));
  }

  private static void runOperation(Operation operation) {
    try {
      operation.run();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot create a certificate: " + exception, exception);
    }
  }

  private static Authority createAuthority(
      X500Name name, BigInteger serialNumber, Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeys();
    return new Authority(
        signCertificate(
            startCertificate(
                name, serialNumber, name, getPublicKey(keys), Instant.now(), validity, true),
            keys.getPrivate()),
        keys.getPrivate(),
        List.of());
  }

  private static Authority readAuthority(ClusterFile cluster) throws IOException {
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(cluster.getCredentialFile(AUTHORITY)))) {
      X509CertificateHolder certificate = (X509CertificateHolder) parser.readObject();
      PrivateKey key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject());
      List<X509CertificateHolder> transition = new ArrayList<>();
      while (parser.readObject() instanceof X509CertificateHolder next) {
        transition.add(next);
      }
      return new Authority(certificate, key, transition);
    }
  }

  private static void writeAuthority(ClusterFile cluster, Authority authority)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    if (!NodeCertificates.hasIssuersInTrustFile(cluster)) {
      writePem(cluster.getCredentialFile("ca"), List.of(authority.certificate), List.of());
    }
    writePem(
        cluster.getCredentialFile(AUTHORITY),
        List.of(authority.certificate, encodeKey(authority.key)),
        authority.transition);
  }

  /**
   * Writes {@code ca.pem} again, so that it has only the issuers of the valid node credentials.
   *
   * @param liveChains those that the nodes present
   * @param publisher first commits the server chains of nodes that have no recorded issuer
   */
  public static void updateTrustFile(
      ClusterFile cluster, List<List<X509Certificate>> liveChains, Consumer<Revocations> publisher)
      throws IOException {
    CredentialsLock.runUpdate(
        cluster, () -> runOperation(() -> recertifyUnrecordedNodes(cluster, liveChains)));
    publisher.accept(RevocationFiles.readFile(RevocationFiles.getFileBesideCredentials(cluster)));
    CredentialsLock.runUpdate(cluster, () -> runOperation(() -> writeIssuersToTrustFile(cluster)));
  }

  /** A copy keeps the serial number and the times, so each revocation covers both or neither. */
  private static void recertifyUnrecordedNodes(
      ClusterFile cluster, List<List<X509Certificate>> liveChains)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    Authority authority = readAuthority(cluster);
    JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
    for (X509Certificate certificate :
        NodeCertificates.findUnrecordedCertificates(
            cluster, converter.getCertificate(authority.certificate), liveChains)) {
      X509CertificateHolder original = new X509CertificateHolder(certificate.getEncoded());
      Authority issuer = createNodeIssuer(createSerialNumber(), VALIDITY);
      X509v3CertificateBuilder builder =
          new X509v3CertificateBuilder(
              issuer.certificate.getSubject(),
              original.getSerialNumber(),
              original.getNotBefore(),
              original.getNotAfter(),
              original.getSubject(),
              original.getSubjectPublicKeyInfo());
      for (ASN1ObjectIdentifier id : original.getExtensions().getExtensionOIDs()) {
        if (!id.equals(Extension.authorityKeyIdentifier)) {
          builder.addExtension(original.getExtension(id));
        }
      }
      X509CertificateHolder copy = issueCertificate(builder, issuer);
      List<X509Certificate> chain = new ArrayList<>();
      chain.add(converter.getCertificate(copy));
      chain.add(converter.getCertificate(certifyAuthority(issuer, authority, VALIDITY)));
      if (!authority.transition.isEmpty()) {
        chain.add(converter.getCertificate(authority.transition.getFirst()));
      }
      Path file = RevocationFiles.getFileBesideCredentials(cluster);
      Revocations added =
          new Revocations(Set.of(), Set.of(), Set.of(), Set.of(ServerChains.encodeChain(chain)));
      RevocationFiles.writeFile(file, RevocationFiles.readFile(file).union(added));
      NodeCertificates.recordCertificate(cluster, copy, issuer.certificate);
    }
  }

  private static void writeIssuersToTrustFile(ClusterFile cluster)
      throws IOException, GeneralSecurityException {
    writePem(
        cluster.getCredentialFile("ca"),
        List.copyOf(NodeCertificates.findValidIssuers(cluster)),
        List.of());
  }

  private static BigInteger createSerialNumber() {
    return new BigInteger(127, new SecureRandom());
  }

  private static SubjectPublicKeyInfo getPublicKey(KeyPair keys) {
    return SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
  }

  private static void addPurposes(X509v3CertificateBuilder builder, boolean isNode)
      throws IOException {
    KeyPurposeId[] purposes =
        isNode
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private static Stream<GeneralName> listNodeNames(ClusterFile cluster) {
    return Stream.concat(
            Stream.of("localhost", "127.0.0.1", "::1"),
            cluster.nodes().stream().map(NodeSpec::host))
        .distinct()
        .map(CertificateAuthority::createHostName);
  }

  private static void addAlternativeNames(
      X509v3CertificateBuilder builder,
      Stream<GeneralName> ownNames,
      Set<String> predecessorSerialNumbers,
      long revocationMillis)
      throws IOException {
    Stream<GeneralName> uris =
        Stream.concat(
                predecessorSerialNumbers.stream()
                    .map(CredentialPolicy.PREDECESSOR_URI_PREFIX::concat),
                revocationMillis > 0
                    ? Stream.of(CredentialPolicy.REVOCATION_URI_PREFIX + revocationMillis)
                    : Stream.of())
            .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    GeneralName[] names = Stream.concat(ownNames, uris).toArray(GeneralName[]::new);
    if (names.length > 0) {
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
  }

  private static GeneralName createSinkName(String sink) {
    return new GeneralName(
        GeneralName.uniformResourceIdentifier,
        CredentialPolicy.SINK_URI_PREFIX + URLEncoder.encode(sink, StandardCharsets.UTF_8));
  }

  private static GeneralName createHostName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer,
      BigInteger serialNumber,
      X500Name subject,
      SubjectPublicKeyInfo key,
      Instant issueTime,
      Duration validity,
      boolean isAuthority)
      throws IOException, GeneralSecurityException {

    return new X509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(issueTime.minus(Credential.MAX_CLOCK_SKEW)),
            Date.from(Instant.now().plus(validity)),
            subject,
            key)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(
            Extension.keyUsage,
            true,
            new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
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

  private static PemObject encodeKey(PrivateKey key) {
    return new PemObject("PRIVATE KEY", key.getEncoded());
  }

  private static void writePem(
      Path file, List<Object> objects, List<X509CertificateHolder> transition) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : Stream.concat(objects.stream(), transition.stream()).toList()) {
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
