package io.sealflow.planner.change;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.load.PipelineDocument;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets a replacement keep the timestamps that were deployed in milliseconds, although its file
 * declares no precision. Their saved events and state have that unit. Likewise, deployed sources
 * and components keep casts that do not check a decimal's precision, because a check would change
 * their aggregates and keys.
 */
public final class DeployedPrecisions {
  private DeployedPrecisions() {}

  /**
   * Returns the planned {@code bundle} with the default precisions of {@code running}.
   *
   * @param sources all that the cluster has had, because a source of the same name continues them
   */
  public static Bundle inheritPrecisions(Bundle running, List<Source> sources, Bundle bundle) {
    RuleVersion rules = StoredPlans.readRules(bundle);
    if (!rules.isAtLeast(RuleVersion.V4)) {
      return bundle;
    }
    Set<String> owners = StoredPlans.parseDocument(bundle).getOwnerNames();
    TimestampDefaults deployed = StoredPlans.getFiles(running, rules).getTimestampDefaults();
    Set<String> names = StoredPlans.parseDocument(running).getOwnerNames();
    names.removeIf(name -> !owners.contains(name) || deployed.getType(name) != FieldType.TIMESTAMP);
    names.addAll(StoredPlans.readMillisecondNames(bundle));
    if (names.containsAll(owners) || names.contains(TimestampDefaults.ALL_NAMES)) {
      names = new HashSet<>(Set.of(TimestampDefaults.ALL_NAMES));
    } else {
      addMillisecondFields(
          sources.stream().filter(source -> owners.contains(source.name())).toList(),
          bundle,
          names);
    }
    if (rules.isAtLeast(RuleVersion.V5)) {
      names.addAll(Bundles.findCastExemptions(running, owners));
      names.addAll(StoredPlans.read(bundle).graph().getPipeline().formatExemptions());
    }
    return names.equals(StoredPlans.readMillisecondNames(bundle))
        ? bundle
        : Bundles.planBundle(StoredPlans.withMillisecondNames(bundle, names), rules);
  }

  private static void addMillisecondFields(List<Source> sources, Bundle bundle, Set<String> names) {
    PipelineDocument document = StoredPlans.parseDocument(bundle);
    for (Source source : sources) {
      for (Field field : source.schema().fields()) {
        if (field.type() == FieldType.TIMESTAMP
            && !names.contains(source.name())
            && !document
                .getKeys("sources", source.name(), "fields", field.name())
                .contains("precision")) {
          names.add(TimestampDefaults.formatFieldName(source.name(), field.name()));
        }
      }
    }
  }
}
