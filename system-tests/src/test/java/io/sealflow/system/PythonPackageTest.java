package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests in {@code python/tests}, which start their clusters from the compiled classes. */
class PythonPackageTest {
  @Test
  void passesItsTestsOnRealClusters(@TempDir Path directory) throws Exception {
    Path log = directory.resolve("output.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                "python3", "-B", "-m", "unittest", "discover", "--start-directory", "tests")
            .directory(Path.of("../python").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .put(
            "SEALFLOW_COMMAND",
            "'%s/bin/java' --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -Xlog:disable -Xlog:all=warning:stderr -cp '%s' %s"
                .formatted(
                    System.getProperty("java.home"),
                    System.getProperty("java.class.path"),
                    Main.class.getName()));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(15, TimeUnit.MINUTES)).as("the tests have ended").isTrue();
    } finally {
      process.destroy();
    }

    String output = Files.readString(log);
    assertThat(process.exitValue()).as(output).isZero();
    assertThat(output).containsPattern("Ran [1-9][0-9]* tests");
  }
}
