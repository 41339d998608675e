package io.sealflow.protocol.wire;

/** Identifies this release. */
public final class Release {
  /** Also the version of the Maven artifacts and of the Python package. */
  public static final String VERSION = "0.4.0";

  private Release() {}
}
