package io.sealflow.protocol.wire;

import java.util.function.Supplier;

/** A {@link java.util.ServiceLoader} service with the codecs that are not derived by reflection. */
public interface CodecOverrides {
  /** Returns the codec of {@code type}, which is {@code derived} unless it has its own. */
  Codec selectCodec(Class<?> type, Supplier<Codec> derived);
}
