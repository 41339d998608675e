package io.sealflow.plan;

/** An inline filter that the planner puts before one input of a component. */
public sealed interface AddedFilter {
  /** Returns the name of the filtered stream. */
  String name();

  /** Returns the stream that the filter reads. */
  String input();

  /** Returns the component that reads the filtered stream. */
  String component();

  /** Drops the rows that cannot affect a threshold. */
  record Relevance(String name, String input, String component) implements AddedFilter {}

  /** Drops the rows of the windows that precede the component's {@link WindowStart}. */
  record CompleteWindows(String name, String input, String component) implements AddedFilter {}
}
