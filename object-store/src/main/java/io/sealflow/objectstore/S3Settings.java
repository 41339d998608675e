package io.sealflow.objectstore;

import org.jspecify.annotations.Nullable;

/**
 * Locates the server of an {@code s3://} URL. A null value is taken from the AWS SDK's environment
 * variables and profile, as the credentials always are.
 *
 * @param endpoint the HTTP or HTTPS URL of a server other than Amazon's
 */
public record S3Settings(@Nullable String endpoint, @Nullable String region) {
  public static final S3Settings DEFAULT = new S3Settings(null, null);

  public S3Settings {
    if (endpoint != null && !endpoint.matches("https?://[^\\s/@]+(/\\S*)?")) {
      throw new IllegalArgumentException(
          "invalid S3 endpoint '%s'; expected https://HOST[:PORT] or http://HOST[:PORT]"
              .formatted(endpoint));
    }
  }
}
