package io.sealflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildVersionTest {
  @TempDir private Path directory;

  @Test
  void idDependsOnTheClassesAndNotOnTheBuildTime() throws IOException {
    assertThat(computeId(1, 0)).isEqualTo(computeId(1, 86_400_000)).isNotEqualTo(computeId(2, 0));
  }

  @Test
  void artifactsHaveTheVersionThatTheCommandPrints() throws IOException {
    assertThat(new BuildVersion().getVersion()[0])
        .startsWith("sealflow " + SoftwareRelease.CURRENT.version() + " ");
    for (String file : List.of("../pom.xml", "../examples/custom-component/pom.xml")) {
      assertThat(Path.of(file))
          .content()
          .contains("<version>" + SoftwareRelease.CURRENT.version() + "</version>");
    }
    assertThat(Path.of("../python/pyproject.toml"))
        .content()
        .contains("version = \"" + SoftwareRelease.CURRENT.version() + "\"");
    assertThat(Path.of("../CHANGELOG.md"))
        .content()
        .contains(" " + SoftwareRelease.CURRENT.version());
  }

  private String computeId(int classContent, long buildMillis) throws IOException {
    Path jar = Files.createTempFile(directory, "sealflow-", ".jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("META-INF/MANIFEST.MF"));
      output.write(Long.toString(buildMillis).getBytes(StandardCharsets.UTF_8));
      ZipEntry entry = new ZipEntry("Main.class");
      entry.setTime(buildMillis);
      output.putNextEntry(entry);
      output.write(classContent);
    }
    return BuildVersion.computeBuildId(List.of(jar.toFile()));
  }
}
