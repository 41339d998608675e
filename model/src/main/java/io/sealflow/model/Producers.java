package io.sealflow.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a source declares about its producers.
 *
 * @param names the declared members of the producer set, of all groups
 * @param groups empty if {@code producers} is a count or a list
 * @param sessionTimeout of undeclared producers and of groups without their own; may be {@link
 *     #NEVER}
 * @param sealPeriod of the same producers; null if it is not declared
 */
public record Producers(
    List<String> names,
    List<Group> groups,
    Duration sessionTimeout,
    @Nullable Duration sealPeriod) {
  /** The value of {@code session_timeout: never}. */
  public static final Duration NEVER = Duration.ofMillis(Long.MAX_VALUE);

  /** An entry of {@code producers}. A null duration selects that of the source. */
  public record Group(
      String name,
      List<String> members,
      @Nullable Duration sessionTimeout,
      @Nullable Duration sealPeriod) {}
}
