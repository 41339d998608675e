package io.sealflow.operators.guard;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Emits each record, after misbehaving in the way that the record's name selects. */
public final class RunawayComponent implements Component {
  private static final String REGEX = "(a+)+\\1b";
  private static final Pattern PATTERN = Pattern.compile(REGEX);
  private static final String TEXT = "a".repeat(200) + "!";

  private InputField name;
  private Output out;
  private long result;

  @Override
  public void configure(Configuration configuration) {
    name = configuration.getInput("events").getField("name");
    out = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    switch (row.getString(name)) {
      case "loop" -> runLoop();
      case "recursion" -> result = countPaths(200);
      case "stack" -> result = countPaths(Integer.MAX_VALUE);
      case "wrapped" ->
          result =
              CompletableFuture.completedFuture(Integer.MAX_VALUE)
                  .thenApply(RunawayComponent::countPaths)
                  .join();
      case "stream" -> result = LongStream.iterate(0, value -> value + 1).sum();
      case "regex" -> result = ("a".repeat(200) + "!").matches("(a+)+\\1b") ? 1 : 0;
      case "sleep" -> sleepForever();
      case "catch" -> catchAbort();
      case "array" -> result = new long[Integer.MAX_VALUE - 1].length;
      case "string" -> result = "ab\u20ac".repeat(Integer.MAX_VALUE / 4).length();
      case "lock" -> acquireLock();
      case "throw" -> throw new IllegalArgumentException("an ordinary failure");
      default -> matchText(row.getString(name));
    }
    out.emit();
  }

  private void matchText(String method) {
    switch (method) {
      case "predicate" -> result = Stream.of(TEXT).filter(PATTERN.asPredicate()).count();
      case "match-predicate" -> result = Stream.of(TEXT).filter(PATTERN.asMatchPredicate()).count();
      case "reference" ->
          result = Stream.of(TEXT).map(PATTERN::matcher).filter(it -> it.find()).count();
      case "string-reference" -> result = Stream.of(REGEX).filter(TEXT::matches).count();
      case "split" -> result = TEXT.split(REGEX).length;
      case "split-stream" -> result = PATTERN.splitAsStream(TEXT).toList().size();
      case "split-delimiters" -> result = TEXT.splitWithDelimiters(REGEX, 0).length;
      default -> {}
    }
  }

  private void runLoop() {
    while (result >= 0) {
      result ^= 1;
    }
  }

  private static long countPaths(int depth) {
    return depth <= 0 ? 1 : countPaths(depth - 1) + countPaths(depth - 2);
  }

  private void sleepForever() {
    while (result >= 0) {
      LockSupport.park();
    }
  }

  private void catchAbort() {
    try {
      runLoop();
    } catch (Throwable _) {
      result = 0;
    }
  }

  private void acquireLock() {
    synchronized (Component.class) {
      result = 0;
    }
  }
}
