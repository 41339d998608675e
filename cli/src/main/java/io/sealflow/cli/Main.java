package io.sealflow.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code sealflow} command. */
@Command(
    name = "sealflow",
    description = "Analyzes and runs replicated stream pipelines with minimal coordination.",
    mixinStandardHelpOptions = true,
    version = "sealflow 0.1.0",
    scope = ScopeType.INHERIT)
public final class Main {
  /** Subcommand {@code name} is the class {@code NameCommand} in this package. */
  private static final List<String> COMMAND_NAMES =
      List.of(
          "demo",
          "analyze",
          "verify",
          "run",
          "cluster",
          "node",
          "credentials",
          "deploy",
          "produce",
          "consume",
          "explain",
          "dashboard",
          "producers",
          "seal",
          "kafka",
          "generate",
          "bench",
          "check",
          "simulate");

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(execute(new Utf8Writer(System.out), new Utf8Writer(System.err), arguments));
  }

  /** Runs a command line and returns its {@link ExitStatus}. */
  public static int execute(PrintWriter output, PrintWriter error, String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    // Only the named subcommand is loaded, because loading all of them doubles the start-up time.
    boolean isKnownCommand = arguments.length > 0 && COMMAND_NAMES.contains(arguments[0]);
    for (String name : isKnownCommand ? List.of(arguments[0]) : COMMAND_NAMES) {
      Class<?> type = Class.forName(Main.class.getModule(), getClassName(name));
      if (type != null) {
        commandLine.addSubcommand(name, type);
      }
    }
    ErrorReporter reporter = new ErrorReporter();
    int exitStatus =
        commandLine
            .setOut(output)
            .setErr(error)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionExceptionHandler(reporter)
            .setParameterExceptionHandler(reporter)
            .execute(arguments);
    output.flush();
    error.flush();
    return exitStatus;
  }

  private static String getClassName(String commandName) {
    return Main.class.getPackageName()
        + "."
        + commandName.substring(0, 1).toUpperCase(Locale.ROOT)
        + commandName.substring(1)
        + "Command";
  }
}
