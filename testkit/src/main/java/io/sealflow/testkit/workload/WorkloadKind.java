package io.sealflow.testkit.workload;

import java.util.Locale;

/** The benchmark workloads. History files store the positions of the constants. */
public enum WorkloadKind {
  MAIN("merchant-risk"),
  PIVARA("pivara"),
  SEQUENCE("sequence"),
  VELOCITY("card-velocity"),
  HISTORY("card-history");

  private final String exampleName;

  WorkloadKind(String exampleName) {
    this.exampleName = exampleName;
  }

  /** Returns the name of the pipeline's directory under {@code examples}. */
  public String getExampleName() {
    return exampleName;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
