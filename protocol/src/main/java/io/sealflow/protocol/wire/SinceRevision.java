package io.sealflow.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the feature level that has added a record's component, a message, an enum constant or a
 * type of a sealed interface. Encoding it at an earlier level throws {@link FeatureLevelException},
 * except that a component is left out if it is null, 0, false or empty. Decoding restores that
 * value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface SinceRevision {
  /** The revision of records in which no component has this annotation. */
  int FIRST = 1;

  int value();

  /** Whether earlier levels leave the component out whatever its value, as for a statistic. */
  boolean isOptional() default false;
}
