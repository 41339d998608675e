package io.sealflow.objectstore;

import io.sealflow.protocol.env.ObjectStore;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens the object store that a URL names. */
public final class ObjectStores {
  private static final Pattern FILE_URL = Pattern.compile("file://(/.*[^/])/*");
  private static final Pattern S3_URL =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/+(.*[^/]))?/*");

  private ObjectStores() {}

  /** Throws {@link IllegalArgumentException} unless {@code url} can name an object store. */
  public static void checkUrl(String url) {
    if (!FILE_URL.matcher(url).matches() && !S3_URL.matcher(url).matches()) {
      throw new IllegalArgumentException(
          "invalid archive URL '%s'; expected file:///ABSOLUTE_PATH or s3://BUCKET/PREFIX"
              .formatted(url));
    }
  }

  /** Opens {@code file:///PATH} or {@code s3://BUCKET/PREFIX}, without accessing the store. */
  public static ObjectStore open(String url, S3Settings settings) {
    checkUrl(url);
    Matcher file = FILE_URL.matcher(url);
    if (file.matches()) {
      String path = URLDecoder.decode(file.group(1).replace("+", "%2B"), StandardCharsets.UTF_8);
      return new DirectoryObjectStore("file://" + file.group(1), Path.of(path).normalize());
    }
    Matcher bucket = S3_URL.matcher(url);
    bucket.matches();
    return new S3ObjectStore(
        bucket.group(1), Objects.requireNonNullElse(bucket.group(2), ""), settings);
  }
}
