package io.sealflow.system;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.node.LoopbackPorts;
import io.sealflow.node.RestoreRequest;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.Reader;
import java.math.BigInteger;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.jspecify.annotations.Nullable;

/** A copy of a cluster that {@code released-data/record} has recorded with an earlier release. */
record ReleasedCluster(Path clusterFile, Fixture fixture) {
  private static final Map<String, String> SETTINGS =
      Map.of("memory", "512MiB", "java_options", "-XX:TieredStopAtLevel=1");

  /**
   * What the recorded clients had done, and what they have yet to do and get.
   *
   * @param subscription the name of every sink's subscription
   * @param lastSequences by "source/producer", the last acknowledged sequence number
   * @param tableRecords by key, the final record in the table of the sink "totals"
   */
  record Fixture(
      String subscription,
      Map<String, Long> lastSequences,
      List<Call> remainingCalls,
      Map<String, ExpectedRecords> sinks,
      @Nullable Map<Long, String> tableRecords) {}

  /** A call of a producer, or the action "drain". */
  record Call(String action, String source, String producer, List<@Nullable Object> values) {}

  /** The final records of a sink after its subscription's commit, and after a stored cursor. */
  record ExpectedRecords(
      List<String> afterSubscription,
      @Nullable String cursor,
      @Nullable List<String> afterCursor) {}

  /** Extracts {@code archive}, and gives its nodes free ports and new credentials. */
  static ReleasedCluster extract(Path archive, Path directory) throws Exception {
    try (FileSystem files = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(files.getPath(""))) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, directory.resolve(path.toString()));
      }
    }
    Map<String, String> settings = new HashMap<>(SETTINGS);
    if (archive.toString().contains("c5113af")) {
      // The present rules correct the recorded results of its latest join.
      settings.put("rule_upgrade", "manual");
    }
    boolean isArchive = Files.exists(directory.resolve("archive"));
    if (isArchive) {
      settings.put("archive", directory.resolve("archive").toUri().toString());
    }
    ClusterFile recorded = ClusterFile.read(directory);
    ClusterFile cluster =
        new ClusterFile(recorded.path(), assignFreePorts(recorded.nodes()), settings);
    cluster.write();
    Properties identity = new Properties();
    Path identityFile = directory.resolve(isArchive ? "identity" : "data/node-1/identity");
    try (Reader reader = Files.newBufferedReader(identityFile)) {
      identity.load(reader);
    }
    createAuthority(cluster, new BigInteger(identity.getProperty("cluster"), 16));
    if (isArchive) {
      RestoreRequest.createRequests(cluster, cluster.nodes());
    }
    return new ReleasedCluster(
        cluster.path(),
        new ObjectMapper()
            .enable(DeserializationFeature.USE_LONG_FOR_INTS)
            .readValue(directory.resolve("fixture.json").toFile(), Fixture.class));
  }

  /** An archive holds no private key. The cluster's id is the serial number of its authority. */
  private static void createAuthority(ClusterFile cluster, BigInteger clusterId) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    X500Name name = new X500Name("CN=Sealflow cluster authority");
    Date start = Date.from(Instant.now().minus(Duration.ofDays(1)));
    Date end = Date.from(Instant.now().plus(Duration.ofDays(1)));
    Path file = cluster.getCredentialFile(CertificateAuthority.AUTHORITY);
    Files.createDirectories(file.resolveSibling(""));
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(
          new JcaX509v3CertificateBuilder(name, clusterId, start, end, name, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
      writer.writeObject(new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }
  }

  private static List<NodeSpec> assignFreePorts(List<NodeSpec> nodes) {
    Iterator<Integer> ports = LoopbackPorts.findFreePorts(2 * nodes.size()).iterator();
    List<NodeSpec> result = new ArrayList<>();
    for (NodeSpec node : nodes) {
      result.add(
          new NodeSpec(
              node.id(),
              node.name(),
              node.zone(),
              "127.0.0.1",
              ports.next(),
              ports.next(),
              node.roles()));
    }
    return result;
  }
}
