package io.sealflow.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.protocol.metadata.Timeline;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.worker.checkpoint.Manifest;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * Builds a successor of this release from edited sources. Its feature level adds a component to a
 * message, a metadata record and the checkpoint manifest, and encodes every signed integer
 * differently, so that any byte that is read at the wrong level has a wrong value.
 */
final class NextRelease {
  static final int LEVEL = SoftwareRelease.CURRENT.maxLevel() + 1;

  private final Path directory;
  private final List<String> sourceFiles = new ArrayList<>();

  private NextRelease(Path directory) {
    this.directory = directory;
  }

  /** Compiles the edited classes into {@code directory}, and returns the release's class path. */
  static String build(Path directory, int minLevel) throws IOException {
    NextRelease release = new NextRelease(Files.createDirectories(directory));
    release.editSource(
        "protocol",
        SoftwareRelease.class,
        "CURRENT =[^;]*;",
        "CURRENT = new SoftwareRelease(\"next\", %d, %d);".formatted(minLevel, LEVEL));
    release.addComponent("controller", NodeReport.class);
    release.addComponent("protocol", Timeline.class);
    release.addComponent("worker", Manifest.class);
    release.editSource(
        "columnar",
        WireWriter.class,
        "writeSigned\\(long value\\) \\{",
        "$0 value = revision < %d ? value : ~value;".formatted(LEVEL));
    release.editSource(
        "columnar",
        WireReader.class,
        "(readSigned\\(\\) \\{\\s*long encoded = readUnsigned\\(\\));",
        "$1 ^ (revision < %d ? 0 : 1);".formatted(LEVEL));

    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
    arguments.addAll(release.sourceFiles);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return directory + File.pathSeparator + classPath;
  }

  /** The present constructor remains, so the record's users need no edit. */
  private void addComponent(String module, Class<? extends Record> type) throws IOException {
    RecordComponent[] components = type.getRecordComponents();
    String parameters =
        Arrays.stream(components)
            .map(
                each ->
                    each.getGenericType().getTypeName().replace('$', '.') + " " + each.getName())
            .collect(joining(", "));
    String names = Arrays.stream(components).map(RecordComponent::getName).collect(joining(", "));
    editSource(
        module,
        type.getNestHost(),
        "(record %s\\([^{]*)\\)([^{)]*\\{)".formatted(type.getSimpleName()),
        ("$1, @io.sealflow.protocol.wire.SinceRevision(value = %d, isOptional = true) long added)$2"
                + " public %s(%s) { this(%s, 42); }")
            .formatted(LEVEL, type.getSimpleName(), parameters, names));
  }

  private void editSource(String module, Class<?> type, String pattern, String replacement)
      throws IOException {
    Path source =
        Path.of("..", module, "src/main/java", type.getName().replace('.', '/') + ".java");
    Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(source));
    assertThat(matcher.find()).as("%s contains %s", source, pattern).isTrue();
    Path copy = directory.resolve(source.getFileName());
    sourceFiles.add(Files.writeString(copy, matcher.replaceFirst(replacement)).toString());
  }
}
