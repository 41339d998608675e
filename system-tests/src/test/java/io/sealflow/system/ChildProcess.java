package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.Main;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A process whose output goes to files. Closing it sends SIGKILL. */
final class ChildProcess implements AutoCloseable {
  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  ChildProcess(Path logDirectory, ProcessBuilder builder) throws IOException {
    outputFile = Files.createTempFile(logDirectory, "output-", ".txt");
    errorFile = Files.createTempFile(logDirectory, "error-", ".txt");
    process = builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
  }

  static ChildProcess startSealflow(Path logDirectory, Object... arguments) throws IOException {
    return startJava(logDirectory, Main.class.getName(), arguments);
  }

  static ChildProcess startJava(Path logDirectory, String mainClass, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(createJavaCommand(mainClass));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return new ChildProcess(logDirectory, new ProcessBuilder(command));
  }

  /** Returns the command that runs {@code mainClass} on the tests' class path. */
  static List<String> createJavaCommand(String mainClass) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-Xmx512m",
        // By default, the JVM writes its warnings to the standard output, which tests parse.
        "-Xlog:disable",
        "-Xlog:all=warning:stderr",
        "-XX:-UsePerfData",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass);
  }

  CommandResult waitForExit() throws InterruptedException {
    assertThat(process.waitFor(DeployedPipeline.TIMEOUT)).as(this::readError).isTrue();
    return new CommandResult(process.exitValue(), readOutput(), readError());
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("kill", "-" + name, String.valueOf(process.pid())).start().waitFor())
        .isZero();
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  void checkRunning() {
    assertThat(process.isAlive()).as(this::readError).isTrue();
  }

  String readOutput() {
    return readFile(outputFile);
  }

  @Override
  public void close() {
    killProcessTree(process);
  }

  /** The id of a process that has exited may be reused, and {@code onExit} would wait for that. */
  static void killProcessTree(Process process) {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }

  String readError() {
    return readFile(errorFile);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
