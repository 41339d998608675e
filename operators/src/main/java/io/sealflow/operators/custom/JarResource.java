package io.sealflow.operators.custom;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;

/** Gives a URL to a file of a jar that is held in memory. */
final class JarResource extends URLStreamHandler {
  private final byte[] contents;

  private JarResource(byte[] contents) {
    this.contents = contents;
  }

  /** {@code copyIndex} distinguishes the files of one name in several jars. */
  static URL createUrl(String name, int copyIndex, byte[] contents) {
    try {
      return URL.of(
          new URI("sealflow-jar", null, "/" + copyIndex + "/" + name, null),
          new JarResource(contents));
    } catch (URISyntaxException | MalformedURLException exception) {
      throw new IllegalArgumentException("the resource '" + name + "' has no URL", exception);
    }
  }

  @Override
  protected URLConnection openConnection(URL location) {
    return new URLConnection(location) {
      @Override
      public void connect() {}

      @Override
      public InputStream getInputStream() {
        return new ByteArrayInputStream(contents);
      }
    };
  }
}
