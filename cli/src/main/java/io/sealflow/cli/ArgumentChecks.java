package io.sealflow.cli;

import java.util.Collection;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses arguments that parse, but would mean something other than what was typed. */
final class ArgumentChecks {
  /** What the JVM substitutes for bytes that it cannot decode. */
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private ArgumentChecks() {}

  /** Throws {@link ParameterException} for the first such argument of {@code result}. */
  static void checkArguments(ParseResult result) {
    for (CommandLine command : result.asCommandLineList()) {
      for (OptionSpec option : command.getParseResult().matchedOptions()) {
        // An absent list usually selects everything.
        if (option.getValue() instanceof Collection<?> values && values.isEmpty()) {
          throw new ParameterException(
              command, "the list of " + option.longestName() + " has no value");
        }
      }
    }
    for (String argument : result.originalArgs()) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new ParameterException(
            result.asCommandLineList().getLast(),
            "the argument '%s' is not UTF-8, or this process has no UTF-8 locale"
                .formatted(argument));
      }
    }
  }
}
