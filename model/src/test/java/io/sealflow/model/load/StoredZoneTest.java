package io.sealflow.model.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.expression.Expression;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nothing that replicas parse depends on the time zone rules of their JDK. */
class StoredZoneTest {
  private static final PipelineFiles FILES =
      new PipelineFiles(
          "pipeline.yaml",
          """
          pipeline: zones
          sources:
            events: {fields: {card: int64}}
          components:
            dated:
              type: lookup
              input: events
              table: cards.csv
              on: [card]
              fields: {card: int64, since: {type: timestamp, time_zone: Europe/Paris}}
          sinks: [dated]
          """,
          Map.of(
              "cards.csv",
              "card,since\n1,2026-01-01 12:00\n2,2026-01-01 12:00 Asia/Tokyo\n".getBytes(UTF_8)));

  @Test
  void aLookupTableUsesTheStoredRulesOfItsZones() {
    assertThat(loadPipeline(FILES).zones())
        .extracting(StoredZone::id)
        .containsExactly("Asia/Tokyo", "Europe/Paris");

    String otherRules = StoredZone.formatRules(ZoneOffset.ofHours(5).getRules());
    Pipeline pipeline =
        loadPipeline(FILES.addZones(List.of(new StoredZone("Europe/Paris", otherRules))));

    assertThat(((Component.Lookup) pipeline.getComponent("dated")).table().rows().getFirst())
        .contains(Instant.parse("2026-01-01T07:00:00Z").toEpochMilli());
  }

  @Test
  void castNeedsAnOffset() {
    var cast =
        new Expression.Cast(new Expression.Literal(FieldType.STRING, ""), FieldType.TIMESTAMP);

    assertThat(cast.parseText("1970-01-01T01:00:00+01:00[Europe/Paris]")).isEqualTo(0L);
    assertThatThrownBy(() -> cast.parseText("2026-01-01 12:00 Europe/Paris"))
        .hasMessageContaining("with its offset");
  }

  private static Pipeline loadPipeline(PipelineFiles files) {
    return PipelineLoader.load(
        files, new AnnotationResolver(StoredZoneTest.class.getClassLoader()));
  }
}
