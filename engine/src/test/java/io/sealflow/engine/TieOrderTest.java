package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.report.TextReport;
import io.sealflow.model.RuleVersion;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of records with equal {@code order_by} keys. */
class TieOrderTest {
  private static final String UNIQUE = "{type: int64, unique: true}";
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        entries:
          fields: {batch: int64, id: %s, account: int64, amount: int64, time: timestamp, note: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        overdrafts: {type: threshold, input: entries, by: [account], order_by: [time], when: sum(amount) < 0%s}
      sinks: [overdrafts]
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", ", select: {id: id}", ", select: {note: note}"})
  void resultDependsNeitherOnReadFieldsNorOnUniqueness(String select) {
    for (String idType : List.of("int64", UNIQUE)) {
      assertThat(findOverdrawnAccounts(PIPELINE.formatted(idType, select), RuleVersion.CURRENT))
          .containsExactly(2L);
    }
  }

  @Test
  void earlierRulesCompareOnlyReadFields() {
    assertThat(findOverdrawnAccounts(PIPELINE.formatted("int64", ""), RuleVersion.V3))
        .containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void fieldsAfterAUniqueOneAreNeitherShippedNorReported() {
    Map.of("int64", List.of("batch", "id", "amount", "note"), UNIQUE, List.of("batch", "id"))
        .forEach(
            (idType, expectedFields) -> {
              Bundle bundle = Bundles.create(PIPELINE.formatted(idType, ""), Map.of());
              assertThat(
                      StoredPlans.read(bundle)
                          .stages()
                          .getFirst()
                          .tasks()
                          .getFirst()
                          .inputs()
                          .getFirst()
                          .tieFields())
                  .isEqualTo(
                      expectedFields.stream().filter(field -> !field.equals("amount")).toList());
              assertThat(TextReport.render(Bundles.analyze(bundle)))
                  .contains("are ordered by " + Phrases.formatKey(expectedFields));
            });
  }

  @Test
  void readFieldsBreakTheTiesOfAFalseDeclaration() {
    PipelineFixture test =
        PipelineFixture.load(PIPELINE.formatted(UNIQUE, ""), RuleVersion.CURRENT);
    test.append("entries", 0, 1, 1, 500, 0, 0, 0, 1, 2, -300, 0, 0);
    test.append("entries", 0, 1, 1, -300, 0, 0, 0, 1, 2, 500, 0, 0);
    assertThat(finishAndReadAccounts(test)).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void optionalFieldCannotBeUnique() {
    assertThatThrownBy(
            () ->
                Bundles.create(
                    PIPELINE.formatted("{type: int64, unique: true, optional: true}", ""),
                    Map.of()))
        .hasMessageContaining("the unique field 'id' may be null");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void upgradeKeepsWaitingRowsThatLackUnreadFields(long memoryLimitBytes) throws IOException {
    String text = PIPELINE.formatted("int64", "");
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.V3, memoryLimitBytes);
    test.append("entries", 0, 1, 1, 500, 0, 0, 0, 2, 1, -300, 0, 0, 0, 3, 2, 100, 0, 0);
    test.applyChange(Bundles.create(text, Map.of()));
    test.append("entries", 0, 4, 2, 500, 1, 0, 0, 5, 2, -600, 1, 0);
    assertThat(finishAndReadAccounts(test)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void replacementMayChangeTheTypeOfAnUnreadField(long memoryLimitBytes) throws IOException {
    String text =
        PIPELINE
            .formatted("int64", "")
            .replace("input: entries", "input: mapped")
            .replace(
                "components:",
                "components:\n  mapped: {type: map, input: entries, select: {label: %s, account: account, amount: amount, time: time}}");
    PipelineFixture test =
        PipelineFixture.load(text.formatted("id"), RuleVersion.CURRENT, memoryLimitBytes);
    test.append("entries", 0, 1, 1, 500, 0, 0, 0, 2, 2, 100, 0, 0);
    Bundle retyped = Bundles.create(text.formatted("CAST(id AS string)"), Map.of());
    assertThat(test.analyzeChange(retyped).getRefusals()).hasSize(1);
    test.applyChange(retyped, "overdrafts");
    test.append("entries", 0, 3, 1, -300, 0, 0, 0, 4, 2, -300, 0, 0);
    assertThat(finishAndReadAccounts(test)).containsExactly(2L);
  }

  /** The constant would put the waiting deposit first, although neither version does. */
  @Test
  void addedTieFieldBeforeAStoredOneIsRefused() throws IOException {
    String before = selectFields("account: account, amount: amount, time: time");
    String after = selectFields("id: id, account: account, amount: amount, time: time");
    List<?> deposit = createRow(0, 2, 1, 500, 0, 0);
    List<?> withdrawal = createRow(0, 1, 1, -300, 0, 0);
    for (String text : List.of(before, after)) {
      PipelineFixture unchanged = PipelineFixture.load(text, RuleVersion.CURRENT);
      unchanged.appendRows("entries", deposit, withdrawal);
      assertThat(finishAndReadAccounts(unchanged)).containsExactly(1L);
    }
    PipelineFixture test = PipelineFixture.load(before, RuleVersion.CURRENT);
    test.appendRows("entries", deposit);
    Bundle next = Bundles.create(after, Map.of());

    assertThat(test.analyzeChange(next).getRefusals())
        .singleElement()
        .asString()
        .contains("lack the field 'id'");
    test.applyChange(next, "overdrafts");
    test.appendRows("entries", withdrawal);
    assertThat(finishAndReadAccounts(test)).isEmpty();
  }

  @Test
  void tieFieldThatIsAddedLastChangesNoResult() throws IOException {
    String fields = "account: account, amount: amount, time: time";
    PipelineFixture test = PipelineFixture.load(selectFields(fields), RuleVersion.CURRENT);
    test.append("entries", 0, 2, 1, 500, 0, 0);
    test.applyChange(Bundles.create(selectFields(fields + ", id: id"), Map.of()));
    test.append("entries", 0, 1, 1, -300, 0, 0);
    assertThat(finishAndReadAccounts(test)).containsExactly(1L);
  }

  @Test
  void addedOptionalSourceFieldBreaksTiesAsNull() throws IOException {
    String text = PIPELINE.formatted("int64", "");
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.CURRENT);
    test.append("entries", 0, 2, 1, 500, 0, 0, 0, 3, 2, -300, 0, 0);
    String added = text.replace("{batch:", "{added: {type: int64, optional: true}, batch:");
    test.applyChange(Bundles.create(added, Map.of()));
    test.appendRows(
        "entries",
        Arrays.asList(null, 0L, 1L, 1L, -300L, 0L, 0L),
        Arrays.asList(null, 0L, 4L, 2L, 500L, 0L, 0L));
    assertThat(finishAndReadAccounts(test)).containsExactlyInAnyOrder(1L, 2L);
  }

  private static String selectFields(String fields) {
    return PIPELINE
        .formatted("int64", "")
        .replace("input: entries", "input: mapped")
        .replace(
            "components:",
            "components:\n  mapped: {type: map, input: entries, select: {" + fields + "}}");
  }

  /** The deposit comes first by its id in account 1, and by its batch in account 3. */
  private static List<Object> findOverdrawnAccounts(String text, RuleVersion rules) {
    PipelineFixture test = PipelineFixture.load(text, rules);
    test.appendRows(
        "entries",
        createRow(0, 1, 1, 500, 0, 9),
        createRow(0, 2, 1, -300, 0, 8),
        createRow(0, 3, 2, -300, 0, 7),
        createRow(0, 4, 2, 500, 0, 6),
        createRow(1, 5, 3, -300, 0, 5),
        createRow(0, 6, 3, 500, 0, 6));
    return finishAndReadAccounts(test);
  }

  private static List<Object> finishAndReadAccounts(PipelineFixture test) {
    test.pipeline.finish();
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    return test.drainAndRead("overdrafts").stream().map(List::getFirst).toList();
  }
}
