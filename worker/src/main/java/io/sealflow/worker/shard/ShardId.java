package io.sealflow.worker.shard;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A shard of the stage with index {@code stage} in the topology. */
public record ShardId(int stage, int shard) {
  private static final Pattern DIRECTORY_NAME =
      Pattern.compile("stage-(\\d{1,9})-shard-(\\d{1,9})");

  /** Returns null if {@code name} is not a result of {@link #getDirectoryName}. */
  public static @Nullable ShardId parseDirectoryName(String name) {
    Matcher matcher = DIRECTORY_NAME.matcher(name);
    return matcher.matches()
        ? new ShardId(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
        : null;
  }

  public String getDirectoryName() {
    return "stage-" + stage + "-shard-" + shard;
  }
}
