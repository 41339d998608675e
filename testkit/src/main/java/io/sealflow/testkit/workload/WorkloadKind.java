package io.sealflow.testkit.workload;

import java.util.Locale;

/** The benchmark workloads. History files store the positions of the constants. */
public enum WorkloadKind {
  MAIN("merchant-risk"),
  PIVARA("pivara"),
  SEQUENCE("sequence"),
  VELOCITY("card-velocity"),
  HISTORY("card-history"),

  /** {@link #PIVARA}, but sealed on the event time itself, and closely behind it. */
  REALTIME("pivara");

  private final String exampleName;

  WorkloadKind(String exampleName) {
    this.exampleName = exampleName;
  }

  /** Returns the name of the pipeline's directory under {@code examples}. */
  public String getExampleName() {
    return exampleName;
  }

  /** Returns whether the workload runs all of Pivara's components and sources. */
  public boolean isPivara() {
    return this == PIVARA || this == REALTIME;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
