package io.sealflow.operators.state;

import io.sealflow.api.Codec;

/** The codec of an object whose parts stay encoded until a callback reads them. */
public interface ValidatingCodec<T> extends Codec<T> {
  /** Throws if this jar cannot read all parts of {@code value}, which a restore has decoded. */
  void validateValue(T value);
}
