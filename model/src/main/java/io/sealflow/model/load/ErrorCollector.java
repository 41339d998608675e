package io.sealflow.model.load;

import io.sealflow.model.Diagnostic;
import io.sealflow.model.Position;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the errors of one load, so that all are reported at once. */
final class ErrorCollector {
  private final Set<Diagnostic> diagnostics = new LinkedHashSet<>();
  private final Set<String> invalidFields = new HashSet<>();
  private @Nullable String component;

  /** Attributes the following errors to the source or component {@code name}. */
  void setComponent(@Nullable String name) {
    component = name;
  }

  void add(ErrorCode code, Position position, String message) {
    diagnostics.add(
        new Diagnostic(Diagnostic.Severity.ERROR, code.name(), component, position, message));
  }

  /** Suppresses errors about uses of {@code field}, whose definition has an error already. */
  void markFieldInvalid(String field) {
    invalidFields.add(field);
  }

  /** Returns the result of {@code action}, or records its error and returns null. */
  <T> @Nullable T tryGet(Supplier<T> action) {
    try {
      return action.get();
    } catch (LoadException exception) {
      if (!invalidFields.contains(exception.missingField)) {
        add(exception.code, exception.position, String.valueOf(exception.getMessage()));
      }
      return null;
    }
  }

  /** Returns the result of {@code action}, or records its error and returns {@code fallback}. */
  <T> T getOrDefault(Supplier<T> action, T fallback) {
    T result = tryGet(action);
    return result == null ? fallback : result;
  }

  /** Runs {@code action} and records its error. */
  void tryRun(Runnable action) {
    tryGet(
        () -> {
          action.run();
          return true;
        });
  }

  ErrorCollector copy() {
    ErrorCollector copy = new ErrorCollector();
    copy.addAll(this);
    return copy;
  }

  void addAll(ErrorCollector other) {
    diagnostics.addAll(other.diagnostics);
    invalidFields.addAll(other.invalidFields);
  }

  Set<Integer> getLines() {
    return diagnostics.stream().map(each -> each.position().line()).collect(Collectors.toSet());
  }

  boolean hasErrors() {
    return !diagnostics.isEmpty();
  }

  InvalidPipelineException createException(String fileName) {
    return new InvalidPipelineException(
        fileName, diagnostics.stream().sorted(Comparator.comparing(Diagnostic::position)).toList());
  }
}
