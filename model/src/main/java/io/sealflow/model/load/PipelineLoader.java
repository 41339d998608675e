package io.sealflow.model.load;

import io.sealflow.model.Pipeline;
import io.sealflow.model.Position;
import io.sealflow.model.text.TextInput;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Loads pipelines. Every method throws {@link InvalidPipelineException} with all errors it finds.
 */
public final class PipelineLoader {
  private PipelineLoader() {}

  public static Pipeline loadFile(Path file) {
    return loadFile(file, CustomClassResolver.NONE);
  }

  public static Pipeline loadFile(Path file, CustomClassResolver resolver) {
    return PipelineDocument.read(file, resolver).resolve();
  }

  /** Loads a pipeline that has no lookup table. */
  public static Pipeline loadText(String text) {
    return load(new PipelineFiles("pipeline.yaml", text, Map.of()));
  }

  public static Pipeline load(PipelineFiles files) {
    return load(files, CustomClassResolver.NONE);
  }

  public static Pipeline load(PipelineFiles files, CustomClassResolver resolver) {
    return PipelineDocument.parse(files, resolver).resolve();
  }

  /**
   * Reads {@code file} and the tables that it names, for a deployment. Only the YAML syntax is
   * checked.
   */
  public static PipelineFiles readFiles(Path file) {
    String text = readText(file);
    Map<String, byte[]> tables = new TreeMap<>();
    for (String table :
        PipelineDocument.parse(
                new PipelineFiles(file.toString(), text, Map.of()), CustomClassResolver.NONE)
            .getTableNames()) {
      try {
        tables.put(table, readTable(file, table));
      } catch (IOException | InvalidPathException exception) {
        throw createReadError(
            file, "the table '" + table + "' cannot be used: " + exception.getMessage());
      }
    }
    return new PipelineFiles(file.toString(), text, tables);
  }

  static String readText(Path file) {
    try {
      byte[] bytes = readBytes(file, Limits.MAX_FILE_BYTES);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw createReadError(file, TextInput.NOT_UTF_8);
    } catch (IOException exception) {
      throw createReadError(file, "cannot read the pipeline file: " + exception.getMessage());
    }
  }

  static byte[] readTable(Path pipelineFile, String table) throws IOException {
    return readBytes(pipelineFile.resolveSibling(table), Limits.MAX_TABLE_BYTES);
  }

  private static byte[] readBytes(Path file, int maxBytes) throws IOException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw new IOException(file + " exceeds the limit of " + maxBytes + " bytes");
      }
      return bytes;
    }
  }

  private static InvalidPipelineException createReadError(Path file, String message) {
    ErrorCollector errors = new ErrorCollector();
    errors.add(ErrorCode.UNREADABLE_FILE, Position.START, message);
    return errors.createException(file.toString());
  }
}
