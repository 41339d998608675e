package io.sealflow.objectstore;

import io.sealflow.protocol.env.ObjectStoreException;
import java.io.EOFException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Stores objects under a prefix of an S3 bucket. The server must honor {@code If-None-Match}. */
final class S3ObjectStore extends BlockingObjectStore {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  private static final int READ_BYTES = 64 << 10;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final String bucket;
  private final String keyPrefix;
  private final S3Settings settings;

  /** Built by the first operation, because that loads many classes and may contact the network. */
  private @Nullable S3Client client;

  /** {@code prefix} is empty, or has no slash at either end. */
  S3ObjectStore(String bucket, String prefix, S3Settings settings) {
    // No timeout of the SDK applies to a write. Interrupting a virtual thread closes its socket.
    super("s3://" + bucket + (prefix.isEmpty() ? "" : "/" + prefix), Thread.ofVirtual());
    this.bucket = bucket;
    keyPrefix = prefix.isEmpty() ? "" : prefix + "/";
    this.settings = settings;
  }

  @Override
  public boolean canBeUnmounted() {
    return false;
  }

  @Override
  boolean writeObject(String key, ByteBuffer contents, boolean isExclusive) {
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(keyPrefix + key)
            .checksumCRC32C(computeChecksum(contents));
    if (isExclusive) {
      // MinIO closes the connection after status 412 without announcing that. If it were pooled,
      // a later request would fail on it, and so would each retry that finds another such one.
      request.ifNoneMatch("*").overrideConfiguration(call -> call.putHeader("Connection", "close"));
    }
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteBufferStream(contents.slice(), this::recordProgress),
            contents.remaining(),
            "application/octet-stream");
    try {
      getClient().putObject(request.build(), body);
      return true;
    } catch (S3Exception failure) {
      if (isExclusive && failure.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
        return false;
      }
      throw failure;
    } catch (SdkClientException failure) {
      // A server that refuses before it has read the body resets the connection, which can discard
      // its status 412.
      if (isExclusive && listObjects(key).stream().map(ObjectInfo::key).anyMatch(key::equals)) {
        return false;
      }
      throw failure;
    }
  }

  @Override
  ByteBuffer readObject(String key) {
    return download(key, null);
  }

  @Override
  ByteBuffer readRange(String key, long offset, int length) {
    try {
      return download(key, "bytes=" + offset + "-" + (offset + length - 1));
    } catch (S3Exception failure) {
      if (failure.statusCode() == RANGE_NOT_SATISFIABLE) {
        return ByteBuffer.allocate(0);
      }
      throw failure;
    }
  }

  @Override
  List<ObjectInfo> listObjects(String prefix) {
    return getClient()
        .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(keyPrefix + prefix))
        .stream()
        .flatMap(
            page -> {
              recordProgress();
              return page.contents().stream();
            })
        .map(
            object ->
                new ObjectInfo(
                    object.key().substring(keyPrefix.length()),
                    object.size(),
                    object.lastModified().toEpochMilli()))
        .filter(object -> KEY_PATTERN.matcher(object.key()).matches())
        .sorted(Comparator.comparing(ObjectInfo::key))
        .toList();
  }

  @Override
  void deleteObject(String key) {
    getClient().deleteObject(request -> request.bucket(bucket).key(keyPrefix + key));
  }

  @Override
  ObjectStoreException convertFailure(String operation, String key, Exception failure) {
    if (failure instanceof NoSuchKeyException) {
      return ObjectStoreException.ofMissingObject(this, key);
    }
    String reason =
        switch (failure) {
          case NoSuchBucketException _ -> "the bucket '" + bucket + "' does not exist";
          case S3Exception response -> describeResponse(response);
          case SdkClientException _ when failure.getCause() instanceof IOException cause ->
              "no response from %s (%s)"
                  .formatted(Objects.requireNonNullElse(settings.endpoint(), "S3"), cause);
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    return ObjectStoreException.ofFailure(this, operation, key, reason, failure);
  }

  @Override
  public synchronized void close() {
    super.close();
    if (client != null) {
      client.close();
    }
  }

  private ByteBuffer download(String key, @Nullable String range) {
    GetObjectRequest request =
        GetObjectRequest.builder().bucket(bucket).key(keyPrefix + key).range(range).build();
    // The SDK repeats the request after an IOException of the transformer.
    return getClient()
        .getObject(
            request,
            (response, body) -> {
              byte[] bytes = new byte[Math.toIntExact(response.contentLength())];
              for (int position = 0; position < bytes.length; position += READ_BYTES) {
                int length = Math.min(READ_BYTES, bytes.length - position);
                if (body.readNBytes(bytes, position, length) < length) {
                  throw new EOFException("the response ended before " + bytes.length + " bytes");
                }
                recordProgress();
              }
              return ByteBuffer.wrap(bytes);
            });
  }

  private synchronized S3Client getClient() {
    if (client == null) {
      // Many compatible servers do not accept the SDK's default of checksums in trailing chunks.
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(
                  UrlConnectionHttpClient.builder()
                      .connectionTimeout(CONNECTION_TIMEOUT)
                      .socketTimeout(SOCKET_TIMEOUT))
              .region(findRegion())
              .credentialsProvider(findCredentials())
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false));
      if (settings.endpoint() != null) {
        builder.endpointOverride(URI.create(settings.endpoint())).forcePathStyle(true);
      }
      client = builder.build();
    }
    return client;
  }

  private Region findRegion() {
    if (settings.region() != null) {
      return Region.of(settings.region());
    }
    if (settings.endpoint() != null) {
      // Compatible servers without regions expect this one in signatures.
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(),
              new AwsProfileRegionProvider(),
              () -> Region.US_EAST_1)
          .getRegion();
    }
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException failure) {
      throw new IllegalStateException("no region is configured; set AWS_REGION", failure);
    }
  }

  private static AwsCredentialsProvider findCredentials() {
    DefaultCredentialsProvider provider = DefaultCredentialsProvider.builder().build();
    try {
      provider.resolveCredentials();
      return provider;
    } catch (SdkClientException failure) {
      provider.close();
      throw new IllegalStateException(
          "no credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use an"
              + " AWS profile or instance role",
          failure);
    }
  }

  private static String describeResponse(S3Exception response) {
    String detail = response.awsErrorDetails().errorMessage();
    return "the server answered with status %d%s%s"
        .formatted(
            response.statusCode(),
            response.statusCode() == HttpURLConnection.HTTP_FORBIDDEN
                ? ", so check the credentials and their permissions"
                : "",
            detail == null ? "" : ": " + detail);
  }

  private static String computeChecksum(ByteBuffer contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents.slice());
    byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    return Base64.getEncoder().encodeToString(bytes);
  }
}
