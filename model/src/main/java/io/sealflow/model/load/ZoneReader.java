package io.sealflow.model.load;

import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.Position;
import io.sealflow.model.text.ZoneRulesSource;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Resolves the names of time zones: to the rules that a deployment has stored, or else to the
 * JDK's.
 */
final class ZoneReader implements ZoneRulesSource {
  private final Map<String, byte[]> files;
  private final Map<String, StoredZone> zones = new ConcurrentHashMap<>();

  /** Creates a reader of the zones among {@code files}; see {@link PipelineFiles#addZones}. */
  ZoneReader(Map<String, byte[]> files) {
    this.files = files;
  }

  StoredZone readZone(String id, Position position) {
    try {
      return loadZone(id);
    } catch (DateTimeException _) {
      throw ErrorCode.INVALID_VALUE.createException(
          position,
          "'"
              + id
              + "' is not a time zone; write an offset such as '-05:00' or a name such as 'America/New_York'");
    }
  }

  @Override
  public ZoneRules getRules(ZoneId zone) {
    return loadZone(zone.getId()).getZoneRules();
  }

  private StoredZone loadZone(String id) {
    return zones.computeIfAbsent(
        id,
        _ -> {
          byte[] stored = files.get(PipelineFiles.ZONE_PREFIX + id);
          return new StoredZone(
              id,
              stored == null
                  ? StoredZone.formatRules(ZoneId.of(id).getRules())
                  : new String(stored, StandardCharsets.UTF_8));
        });
  }

  /** Returns the zones that have been read. */
  List<StoredZone> getZones() {
    return List.copyOf(new TreeMap<>(zones).values());
  }
}
