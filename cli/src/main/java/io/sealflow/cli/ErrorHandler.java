package io.sealflow.cli;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.transport.ClusterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a command's exception into one message and an {@link ExitStatus}. */
final class ErrorHandler implements IExecutionExceptionHandler, IParameterExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter error = command.getErr();
    error.println("error: " + exception.getMessage());
    if (arguments.length == 0) {
      command.usage(error);
    } else {
      UnmatchedArgumentException.printSuggestions(exception, error);
      error.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    }
    return ExitStatus.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    Throwable cause = unwrapCause(exception);
    command.getErr().println("error: " + describeError(cause));
    if (System.getenv("SEALFLOW_DEBUG") != null) {
      exception.printStackTrace(command.getErr());
    }
    return switch (cause) {
      case CommandException failure -> failure.getExitStatus();
      case ClusterException _, TimeoutException _ -> ExitStatus.CLUSTER_FAILURE;
      case ControlException failure when failure.getCode() == ControlException.Code.UNAVAILABLE ->
          ExitStatus.CLUSTER_FAILURE;
      default -> ExitStatus.INVALID_INPUT;
    };
  }

  private static Throwable unwrapCause(Throwable exception) {
    boolean isWrapper =
        exception instanceof CompletionException
            || exception instanceof ExecutionException
            || exception instanceof UncheckedIOException;
    Throwable cause = exception.getCause();
    return isWrapper && cause != null ? unwrapCause(cause) : exception;
  }

  private static String describeError(Throwable error) {
    String message = error.getMessage();
    return switch (error) {
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case NotDirectoryException _ -> message + ": not a directory";
      case FileAlreadyExistsException _ -> message + ": already exists";
      case IOException _ when message != null -> message;
      case NullPointerException _, IndexOutOfBoundsException _, ClassCastException _ ->
          "internal error: " + error + " (set SEALFLOW_DEBUG=1 for the stack trace)";
      default -> message != null ? message : error.toString();
    };
  }
}
