package io.sealflow.protocol.wire;

/** A value cannot be encoded, because a later feature level has introduced a part of it. */
public final class FeatureLevelException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public FeatureLevelException(String subject, int requiredLevel, int featureLevel) {
    super(
        "%s needs the feature level %d, but it is %d; run 'sealflow cluster upgrade --finish' first"
            .formatted(subject, requiredLevel, featureLevel));
  }
}
