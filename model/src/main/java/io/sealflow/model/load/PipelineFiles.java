package io.sealflow.model.load;

import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Everything that defines a pipeline, apart from custom classes.
 *
 * @param fileName the name that error messages use
 * @param tables the CSV files of the lookups, by the file name in the pipeline; and the stored
 *     rules of time zones
 * @param millisecondNames see {@link TimestampDefaults}
 */
public record PipelineFiles(
    String fileName,
    String text,
    Map<String, byte[]> tables,
    RuleVersion rules,
    Set<String> millisecondNames) {
  /** Starts the name under which {@code tables} has the rules of a time zone. */
  public static final String ZONE_PREFIX = "zone:";

  /** Creates files to which the current rules apply. */
  public PipelineFiles(String fileName, String text, Map<String, byte[]> tables) {
    this(fileName, text, tables, RuleVersion.CURRENT);
  }

  /** Creates files that continue no deployed timestamp. */
  public PipelineFiles(
      String fileName, String text, Map<String, byte[]> tables, RuleVersion rules) {
    this(fileName, text, tables, rules, Set.of());
  }

  public TimestampDefaults getTimestampDefaults() {
    return new TimestampDefaults(rules, millisecondNames);
  }

  /** Returns these files with the rules of {@code zones}, so that they load alike on every JDK. */
  public PipelineFiles addZones(List<StoredZone> zones) {
    Map<String, byte[]> files = new TreeMap<>(tables);
    zones.forEach(
        zone -> files.put(ZONE_PREFIX + zone.id(), zone.rules().getBytes(StandardCharsets.UTF_8)));
    return new PipelineFiles(fileName, text, files, rules, millisecondNames);
  }
}
