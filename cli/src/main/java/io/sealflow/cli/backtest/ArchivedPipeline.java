package io.sealflow.cli.backtest;

import io.sealflow.migration.LegacyBundles;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.DeployedPrecisions;
import io.sealflow.planner.change.RetentionChanges;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.env.ObjectStoreException;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/** The deployed pipeline and its sources, as of the latest restore point of an archive. */
public record ArchivedPipeline(RestorePoint point, ClusterMetadata metadata) {
  /** A running cluster can delete a superseded restore point between two reads. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  public static ArchivedPipeline readLatest(Archive archive) {
    for (int attempt = 1; ; attempt++) {
      try {
        RestorePoint point = archive.readLatestRestorePoint().join();
        ClusterMetadata metadata = archive.readMetadata(point).join();
        if (metadata.getDeployment() == null) {
          throw new ArchiveException(
              "the archive %s has no sources, because its cluster had no pipeline"
                  .formatted(archive.getStore().getUrl()));
        }
        return new ArchivedPipeline(point, metadata);
      } catch (CompletionException failure) {
        if (attempt == MAX_ATTEMPT_COUNT || !ObjectStoreException.isMissing(failure)) {
          throw failure;
        }
      }
    }
  }

  /** Returns the deployed bundle, with its plan. */
  public Bundle decodeBundle() {
    return LegacyBundles.addMissingPlan(metadata.decodeBundle());
  }

  /**
   * Plans {@code loaded} with the archived precisions and time zones. If it is the archived
   * pipeline, it also gets the rules of the release that deployed that, which decide ties.
   */
  Bundle inheritRules(Bundle loaded) {
    Bundle deployed = decodeBundle();
    List<byte[]> jars =
        ComponentJars.areEqualApartFromZoneRules(deployed.jars(), loaded.jars())
            ? deployed.jars()
            : loaded.jars();
    Bundle bundle = inheritZones(deployed, loaded, jars);
    Bundle inherited = DeployedPrecisions.inheritPrecisions(deployed, getSources(), bundle);
    RuleVersion rules = StoredPlans.readRules(deployed);
    // The plan of bundle is readable only with the exemptions by which it was loaded.
    Bundle withDeployedOptions =
        StoredPlans.withMillisecondNames(
                new Bundle(bundle.pipelineText(), bundle.tables(), jars, deployed.options()),
                StoredPlans.readMillisecondNames(bundle))
            .withPlan(Objects.requireNonNull(bundle.plan()));
    return rules != RuleVersion.CURRENT
            && RetentionChanges.areEqualApartFromRetention(deployed, withDeployedOptions)
        ? Bundles.planBundle(inherited, rules)
        : inherited;
  }

  /** Plans {@code loaded} with {@code jars}, and with the deployed rules of its time zones. */
  private static Bundle inheritZones(Bundle deployed, Bundle loaded, List<byte[]> jars) {
    Map<String, byte[]> tables = new TreeMap<>(loaded.tables());
    tables.replaceAll(
        (name, contents) ->
            name.startsWith(PipelineFiles.ZONE_PREFIX)
                ? deployed.tables().getOrDefault(name, contents)
                : contents);
    boolean isUnchanged =
        Arrays.deepEquals(jars.toArray(), loaded.jars().toArray())
            && tables.keySet().stream()
                .allMatch(name -> Arrays.equals(tables.get(name), loaded.tables().get(name)));
    return isUnchanged
        ? loaded
        : Bundles.planBundle(
            new Bundle(loaded.pipelineText(), tables, jars, loaded.options()), RuleVersion.CURRENT);
  }

  /** Returns the archived source that has the name of {@code declared}. */
  ArchivedSource openSource(Source declared, EventSelection selection) {
    List<String> names = getSources().stream().map(Source::name).toList();
    int index = names.indexOf(declared.name());
    if (index < 0) {
      throw new ArchiveException(
          "the archive has no source '%s'; its sources are %s".formatted(declared.name(), names));
    }
    SourceHistory history =
        index < point.sources().size()
            ? point.sources().get(index)
            : SourceHistory.createEmpty(index);
    return new ArchivedSource(
        getSources().get(index), declared, history, metadata.getClosure(index).region(), selection);
  }

  private List<Source> getSources() {
    return metadata.getVersions().topology().sources();
  }
}
