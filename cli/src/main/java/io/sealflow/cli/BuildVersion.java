package io.sealflow.cli;

import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;
import picocli.CommandLine.IVersionProvider;

/** The text of {@code --version}. Two builds have the same id if they have the same classes. */
final class BuildVersion implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    List<File> jars =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(File::new)
            .filter(file -> file.getName().matches("sealflow-.*\\.jar"))
            .toList();
    return new String[] {"sealflow " + SoftwareRelease.CURRENT + ", build " + computeBuildId(jars)};
  }

  /** Leaves out the order and times of entries, and the metadata that the build tool adds. */
  static String computeBuildId(List<File> jars) throws IOException {
    Set<String> entries = new TreeSet<>();
    for (File jar : jars) {
      try (ZipFile archive = new ZipFile(jar)) {
        archive.stream()
            .filter(entry -> !entry.getName().startsWith("META-INF/"))
            .forEach(entry -> entries.add(entry.getName() + " " + entry.getCrc()));
      }
    }
    CRC32C checksum = new CRC32C();
    checksum.update(entries.toString().getBytes(StandardCharsets.UTF_8));
    return "%08x".formatted(checksum.getValue());
  }
}
