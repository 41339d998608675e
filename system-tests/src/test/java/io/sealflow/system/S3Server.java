package io.sealflow.system;

import io.sealflow.node.LoopbackPorts;
import io.sealflow.objectstore.S3Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A MinIO process on the loopback interface, with one bucket. Starting it gives this JVM's AWS SDK
 * the server's static credentials, and disables the SDK's metadata lookups.
 */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "sealflow";
  static final String REGION = "us-east-1";
  static final String ACCESS_KEY = "test-access-key";
  static final String SECRET_KEY = "test-secret-key";

  /** Configures the AWS SDK of a child process in the same way. */
  static final Map<String, String> ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID", ACCESS_KEY,
          "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
          "AWS_REGION", REGION,
          "AWS_EC2_METADATA_DISABLED", "true");

  private final String endpoint;
  private final Process process;

  S3Server(Path directory) throws IOException, InterruptedException {
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SECRET_KEY);
    System.setProperty("aws.disableEc2Metadata", "true");
    String address = "127.0.0.1:" + LoopbackPorts.findFreePorts(1).getFirst();
    endpoint = "http://" + address;
    Path log = Files.createDirectories(directory).resolve("server.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                findProgram(), "server", "--address", address, "--certs-dir", "certs", "data")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", ACCESS_KEY,
                "MINIO_ROOT_PASSWORD", SECRET_KEY,
                "MINIO_BROWSER", "off",
                "MINIO_UPDATE", "off",
                "GOMAXPROCS", "4"));
    process = builder.start();
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!tryCreateBucket()) {
      if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
        close();
        throw new IOException("MinIO did not start: " + Files.readString(log));
      }
      Thread.sleep(100);
    }
  }

  S3Settings getSettings() {
    return new S3Settings(endpoint, REGION);
  }

  @Override
  public void close() {
    ChildProcess.killProcessTree(process);
  }

  private boolean tryCreateBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .region(Region.of(REGION))
            .build()) {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(request -> request.bucket(BUCKET));
      }
      return true;
    } catch (SdkException notReady) {
      return false;
    }
  }

  /** Prefers the copy that {@code .ci/run} installs to one on the {@code PATH}. */
  private static String findProgram() {
    String cache =
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
    Path installed = Path.of(cache, "sealflow/minio/bin/minio");
    return Files.isExecutable(installed) ? installed.toString() : "minio";
  }
}
