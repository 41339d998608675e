package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.operators.testing.ComponentHarness;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compiles every Java block of the manual. */
class DocumentedCodeTest {
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  /** Declares the names that the blocks leave to their reader. */
  private static final String TEMPLATE =
      """
    import static org.assertj.core.api.Assertions.assertThat;
    import io.sealflow.api.*;
    import io.sealflow.client.*;
    import io.sealflow.planner.*;
    import io.sealflow.engine.*;
    import io.sealflow.engine.local.*;
    import io.sealflow.simulator.*;
    import java.nio.file.Path;
    import java.time.*;
    import java.util.*;
    import %s;
    import io.sealflow.protocol.env.NodeRole;
    import io.sealflow.protocol.topology.Bundle;
    abstract class Block {
      record MyRole(io.sealflow.protocol.env.NodeContext context) {}
      long seed;
      long memoryLimitBytes;
      io.sealflow.protocol.env.Disk disk;
      io.sealflow.protocol.batch.Batch batch;
      abstract boolean isRecovered();
      %s
    }
    """;

  @TempDir Path directory;

  static List<String> findBlocks() throws IOException {
    List<String> blocks = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        JAVA_BLOCK
            .matcher(Files.readString(page))
            .results()
            .forEach(match -> blocks.add(match.group(1)));
      }
    }
    return blocks;
  }

  @ParameterizedTest(name = "block {index}")
  @MethodSource("findBlocks")
  void compiles(String block) {
    String member =
        block.startsWith("public final class")
            ? block
            : "void run() throws Exception {\n" + block + "}";
    JavaFileObject source =
        SimpleJavaFileObject.forSource(
            URI.create("string:///Block.java"),
            TEMPLATE.formatted(ComponentHarness.class.getName(), member));
    DiagnosticCollector<JavaFileObject> diagnostics = new DiagnosticCollector<>();

    ToolProvider.getSystemJavaCompiler()
        .getTask(
            null,
            null,
            diagnostics,
            List.of("-proc:none", "-d", directory.toString()),
            null,
            List.of(source))
        .call();

    assertThat(diagnostics.getDiagnostics()).as(block).isEmpty();
  }
}
