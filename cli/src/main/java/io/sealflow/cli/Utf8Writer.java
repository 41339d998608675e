package io.sealflow.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** A writer to a standard stream that also takes text which is already encoded. */
final class Utf8Writer extends PrintWriter {
  private final PrintStream stream;

  Utf8Writer(PrintStream stream) {
    super(stream, true, StandardCharsets.UTF_8);
    this.stream = stream;
  }

  /**
   * Returns a stream that passes UTF-8 text to {@code writer}. Each write must be whole characters.
   */
  static OutputStream getStream(PrintWriter writer) {
    writer.flush();
    if (writer instanceof Utf8Writer direct) {
      return direct.stream;
    }
    return new OutputStream() {
      @Override
      public void write(int value) {
        writer.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        writer.write(new String(bytes, offset, length, StandardCharsets.UTF_8));
      }
    };
  }
}
