package io.sealflow.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.RecordFileFormat;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.RevocationFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class IssuedCertificatesTest {
  @TempDir Path directory;

  @Test
  void nodeCredentialIsIssuedAgainOnlyForAnAddedHost() throws Exception {
    CertificateAuthority.createClusterCredentials(createCluster("127.0.0.2"));
    List<X509Certificate> first = readCertificates("node");
    CertificateAuthority.createClusterCredentials(createCluster("127.0.0.2"));
    assertThat(readCertificates("node")).isEqualTo(first);

    CertificateAuthority.createClusterCredentials(createCluster("127.0.0.3"));
    assertThat(readCertificates("node").getFirst().getSubjectAlternativeNames().toString())
        .contains("127.0.0.3");
  }

  @Test
  void revocationCoversTheCredentialsThatAddedHostsOverwrote() throws Exception {
    List<Credential> credentials = new ArrayList<>();
    for (String host : List.of("127.0.0.2", "127.0.0.3", "127.0.0.4")) {
      ClusterFile cluster = createCluster(host);
      CertificateAuthority.createClusterCredentials(cluster);
      credentials.add(Credential.read(cluster.getCredentialFile("node")));
    }
    Path replacementFile = directory.resolve("replacement.pem");
    CertificateAuthority.issueCredential(
        createCluster("127.0.0.4"), credentials.getLast().getPrincipal(), replacementFile);

    CredentialPolicy policy = createPolicyThatRevokes(credentials.getLast());

    assertThat(credentials)
        .allSatisfy(old -> assertThat(policy.findRefusal(old.getChain())).contains("revoked"));
    assertThat(policy.findRefusal(Credential.read(replacementFile).getChain())).isNull();
  }

  @Test
  void revocationCoversTheCredentialThatAFinishedRotationOverwrote() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    CertificateAuthority.beginRotation(cluster);
    Credential distributed = Credential.read(cluster.getCredentialFile("node"));
    CertificateAuthority.finishRotation(cluster);

    CredentialPolicy policy =
        createPolicyThatRevokes(Credential.read(cluster.getCredentialFile("node")));

    assertThat(policy.findRefusal(distributed.getChain())).contains("revoked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "node"})
  void revocationCoversEveryVersionThatRotationsOverwrote(String name) throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    List<Credential> versions = new ArrayList<>();
    for (Consumer<ClusterFile> command :
        List.<Consumer<ClusterFile>>of(
            CertificateAuthority::createClusterCredentials,
            CertificateAuthority::beginRotation,
            CertificateAuthority::beginRotation,
            CertificateAuthority::finishRotation)) {
      command.accept(cluster);
      versions.add(Credential.read(cluster.getCredentialFile(name)));
    }

    CredentialPolicy policy = createPolicyThatRevokes(versions.getLast());

    assertThat(versions)
        .allSatisfy(old -> assertThat(policy.findRefusal(old.getChain())).contains("revoked"));
  }

  @Test
  void revocationByNameFollowsAnIssueWithALaterClockAndPrecedesTheNext() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    Principal principal = new Principal(Principal.Role.CONSUMER, "reader");
    Instant issueTime = IssueTimes.allocateIssueTime(cluster, 0, Instant.now().plusSeconds(3600));

    Instant revocationTime = IssueTimes.findRevocationTime(cluster, Instant.now());
    Revocations revocations =
        new Revocations(
            Set.of(),
            Set.of(new Revocations.Holder(principal, revocationTime.toEpochMilli())),
            Set.of());
    RevocationFiles.addBesideCredentials(cluster, revocations);
    CertificateAuthority.issueCredential(cluster, principal, cluster.getCredentialFile("next"));

    Credential next = Credential.read(cluster.getCredentialFile("next"));
    assertThat(revocationTime).isAfter(issueTime);
    assertThat(CredentialPolicy.of(next, revocations).findRefusal(next.getChain())).isNull();
    next.getChain().getFirst().checkValidity();
  }

  @Test
  void concurrentIssuesAndRevocationsAreAllRecorded() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    List<Callable<Path>> tasks = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      Path file = cluster.getCredentialFile("node-" + index);
      tasks.add(
          () -> {
            CertificateAuthority.issueCredential(
                cluster, new Principal(Principal.Role.NODE, "node"), file);
            Set<String> serialNumbers =
                CredentialPolicy.getSerialNumberHistory(
                    Credential.read(file).getChain().getFirst());
            RevocationFiles.addBesideCredentials(
                cluster, new Revocations(serialNumbers, Set.of(), Set.of()));
            return file;
          });
    }

    try (ExecutorService executor = Executors.newFixedThreadPool(tasks.size())) {
      for (Future<Path> result : executor.invokeAll(tasks)) {
        assertThat(result.get()).exists();
      }
    }

    assertThat(NodeCertificates.readRecords(cluster)).hasSize(2 * (tasks.size() + 1));
    assertThat(NodeCertificates.findValidIssuers(cluster)).hasSize(1);
  }

  @Test
  void trustFileExcludesOnlyTheRevokedNodeCredential() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    Credential unrecorded = Credential.read(cluster.getCredentialFile("node"));
    NodeCertificates.deleteRecords(cluster);

    Credential revoked = issueAndRevokeNodeCredential(cluster, "revoked");

    assertThat(isTrustedByJdk(revoked)).isFalse();
    assertThat(isTrustedByJdk(unrecorded)).isTrue();

    RevocationFiles.addBesideCredentials(
        cluster, createPolicyThatRevokes(unrecorded).revocations());
    CertificateAuthority.issueCredential(
        cluster, revoked.getPrincipal(), cluster.getCredentialFile("replacement"));
    CertificateAuthority.updateTrustFile(cluster, List.of(), _ -> {});

    assertThat(isTrustedByJdk(unrecorded)).isFalse();
    assertThat(isTrustedByJdk(Credential.read(cluster.getCredentialFile("replacement")))).isTrue();
  }

  @Test
  void laterIssueKeepsARevocationWhoseRecordIsLost() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    Credential revoked = issueAndRevokeNodeCredential(cluster, "revoked");
    Files.delete(RevocationFiles.getFileBesideCredentials(cluster));

    CertificateAuthority.createClusterCredentials(createCluster("127.0.0.2"));

    assertThat(isTrustedByJdk(revoked)).isFalse();
  }

  @Test
  void revocationInARotationDoesNotCertifyANodeOfThePreviousAuthority() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    Credential previous = Credential.read(cluster.getCredentialFile("node"));
    CertificateAuthority.beginRotation(cluster);
    Credential revoked = issueAndRevokeNodeCredential(cluster, "revoked");

    CertificateAuthority.updateTrustFile(cluster, List.of(previous.getChain()), _ -> {});

    assertThat(isTrustedByJdk(revoked)).isFalse();
    assertThat(isTrustedByJdk(previous)).isFalse();
  }

  @Test
  void revocationsOfFormatVersionOneAreRead() throws Exception {
    record Released(Set<String> serialNumbers, Set<Revocations.Holder> holders, Set<String> keys) {}
    Path file = directory.resolve(RevocationFiles.FILE_NAME);
    Files.write(
        file,
        new RecordFileFormat<>(Released.class, 1)
            .encode(new Released(Set.of("ab"), Set.of(), Set.of("key"))));

    assertThat(RevocationFiles.readFile(file))
        .isEqualTo(new Revocations(Set.of("ab"), Set.of(), Set.of("key")));
  }

  @Test
  void jdkRefusesRevokedNodeCredentialsAcrossLaterIssuesAndARotation() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    Credential original = Credential.read(cluster.getCredentialFile("node"));
    Credential revoked = issueAndRevokeNodeCredential(cluster, "revoked");
    CertificateAuthority.createClusterCredentials(createCluster("127.0.0.2"));

    assertThat(isTrustedByJdk(revoked)).isFalse();
    assertThat(isTrustedByJdk(original)).isTrue();
    assertThat(isTrustedByJdk(Credential.read(cluster.getCredentialFile("node")))).isTrue();

    CertificateAuthority.beginRotation(cluster);
    Credential rotated = Credential.read(cluster.getCredentialFile("node"));
    Credential revokedInRotation = issueAndRevokeNodeCredential(cluster, "revoked-in-rotation");
    CertificateAuthority.finishRotation(cluster);

    assertThat(isTrustedByJdk(original)).isFalse();
    assertThat(isTrustedByJdk(revokedInRotation)).isFalse();
    assertThat(isTrustedByJdk(rotated)).isTrue();
    assertThat(isTrustedByJdk(Credential.read(cluster.getCredentialFile("node")))).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"CONSUMER", "NODE"})
  void issuesACredentialIfTheDirectoryCannotBeUpdated(Principal.Role role) throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    // Permissions do not bind root, but no user can open a directory for writing.
    Path lockFile = directory.resolve("credentials/lock");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);
    Principal principal = new Principal(role, "holder");

    CertificateAuthority.issueCredential(cluster, principal, directory.resolve("holder.pem"));

    assertThat(Credential.read(directory.resolve("holder.pem")).getPrincipal())
        .isEqualTo(principal);
  }

  private static Credential issueAndRevokeNodeCredential(ClusterFile cluster, String name)
      throws Exception {
    Path file = cluster.getCredentialFile(name);
    CertificateAuthority.issueCredential(cluster, new Principal(Principal.Role.NODE, "node"), file);
    Credential credential = Credential.read(file);
    RevocationFiles.addBesideCredentials(
        cluster, createPolicyThatRevokes(credential).revocations());
    CertificateAuthority.updateTrustFile(cluster, List.of(), _ -> {});
    return credential;
  }

  private boolean isTrustedByJdk(Credential server) throws Exception {
    Path file = directory.resolve("credentials").resolve(RevocationFiles.FILE_NAME);
    List<X509Certificate> chain = ServerChains.selectChain(server, RevocationFiles.readFile(file));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate certificate : readCertificates("ca")) {
      store.setCertificateEntry("authority-" + store.size(), certificate);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    try {
      ((X509TrustManager) factory.getTrustManagers()[0])
          .checkServerTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  private static CredentialPolicy createPolicyThatRevokes(Credential credential) throws Exception {
    Set<String> serialNumbers =
        CredentialPolicy.getSerialNumberHistory(credential.getChain().getFirst());
    return CredentialPolicy.of(credential, new Revocations(serialNumbers, Set.of(), Set.of()));
  }

  @Test
  void rotatedTrustFileLacksThePreviousAuthority() throws Exception {
    ClusterFile cluster = createCluster("127.0.0.1");
    CertificateAuthority.createClusterCredentials(cluster);
    List<X509Certificate> previous = readCertificates("ca");

    CertificateAuthority.beginRotation(cluster);

    assertThat(readCertificates("ca")).hasSize(1).doesNotContainAnyElementsOf(previous);
  }

  private ClusterFile createCluster(String host) {
    return new ClusterFile(
        directory.resolve("cluster.yaml"),
        List.of(new NodeSpec(1, "node-1", "zone", host, 7001, 7002, Set.of(NodeRole.CONTROLLER))),
        Map.of());
  }

  private List<X509Certificate> readCertificates(String name) throws Exception {
    List<X509Certificate> certificates = new ArrayList<>();
    try (PEMParser parser =
        new PEMParser(Files.newBufferedReader(directory.resolve("credentials/" + name + ".pem")))) {
      while (parser.readObject() instanceof X509CertificateHolder holder) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      }
    }
    return certificates;
  }
}
