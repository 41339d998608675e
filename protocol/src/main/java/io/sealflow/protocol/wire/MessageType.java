package io.sealflow.protocol.wire;

import io.sealflow.protocol.wire.Principal.Role;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The wire identity of a {@link Message}. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface MessageType {
  /**
   * Unique id: 100-199 logs, 200-299 control, 300-399 feeds and sinks, 400-499 workers, 560-579 the
   * archive.
   */
  int id();

  /** The sender must have one of these roles; the transport enforces it. */
  Role[] senders() default Role.NODE;

  /**
   * Whether a consumer that is limited to some sinks may send it too. The handler must then reveal
   * no record, key or failure text beyond {@link Principal#canReadSink}. Implied if producers may
   * send it too.
   */
  boolean allowsSinkReaders() default false;
}
