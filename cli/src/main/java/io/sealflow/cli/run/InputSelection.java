package io.sealflow.cli.run;

import io.sealflow.protocol.metadata.ProducerInputs.FilePart;
import io.sealflow.protocol.metadata.ProducerInputs.FileSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lines that one input sends.
 *
 * @param fingerprint identifies all files of its command, the skipped ones too; null for streams
 */
public record InputSelection(@Nullable Long fingerprint, List<Part> parts) {
  static final int MAX_FILE_COUNT = 1 << 15;

  /**
   * The lines of a file or a stream after the first {@code skippedLineCount}.
   *
   * @param summary null for a stream
   */
  record Part(Path path, @Nullable FileSummary summary, long skippedLineCount) {
    Part(FileSummary summary, long skippedLineCount) {
      this(summary.path(), summary, skippedLineCount);
    }

    FileSummary getFile() {
      return Objects.requireNonNull(summary);
    }

    /** Reading fails where a file differs from its summary. */
    InputStream openStream(boolean isLastLineIncomplete) throws IOException {
      return summary == null
          ? InputFiles.openFile(path)
          : new VerifiedFileStream(summary, isLastLineIncomplete);
    }
  }

  public int getFileCount() {
    return parts.size();
  }

  public long getSkippedLineCount() {
    return parts.stream().mapToLong(Part::skippedLineCount).sum();
  }

  /** Returns null for streams, and for more files than a history holds. */
  public @Nullable FileSet getFileSet() {
    return fingerprint == null || parts.size() > MAX_FILE_COUNT
        ? null
        : new FileSet(
            parts.stream().map(part -> part.getFile().getFingerprint()).toList(),
            List.of(),
            false,
            true,
            parts.stream()
                .map(
                    part ->
                        new FilePart(
                            part.getFile().getPathHash(),
                            part.getFile().getContents(),
                            part.skippedLineCount))
                .toList());
  }
}
