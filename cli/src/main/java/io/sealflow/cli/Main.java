package io.sealflow.cli;

import io.sealflow.operators.guard.JdkEnumHashes;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code sealflow} command. */
@Command(
    name = "sealflow",
    description = "Analyzes and runs replicated stream pipelines with minimal coordination.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    JdkEnumHashes.assignHashCodes();
    System.exit(execute(new Utf8Writer(System.out), new Utf8Writer(System.err), arguments));
  }

  /** Runs a command line and returns its {@link ExitStatus}. */
  public static int execute(PrintWriter output, PrintWriter error, String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    // Only the named subcommand is loaded, because loading all of them doubles the start-up time.
    Map<String, String> classNames = findCommandClasses();
    boolean isKnownCommand = arguments.length > 0 && classNames.containsKey(arguments[0]);
    for (String name : isKnownCommand ? List.of(arguments[0]) : classNames.keySet()) {
      commandLine.addSubcommand(name, Class.forName(Main.class.getModule(), classNames.get(name)));
    }
    setVersionProvider(commandLine);
    ErrorHandler reporter = new ErrorHandler();
    int exitStatus =
        commandLine
            .setOut(output)
            .setErr(error)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .setExecutionExceptionHandler(reporter)
            .setParameterExceptionHandler(reporter)
            .setExecutionStrategy(Main::runCheckedCommand)
            .execute(arguments);
    output.flush();
    error.flush();
    return exitStatus;
  }

  private static int runCheckedCommand(CommandLine.ParseResult result) {
    ArgumentChecks.checkArguments(result);
    return new CommandLine.RunLast().execute(result);
  }

  /** An inherited provider would be called at every start, and this one reads all jars. */
  private static void setVersionProvider(CommandLine command) {
    command.getCommandSpec().versionProvider(new BuildVersion());
    command.getSubcommands().values().forEach(Main::setVersionProvider);
  }

  /** Returns the class name of each subcommand. */
  private static Map<String, String> findCommandClasses() {
    Map<String, String> classNames = new TreeMap<>();
    for (CommandCatalog catalog : ServiceLoader.load(CommandCatalog.class)) {
      for (String name : catalog.getCommandNames()) {
        String simpleName = name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
        classNames.put(name, catalog.getClass().getPackageName() + "." + simpleName + "Command");
      }
    }
    return classNames;
  }
}
