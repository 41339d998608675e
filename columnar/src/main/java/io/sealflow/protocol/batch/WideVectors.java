package io.sealflow.protocol.batch;

/**
 * Selects the loops that the JIT compiler vectorizes only with AVX-512. There they take a fifth to
 * a half of the time, and elsewhere up to three times as long (journal/cpu.md). The results are the
 * same.
 */
public final class WideVectors {
  /** A node sets it for its processor, before this class is initialized. */
  public static final String PROPERTY = "sealflow.wideVectors";

  public static final boolean ARE_AVAILABLE = Boolean.getBoolean(PROPERTY);

  private WideVectors() {}
}
