package io.sealflow.cli.run;

import io.sealflow.protocol.metadata.KnownFiles.Contents;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads exactly the bytes that a file's fingerprint covers. It throws before it returns any byte of
 * a part that has changed since.
 */
final class VerifiedFileStream extends InputStream {
  private final Path file;
  private final FileSummary summary;
  private final InputStream input;

  /** Whether the caller knows that the file has continued its last line. */
  private final boolean isLastLineIncomplete;

  private ByteArrayInputStream part = new ByteArrayInputStream(new byte[0]);
  private long verifiedBytes;

  VerifiedFileStream(FileSummary summary, boolean isLastLineIncomplete) throws IOException {
    this.isLastLineIncomplete = isLastLineIncomplete;
    file = summary.path();
    this.summary = summary;
    input = InputFiles.openFile(file);
  }

  @Override
  public int read() throws IOException {
    return loadPart().read();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return length == 0 ? 0 : loadPart().read(target, offset, length);
  }

  @Override
  public int available() {
    return (int) Math.min(Integer.MAX_VALUE, summary.size() - verifiedBytes + part.available());
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Returns the part with the next byte, or an exhausted one at the end. */
  private ByteArrayInputStream loadPart() throws IOException {
    // Some file systems report the size 0 for files with contents.
    if (summary.size() == 0 && input.read() >= 0) {
      throw createChangedException();
    }
    if (part.available() == 0 && verifiedBytes < summary.size()) {
      byte[] bytes = new byte[Math.min(FileSummary.PART_BYTES, available())];
      ByteBuffer expectedHash =
          summary.partHashes().get((int) (verifiedBytes / FileSummary.PART_BYTES));
      if (input.readNBytes(bytes, 0, bytes.length) < bytes.length
          || !ByteBuffer.wrap(FileSummary.createDigest().digest(bytes)).equals(expectedHash)
          || (!isLastLineIncomplete && endsWithinLine(bytes))) {
        throw createChangedException();
      }
      verifiedBytes += bytes.length;
      part = new ByteArrayInputStream(bytes);
    }
    return part;
  }

  /** Returns whether {@code bytes} is the last part, and the file has since continued its line. */
  private boolean endsWithinLine(byte[] bytes) throws IOException {
    if (verifiedBytes + bytes.length < summary.size()
        || Contents.isLineBreak(bytes[bytes.length - 1])) {
      return false;
    }
    int nextByte = input.read();
    return nextByte >= 0 && !Contents.isLineBreak(nextByte);
  }

  private IOException createChangedException() {
    return new IOException(
        "the input "
            + file
            + " has changed since the command started; repeat the command once the file is complete");
  }
}
