package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.squareup.wire.schema.CoreLoader;
import com.squareup.wire.schema.ErrorCollector;
import com.squareup.wire.schema.Linker;
import com.squareup.wire.schema.Loader;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoFile;
import com.squareup.wire.schema.Schema;
import com.squareup.wire.schema.internal.SchemaEncoder;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compiles the text of a Protobuf schema and its imports, in memory. */
final class ProtoFiles implements Loader {
  private static final String ROOT_PATH = "registered-schema.proto";

  private final Map<String, String> texts;
  private final Map<String, FileDescriptor> descriptors = new HashMap<>();

  private ProtoFiles(Map<String, String> texts) {
    this.texts = texts;
  }

  static FileDescriptor compileSchema(SchemaRegistry.StoredSchema stored) {
    Map<String, String> texts = new HashMap<>(stored.references());
    texts.put(ROOT_PATH, stored.text());
    ProtoFiles files = new ProtoFiles(texts);
    Schema linked =
        new Linker(files, new ErrorCollector(), true, true).link(List.of(files.load(ROOT_PATH)));
    try {
      return files.buildDescriptor(linked, ROOT_PATH);
    } catch (IOException | DescriptorValidationException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  static ProtoFileElement parseFile(String path, String text) {
    return ProtoParser.Companion.parse(Location.get(path), text);
  }

  @Override
  public ProtoFile load(String path) {
    if (texts.containsKey(path)) {
      return ProtoFile.Companion.get(parseFile(path, texts.get(path)));
    }
    if (path.startsWith("google/protobuf/") || path.equals("wire/extensions.proto")) {
      return CoreLoader.INSTANCE.load(path);
    }
    try (InputStream builtIn =
        path.startsWith("confluent/") ? ProtoFiles.class.getResourceAsStream(path) : null) {
      if (builtIn == null) {
        throw new IllegalArgumentException(
            "it imports '%s', which is not among its references".formatted(path));
      }
      return ProtoFile.Companion.get(parseFile(path, new String(builtIn.readAllBytes(), UTF_8)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public Loader withErrors(ErrorCollector errors) {
    return this;
  }

  private FileDescriptor buildDescriptor(Schema linked, String path)
      throws IOException, DescriptorValidationException {
    if (path.equals("google/protobuf/descriptor.proto")) {
      return FileDescriptorProto.getDescriptor().getFile();
    }
    FileDescriptor descriptor = descriptors.get(path);
    if (descriptor == null) {
      FileDescriptorProto proto =
          FileDescriptorProto.parseFrom(
              new SchemaEncoder(linked)
                  .encode(Objects.requireNonNull(linked.protoFile(path)))
                  .toByteArray());
      List<FileDescriptor> imports = new ArrayList<>();
      for (String imported : proto.getDependencyList()) {
        imports.add(buildDescriptor(linked, imported));
      }
      descriptor = FileDescriptor.buildFrom(proto, imports.toArray(FileDescriptor[]::new));
      descriptors.put(path, descriptor);
    }
    return descriptor;
  }
}
