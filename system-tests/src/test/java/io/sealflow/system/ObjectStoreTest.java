package io.sealflow.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.LoopbackPorts;
import io.sealflow.objectstore.ObjectStores;
import io.sealflow.objectstore.S3Settings;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.env.ObjectStore.ObjectInfo;
import io.sealflow.protocol.env.ObjectStoreException;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one contract against every implementation of {@link ObjectStore}. */
class ObjectStoreTest {
  abstract static class Contract {
    ObjectStore store;

    abstract ObjectStore openStore();

    <T> T await(CompletableFuture<T> future) {
      return future.join();
    }

    @BeforeEach
    void openEmptyStore() {
      store = openStore();
    }

    @AfterEach
    void closeStore() {
      store.close();
    }

    @Test
    void readsWholeObjectsAndRanges() {
      byte[] bytes = new byte[9_000_001];
      new Random(1).nextBytes(bytes);
      ByteBuffer contents = ByteBuffer.allocateDirect(bytes.length).put(bytes).position(1);
      await(store.put("a/b=1/c.bin", contents));
      await(store.put("empty", ByteBuffer.allocate(0)));

      assertThat(contents.position()).isEqualTo(1);
      assertThat(await(store.get("a/b=1/c.bin"))).isEqualTo(contents);
      assertThat(await(store.get("a/b=1/c.bin", 1000, 700_000)))
          .isEqualTo(contents.slice(1001, 700_000));
      assertThat(await(store.get("a/b=1/c.bin", 8_999_999, 1)))
          .isEqualTo(contents.slice(9_000_000, 1));
      assertThat(await(store.get("empty")).remaining()).isZero();
    }

    @Test
    void putReplacesAndCreateDoesNot() {
      assertThat(await(store.create("key", encodeText("first")))).isTrue();
      assertThat(await(store.create("key", encodeText("first")))).isTrue();
      assertThat(await(store.create("key", encodeText("other")))).isFalse();
      assertThat(await(store.get("key"))).isEqualTo(encodeText("first"));
      await(store.put("key", encodeText("2nd")));
      assertThat(await(store.get("key"))).isEqualTo(encodeText("2nd"));
    }

    @Test
    void exactlyOneOfConcurrentCreatesSucceeds() {
      for (int round = 0; round < 20; round++) {
        String key = "fences/" + round;
        List<CompletableFuture<Boolean>> results =
            IntStream.range(0, 8).mapToObj(i -> store.create(key, encodeText("w" + i))).toList();
        List<ByteBuffer> winners =
            IntStream.range(0, 8)
                .filter(i -> await(results.get(i)))
                .mapToObj(i -> encodeText("w" + i))
                .toList();
        assertThat(winners).containsExactly(await(store.get(key)));
      }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200_000, 1_000_000})
    void refusedCreatesFailNoRequest(int sizeBytes) {
      await(store.put("key", encodeText("first")));
      IntStream.range(0, 400)
          .mapToObj(_ -> ByteBuffer.allocate(sizeBytes))
          .gather(Gatherers.windowFixed(16))
          .flatMap(all -> all.stream().map(each -> store.create("key", each)).toList().stream())
          .forEach(result -> assertThat(await(result)).isFalse());
    }

    @Test
    void listsByPrefixInKeyOrder() {
      assertThat(await(store.list(""))).isEmpty();
      List.of("b", "a/y/1", "ab", "a/x", "a-z").forEach(k -> await(store.put(k, encodeText(k))));

      assertThat(listKeys("")).containsExactly("a-z", "a/x", "a/y/1", "ab", "b");
      assertThat(listKeys("a")).containsExactly("a-z", "a/x", "a/y/1", "ab");
      assertThat(listKeys("a/")).containsExactly("a/x", "a/y/1");
      assertThat(listKeys("c/d/")).isEmpty();
      assertThat(await(store.list("a/y"))).extracting(ObjectInfo::size).containsExactly(5L);
    }

    @Test
    void listsMoreThanOnePage() {
      List<String> keys = IntStream.range(0, 1100).mapToObj("many/%04d"::formatted).toList();
      keys.stream().map(key -> store.put(key, encodeText("x"))).toList().forEach(this::await);
      assertThat(listKeys("many/")).isEqualTo(keys);
    }

    @Test
    void deletedObjectIsMissingAndCanBeCreatedAgain() {
      await(store.put("a/key", encodeText("old")));
      await(store.delete("a/key"));
      await(store.delete("a/key"));
      await(store.delete("never/written"));

      assertThat(listKeys("")).isEmpty();
      for (var read : List.of(store.get("a/key"), store.get("a/key", 0, 1))) {
        Throwable failure = awaitFailure(read);
        assertThat(ObjectStoreException.isMissing(failure)).isTrue();
        assertThat(failure).hasMessageContaining(store.getUrl() + "/a/key is missing");
      }
      assertThat(await(store.create("a/key", encodeText("new")))).isTrue();
    }

