package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compiles the text of a Protobuf schema and its imports, in memory. */
final class ProtoFiles {
  private static final String ROOT_PATH = "registered-schema.proto";

  /** Registries supply these files themselves, so no schema lists them as references. */
  private static final Pattern BUILT_IN_PATH =
      Pattern.compile("(google|confluent)/[\\w/]+\\.proto");

  private final Map<String, String> texts;
  private final Map<String, FileDescriptor> descriptors = new HashMap<>();
  private final Set<String> visitedPaths = new HashSet<>();

  private ProtoFiles(Map<String, String> texts) {
    this.texts = texts;
    descriptors.put(
        "google/protobuf/descriptor.proto", FileDescriptorProto.getDescriptor().getFile());
  }

  static FileDescriptor compileSchema(SchemaRegistry.StoredSchema stored) {
    return new ProtoFiles(stored.references()).compileFile(ROOT_PATH, stored.text());
  }

  /** An absent import is an error only if a field has one of its types: many define options. */
  private FileDescriptor compileFile(String path, String text) {
    FileDescriptorProto parsed = ProtoText.parseFile(path, text);
    var file = parsed.toBuilder().clearDependency().clearPublicDependency();
    List<FileDescriptor> imports = new ArrayList<>();
    List<String> absentPaths = new ArrayList<>();
    for (int index = 0; index < parsed.getDependencyCount(); index++) {
      String importedPath = parsed.getDependency(index);
      FileDescriptor imported = findImport(importedPath);
      if (imported == null) {
        absentPaths.add(importedPath);
        continue;
      }
      if (parsed.getPublicDependencyList().contains(index)) {
        file.addPublicDependency(imports.size());
      }
      file.addDependency(importedPath);
      imports.add(imported);
    }
    try {
      return FileDescriptor.buildFrom(file.build(), imports.toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException exception) {
      throw new IllegalArgumentException(
          exception.getMessage()
              + (absentPaths.isEmpty()
                  ? ""
                  : " The imports %s are not among its references".formatted(absentPaths)),
          exception);
    }
  }

  /** Returns null also for a file that imports itself, directly or not. */
  private @Nullable FileDescriptor findImport(String path) {
    if (!descriptors.containsKey(path) && visitedPaths.add(path)) {
      String text = texts.containsKey(path) ? texts.get(path) : readBuiltInFile(path);
      if (text != null) {
        descriptors.put(path, compileFile(path, text));
      }
    }
    return descriptors.get(path);
  }

  private static @Nullable String readBuiltInFile(String path) {
    if (!BUILT_IN_PATH.matcher(path).matches()) {
      return null;
    }
    // Google's files are resources of libraries, and Confluent's of this package.
    try (InputStream input =
        ProtoFiles.class.getResourceAsStream(path.startsWith("google/") ? "/" + path : path)) {
      return input == null ? null : new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
