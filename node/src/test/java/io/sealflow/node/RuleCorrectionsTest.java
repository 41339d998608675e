package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.RuleCorrections;
import io.sealflow.protocol.topology.Bundle;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;

/** Corrections that change no wait and no order also need the upgrade. */
class RuleCorrectionsTest {
  private static final String PIPELINE =
      """
      pipeline: upgraded
      sources:
        events:
          fields: {time: timestamp, amount: int64, text: string}
          derived: {day: "window(time, %s)"}
          seal: [day]
      components:
        result: {input: events, %s}
      sinks: [result]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          V2 | '1d'       | type: threshold, by: [day], when: count(*) > 1, select: {number: CAST(text AS int64)} | true
          V2 | '1d'       | type: threshold, by: [day], when: count(*) > 1       | false
          V1 | '1d'       | type: threshold, by: [day], when: count(*) > 1       | false
          V1 | '1d'       | type: map, select: {number: CAST(text AS int64)}     | true
          V2 | '1d'       | type: map, select: {number: CAST(text AS int64)}     | false
          V1 | '1d'       | type: map, select: {product: amount * -0.5}          | true
          V2 | '1d', '+06:00' | type: aggregate, by: [day], compute: {total: count(*)} | true
          V2 | '1d'       | type: aggregate, by: [day], compute: {total: count(*)} | false
          V4 | '1d'       | "type: filter, where: 'regexp_like(text, ''V1|[Vv]isa'')'" | true
          V4 | '1d'       | "type: filter, where: 'regexp_like(text, ''M1|[Vv]isa'')'" | false
          V4 | '1d'       | type: map, select: {fee: 'CAST(amount AS decimal(9, 2))'} | false
          V4 | '1d', '+06:00' | type: aggregate, by: [day], compute: {total: count(*)} | false
          V4 | '1d'       | type: threshold, by: [day], when: count(*) > 1, select: {number: CAST(text AS int64)} | false
          """)
  void upgradeIsNeededWhereResultsCanDiffer(
      RuleVersion rules, String window, String component, boolean expected) {
    Bundle before =
        Bundles.create(
            new PipelineFiles(
                "pipeline.yaml", PIPELINE.formatted(window, component), Map.of(), rules),
            List.of(),
            Map.of());

    assertThat(
            !RuleCorrections.findCorrectedNames(
                    before,
                    StoredPlans.read(Bundles.planBundle(before, RuleVersion.CURRENT)),
                    false)
                .isEmpty())
        .isEqualTo(expected);
  }

  @Test
  void customComponentIsCorrectedOnlyIfTheRuntimeReplacedALibraryOfItsJars() throws IOException {
    ByteArrayOutputStream library = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(library);
        InputStream input = Logger.class.getResourceAsStream("Logger.class")) {
      zip.putNextEntry(new ZipEntry("org/slf4j/Logger.class"));
      input.transferTo(zip);
    }

    assertThat(findCorrectedNames(PoisonJars.createJar(1))).isEmpty();
    assertThat(findCorrectedNames(PoisonJars.createJar(1), library.toByteArray()))
        .containsExactly("subject");
  }

  private static Set<String> findCorrectedNames(byte[]... jars) {
    String text =
        """
        pipeline: upgraded
        sources: {events: {fields: {id: int64}}}
        components:
          subject:
            type: custom
            class: example.Subject
            inputs: {events: events}
            outputs: {out: {id: int64, number: int64, release: int64}}
            paths: [{from: events, to: out, label: OW}]
        sinks: [subject.out]
        """;
    Bundle before =
        Bundles.planBundle(new Bundle(text, Map.of(), List.of(jars), Map.of()), RuleVersion.V3);
    return RuleCorrections.findCorrectedNames(
        before, StoredPlans.read(Bundles.planBundle(before, RuleVersion.CURRENT)), false);
  }
}
