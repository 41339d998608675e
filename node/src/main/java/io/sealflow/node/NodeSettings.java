package io.sealflow.node;

import io.sealflow.model.Durations;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.transport.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code settings} of a cluster file that concern a node's process.
 *
 * @param dataDirectory holds one directory for each node, under the node's name
 * @param memoryBytes the heap limit that the launcher sets; null to share the machine's memory
 * @param upgradesRules whether controllers switch the deployment of an earlier release by
 *     themselves
 * @param javaOptions further options that the launcher passes to the JVM
 */
record NodeSettings(
    Path dataDirectory,
    @Nullable Long memoryBytes,
    long diskBudgetBytes,
    Duration callbackTimeout,
    boolean upgradesRules,
    List<String> javaOptions,
    @Nullable ArchiveSettings archive) {
  private static final String DATA_DIRECTORY = "data_directory";
  private static final String MEMORY = "memory";
  private static final String DISK_BUDGET = "disk_budget";
  private static final String CALLBACK_TIMEOUT = "callback_timeout";
  private static final String RULE_UPGRADE = "rule_upgrade";
  static final String JAVA_OPTIONS = "java_options";
  private static final List<String> KEYS =
      List.of(
          DATA_DIRECTORY,
          MEMORY,
          DISK_BUDGET,
          CALLBACK_TIMEOUT,
          RULE_UPGRADE,
          JAVA_OPTIONS,
          ArchiveSettings.URL,
          ArchiveSettings.ENDPOINT,
          ArchiveSettings.REGION,
          ClusterFile.ENCRYPT_LOOPBACK,
          ClusterFile.LISTEN_HOST);
  private static final Pattern SIZE = Pattern.compile("(\\d{1,6}) ?([MGT])iB");
  private static final long MIN_SIZE_BYTES = 64 << 20;
  private static final long MIN_TIMEOUT_MILLIS = 100;

  static NodeSettings parse(ClusterFile cluster) {
    Map<String, String> values = cluster.settings();
    for (String key : values.keySet()) {
      if (!KEYS.contains(key)) {
        throw new IllegalArgumentException(
            cluster.path() + ": unknown setting '" + key + "'; the settings are " + KEYS);
      }
    }
    String memory = values.get(MEMORY);
    String diskBudget = values.get(DISK_BUDGET);
    String callbackTimeout = values.get(CALLBACK_TIMEOUT);
    return new NodeSettings(
        cluster.path().resolveSibling(values.getOrDefault(DATA_DIRECTORY, "data")),
        memory == null ? null : parseSize(MEMORY, memory),
        diskBudget == null
            ? JournalSettings.DEFAULT.budgetBytes()
            : parseSize(DISK_BUDGET, diskBudget),
        callbackTimeout == null ? CallbackPolicy.DEFAULT_TIMEOUT : parseTimeout(callbackTimeout),
        parseRuleUpgrade(values.getOrDefault(RULE_UPGRADE, "automatic")),
        Pattern.compile("\\s+")
            .splitAsStream(values.getOrDefault(JAVA_OPTIONS, ""))
            .filter(option -> !option.isEmpty())
            .toList(),
        ArchiveSettings.parse(values));
  }

  DataDirectory getDataDirectory(NodeSpec node) {
    return new DataDirectory(dataDirectory.resolve(node.name()));
  }

  private static long parseSize(String key, String text) {
    Matcher matcher = SIZE.matcher(text);
    long bytes =
        matcher.matches()
            ? Long.parseLong(matcher.group(1)) << (20 + 10 * "MGT".indexOf(matcher.group(2)))
            : 0;
    if (bytes < MIN_SIZE_BYTES) {
      throw new IllegalArgumentException(
          "the setting %s must be a size of at least 64MiB, such as 2GiB, but is '%s'"
              .formatted(key, text));
    }
    return bytes;
  }

  private static boolean parseRuleUpgrade(String text) {
    return switch (text) {
      case "automatic" -> true;
      case "manual" -> false;
      default ->
          throw new IllegalArgumentException(
              "the setting %s must be 'automatic' or 'manual', but is '%s'"
                  .formatted(RULE_UPGRADE, text));
    };
  }

  private static Duration parseTimeout(String text) {
    long millis = Durations.parseMillis(text).orElse(0);
    if (millis < MIN_TIMEOUT_MILLIS) {
      throw new IllegalArgumentException(
          "the setting %s must be a duration of at least 100ms, such as 30s, but is '%s'"
              .formatted(CALLBACK_TIMEOUT, text));
    }
    return Duration.ofMillis(millis);
  }
}
