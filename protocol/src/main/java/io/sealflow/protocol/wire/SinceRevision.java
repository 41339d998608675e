package io.sealflow.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was added to a stored record. Data of an earlier revision lacks it, and
 * {@link RecordCodec#decode(WireReader, int)} then passes null, 0, false or an empty collection to
 * the constructor. The format that holds the record maps its own version to a revision.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface SinceRevision {
  /** The revision of records in which no component has this annotation. */
  int FIRST = 1;

  int value();
}
