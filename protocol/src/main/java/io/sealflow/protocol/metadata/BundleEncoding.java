package io.sealflow.protocol.metadata;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The form in which a {@link Bundle} is stored in the metadata. */
public final class BundleEncoding {
  /** Every node holds the bundle in memory. */
  public static final int MAX_CHUNK_COUNT = 256;

  /** The start of the encoding. The plan follows, if the bundle has one. */
  public record Inputs(
      String pipelineText,
      Map<String, byte[]> tables,
      List<byte[]> jars,
      Map<String, String> options) {}

  private BundleEncoding() {}

  /** Splits the encoding of {@code bundle}, which does not depend on the order of its maps. */
  public static List<BundleChunk> createChunks(Bundle bundle) {
    Inputs inputs =
        new Inputs(
            bundle.pipelineText(),
            new TreeMap<>(bundle.tables()),
            bundle.jars(),
            new TreeMap<>(bundle.options()));
    WireWriter writer = new WireWriter();
    RecordCodec.of(Inputs.class).encode(inputs, writer);
    if (bundle.plan() != null) {
      writer.writeString(bundle.plan());
    }
    byte[] bytes = writer.toByteArray();
    if (bytes.length > MAX_CHUNK_COUNT * BundleChunk.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the pipeline file, tables, jars and plan have %d bytes; the limit is %d"
              .formatted(bytes.length, MAX_CHUNK_COUNT * BundleChunk.MAX_BYTES));
    }
    String fingerprint = computeFingerprint(bytes);
    List<BundleChunk> chunks = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; offset += BundleChunk.MAX_BYTES) {
      int end = Math.min(bytes.length, offset + BundleChunk.MAX_BYTES);
      chunks.add(
          new BundleChunk(fingerprint, chunks.size(), Arrays.copyOfRange(bytes, offset, end)));
    }
    return chunks;
  }

  /** Returns the concatenated bytes of {@code chunks}. */
  public static byte[] joinChunks(List<BundleChunk> chunks) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    chunks.forEach(chunk -> bytes.writeBytes(chunk.bytes()));
    return bytes.toByteArray();
  }

  public static Bundle decodeChunks(List<BundleChunk> chunks) {
    WireReader reader = new WireReader(joinChunks(chunks));
    Inputs inputs = RecordCodec.of(Inputs.class).decode(reader);
    String plan = reader.hasRemaining() ? reader.readString() : null;
    return new Bundle(inputs.pipelineText, inputs.tables, inputs.jars, inputs.options, plan);
  }

  public static String computeFingerprint(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
