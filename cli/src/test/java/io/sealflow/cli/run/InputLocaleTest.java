package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputLocaleTest {
  @TempDir Path directory;

  /** Opens the files below the directory in {@code arguments}, and prints their fingerprints. */
  public static void main(String[] arguments) throws IOException {
    List<Path> files = InputFiles.listFiles(Path.of(arguments[0]));
    for (Path file : files) {
      InputFiles.openFile(file).close();
    }
    InputSelection all = new InputSelector(files).selectAll();
    System.out.println(all.fingerprint());
    all.getFileSet().sent().forEach(System.out::println);
  }

  @Test
  void fingerprintsDoNotDependOnTheLocale() throws Exception {
    for (String name :
        List.of(
            "M%C3%BCller.csv", "M%C3%B6ller.csv", "M%FCller.csv", "M%F6ller.csv", "a+b", "a%20b")) {
      Files.writeString(Path.of(URI.create(directory.toUri() + name)), "id\n1\n");
    }

    assertThat(computeFingerprints("C"))
        .hasSize(7)
        .doesNotHaveDuplicates()
        .isEqualTo(computeFingerprints("C.UTF-8"));
  }

  private List<String> computeFingerprints(String locale) throws Exception {
    var builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            InputLocaleTest.class.getName(),
            directory.toString());
    builder.environment().put("LC_ALL", locale);
    Process process = builder.start();
    List<String> lines = process.inputReader().lines().toList();
    assertThat(process.waitFor()).isZero();
    return lines;
  }
}