    @Test
    void rangeBeyondTheEndFails() {
      await(store.put("key", encodeText("12345")));
      for (long offset : List.of(3L, 5L, 100L)) {
        Throwable failure = awaitFailure(store.get("key", offset, 3));
        assertThat(ObjectStoreException.isMissing(failure)).isFalse();
        assertThat(failure).hasMessageContaining("/key is shorter than the expected");
      }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/a", "a/", "a//b", "../a", "a/.b", "a b"})
    void refusesInvalidKey(String key) {
      assertThatThrownBy(() -> store.put(key, encodeText("x")))
          .hasMessage("invalid object key '" + key + "'");
    }

    Throwable awaitFailure(CompletableFuture<?> future) {
      return await(future.handle((_, failure) -> failure));
    }

    private List<String> listKeys(String prefix) {
      return await(store.list(prefix)).stream().map(ObjectInfo::key).toList();
    }
  }

  @Nested
  class OnDirectory extends Contract {
    @TempDir Path directory;

    @Override
    ObjectStore openStore() {
      return ObjectStores.open("file://" + directory + "/new/my%20archive/", S3Settings.DEFAULT);
    }

    @Test
    void firstWriteDeletesOnlyAbandonedStagedFiles() throws IOException {
      Path staging = Files.createDirectories(directory.resolve("new/my archive/.staging"));
      Files.setLastModifiedTime(Files.createFile(staging.resolve("old")), FileTime.fromMillis(1));
      Files.createFile(staging.resolve("recent"));
      await(store.create("key", encodeText("x")));

      assertThat(staging.toFile().list()).containsExactly("recent");
      assertThat(await(store.list(""))).extracting(ObjectInfo::key).containsExactly("key");
    }

    @Test
    void namesTheFileThatBlocksItsDirectory() throws IOException {
      Files.createFile(directory.resolve("new"));
      assertThat(awaitFailure(store.put("key", encodeText("x"))))
          .hasMessageContaining("cannot write " + store.getUrl() + "/key")
          .hasMessageContaining(directory.resolve("new").toString());
    }
  }

  @Nested
  class Simulated extends Contract {
    private final Simulation simulation = new Simulation(1);

    @Override
    ObjectStore openStore() {
      return new SimulatedObjectStore(simulation);
    }

    @Override
    <T> T await(CompletableFuture<T> future) {
      return simulation.runUntilDone(future, Duration.ofMinutes(1));
    }

    @Test
    void failedWriteMayTakeEffect() {
      SimulatedObjectStore simulated = (SimulatedObjectStore) store;
      simulated.setFailureProbability(0.5);
      Set<String> outcomes = new HashSet<>();
      for (int index = 100; index < 200; index++) {
        boolean hasFailed = awaitFailure(store.put("k" + index, encodeText("x"))) != null;
        simulation.runFor(Duration.ofSeconds(1));
        outcomes.add((hasFailed ? "failed " : "done ") + simulated.listObjects("k" + index).size());
      }
      assertThat(outcomes).containsExactlyInAnyOrder("done 1", "failed 0", "failed 1");
    }
  }

  @Nested
  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  class OnS3 extends Contract {
    private S3Server server;

    @BeforeAll
    void startServer(@TempDir Path directory) throws IOException, InterruptedException {
      server = new S3Server(directory);
    }

    @AfterAll
    void stopServer() {
      server.close();
    }

    @Override
    ObjectStore openStore() {
      String url = "s3://" + S3Server.BUCKET + "/tests/" + UUID.randomUUID();
      return ObjectStores.open(url, server.getSettings());
    }

    @Test
    void missingBucketIsNotAMissingObject() {
      assertThat(describeFailures("s3://absent/prefix", server.getSettings()))
          .allMatch(message -> message.contains("the bucket 'absent' does not exist"));
    }

    @Test
    void namesAnUnreachableEndpoint() {
      String endpoint = "http://127.0.0.1:" + LoopbackPorts.findFreePorts(1).getFirst();
      assertThat(describeFailures(store.getUrl(), new S3Settings(endpoint, S3Server.REGION)))
          .allMatch(message -> message.contains("no response from " + endpoint));
    }

    @Test
    void explainsRefusedCredentials() {
      System.setProperty("aws.secretAccessKey", "mistyped");
      try {
        assertThat(describeFailures(store.getUrl(), server.getSettings()))
            .allMatch(message -> message.contains("status 403, so check the credentials"));
      } finally {
        System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
      }
    }

    private List<String> describeFailures(String url, S3Settings settings) {
      List<String> messages = new ArrayList<>();
      try (ObjectStore other = ObjectStores.open(url, settings)) {
        for (var result :
            List.of(other.get("k"), other.list("k"), other.put("k", encodeText("x")))) {
          Throwable failure = awaitFailure(result);
          assertThat(ObjectStoreException.isMissing(failure)).isFalse();
          assertThat(failure).hasMessageContaining(url + "/k");
          messages.add(failure.getMessage());
        }
      }
      return messages;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/archive", "file://relative", "file:///", "s3://", "gs://bucket/a"})
  void refusesInvalidUrl(String url) {
    assertThatThrownBy(() -> ObjectStores.open(url, S3Settings.DEFAULT))
        .hasMessageContaining("expected file:///ABSOLUTE_PATH or s3://BUCKET/PREFIX");
  }

  private static ByteBuffer encodeText(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }
}
