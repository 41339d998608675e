package io.sealflow.cli.run;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Appends rejected records to a JSON Lines file, which it creates on first use. Thread-safe. */
public final class RejectionFile implements Closeable {
  private static final JsonFactory JSON = new JsonFactoryBuilder().rootValueSeparator("").build();

  private final Path path;
  private @Nullable OutputStream output;
  private long count;
  private String firstRejection = "";

  public RejectionFile(Path path) {
    this.path = path;
  }

  /** Appends with one unbuffered write, which survives a kill and is not split by other writers. */
  synchronized void addRejection(String inputName, Rejection rejection) {
    try {
      if (output == null) {
        output = Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        firstRejection = inputName + ":" + rejection.line() + ": " + rejection.reason();
      }
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      try (JsonGenerator generator = JSON.createGenerator(line)) {
        generator.writeStartObject();
        generator.writeStringField("file", inputName);
        generator.writeNumberField("line", rejection.line());
        generator.writeStringField("code", rejection.code());
        generator.writeStringField("reason", rejection.reason());
        generator.writeEndObject();
        generator.writeRaw('\n');
      }
      line.writeTo(output);
      count++;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  /** Returns a message for users, who find the file at {@code finalPath}. */
  public synchronized String describeRejections(Path finalPath) {
    return "%,d rejected, listed in %s. The first is %s"
        .formatted(count, finalPath, firstRejection);
  }

  @Override
  public synchronized void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }
}
