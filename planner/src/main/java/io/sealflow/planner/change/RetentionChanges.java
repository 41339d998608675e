package io.sealflow.planner.change;

import io.sealflow.model.Sink;
import io.sealflow.model.load.PipelineDocument;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Bundle;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Recognizes an edit of the retention of sources and sinks, which no shard needs to know. */
public final class RetentionChanges {
  private RetentionChanges() {}

  /** Returns whether two planned bundles have the same files and options, apart from retentions. */
  public static boolean areEqualApartFromRetention(Bundle first, Bundle second) {
    return describeDefinitions(first).equals(describeDefinitions(second))
        && getSinkNames(first).equals(getSinkNames(second))
        && getKeys(first).equals(getKeys(second))
        && PlannerOptions.parse(first.options()).equals(PlannerOptions.parse(second.options()))
        && Arrays.deepEquals(first.jars().toArray(), second.jars().toArray())
        && StoredPlans.parseDocument(first).getTableNames().stream()
            .allMatch(name -> Arrays.equals(first.tables().get(name), second.tables().get(name)));
  }

  /** Returns whether the pipeline files of two bundles differ in sinks or in a retention. */
  public static boolean declareOtherRetentions(Bundle first, Bundle second) {
    return !getDeclaredSinks(first).equals(getDeclaredSinks(second))
        || !getSourceRetentions(first).equals(getSourceRetentions(second));
  }

  private static List<Optional<Duration>> getSourceRetentions(Bundle bundle) {
    return StoredPlans.read(bundle).graph().getPipeline().sources().stream()
        .map(source -> Optional.ofNullable(source.retention()))
        .toList();
  }

  private static List<Sink> getDeclaredSinks(Bundle bundle) {
    return StoredPlans.read(bundle).graph().getPipeline().sinks();
  }

  private static Map<String, List<String>> getKeys(Bundle bundle) {
    return getDeclaredSinks(bundle).stream().collect(Collectors.toMap(Sink::stream, Sink::key));
  }

  private static List<String> getSinkNames(Bundle bundle) {
    return StoredPlans.read(bundle).topology().sinks().stream()
        .map(sink -> sink.name())
        .sorted()
        .toList();
  }

  private static Object describeDefinitions(Bundle bundle) {
    PipelineDocument document = StoredPlans.parseDocument(bundle).withValue(List.of("sinks"), null);
    for (String source : document.getKeys("sources")) {
      document = document.withValue(List.of("sources", source, "retention"), null);
    }
    return document.describeContents();
  }
}
