package io.sealflow.verifier;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the records of test cases. It first searches for templates: records that pass the
 * upstream filters. A case then varies some fields of a few templates, or replays part of a sample.
 */
final class CaseGenerator {
  private static final int TEMPLATE_COUNT = 32;
  private static final int SEARCH_BATCH_SIZE = 100;
  private static final int SEARCH_BATCH_COUNT = 300;

  private final Signature signature;
  private final Random random;
  private final List<Object> constants;
  private final Map<String, Batch> samples;
  private final List<Feed> feeds = new ArrayList<>();

  /**
   * Sizes of the sources' windows by field name, to keep such fields plausible after a stateful
   * component.
   */
  private final Map<String, Long> windowSizes = new HashMap<>();

  private record Feed(int input, InputRoute route, List<List<@Nullable Object>> templates) {}

  CaseGenerator(
      Pipeline pipeline,
      Component.Custom component,
      List<Object> classConstants,
      VerificationOptions options) {
    signature = component.signature();
    random = new Random(options.seed());
    samples = options.samples();
    constants = new ArrayList<>(classConstants);
    constants.addAll(component.parameters().values());
    for (Source source : pipeline.sources()) {
      for (NamedExpression field : source.derived()) {
        if (field.expression() instanceof Expression.Window window && window.zone() == null) {
          windowSizes.put(field.name(), window.sizeMillis());
        }
      }
    }
    for (int input = 0; input < signature.inputs().size(); input++) {
      String stream = signature.inputs().get(input).stream();
      for (InputRoute route : InputRoute.findRoutes(pipeline, stream, samples.keySet())) {
        constants.addAll(route.constants());
        List<List<@Nullable Object>> templates = findTemplates(route);
        if (!templates.isEmpty()) {
          feeds.add(new Feed(input, route, templates));
        }
      }
    }
  }

  /** Returns the names of the inputs that no generated record reaches. */
  List<String> getUnreachedInputs() {
    return IntStream.range(0, signature.inputs().size())
        .filter(input -> feeds.stream().noneMatch(feed -> feed.input() == input))
        .mapToObj(input -> signature.inputs().get(input).name())
        .toList();
  }

  /** Returns records in random order, or in the order of {@code order_by} if there is one. */
  List<Step> generateCase() {
    ValueGenerator values = new ValueGenerator(random, constants);
    int maxCount = random.nextInt(20) == 0 ? 400 : random.nextBoolean() ? 8 : 48;
    int keyCount = 1 + random.nextInt(2);
    List<Step> steps = new ArrayList<>();
    for (Feed feed : feeds) {
      int count = 1 + random.nextInt(maxCount);
      Batch sample = samples.get(feed.route().rootStream());
      Batch rootRows =
          sample != null && sample.rowCount() > 0 && random.nextBoolean()
              ? selectSampleRows(sample, count)
              : varyTemplates(feed, values, count, keyCount);
      Batch rows = feed.route().applyHops(rootRows).rows().toBatch();
      for (int row = 0; row < rows.rowCount(); row++) {
        steps.add(new Step(steps.size(), feed.input(), rows.slice(row, row + 1)));
      }
    }
    Collections.shuffle(steps, random);
    steps.sort(this::compareSteps);
    return steps;
  }

  private int compareSteps(Step left, Step right) {
    for (SortKey key : signature.orderBy()) {
      int result = CanonicalOrder.compareCells(getColumn(left, key), 0, getColumn(right, key), 0);
      if (result != 0) {
        return key.descending() ? -result : result;
      }
    }
    return 0;
  }

  private Column getColumn(Step step, SortKey key) {
    return step.row()
        .getColumn(signature.inputs().get(step.input()).schema().requireIndex(key.field()));
  }

  private Batch selectSampleRows(Batch sample, int count) {
    int from = random.nextInt(sample.rowCount());
    return sample.slice(from, Math.min(sample.rowCount(), from + 4 * count));
  }

  private List<List<@Nullable Object>> findTemplates(InputRoute route) {
    List<List<@Nullable Object>> templates = new ArrayList<>();
    Batch sample = samples.get(route.rootStream());
    if (sample != null) {
      addSurvivors(route, sample, templates);
    }
    for (int attempt = 0;
        attempt < SEARCH_BATCH_COUNT && templates.size() < TEMPLATE_COUNT;
        attempt++) {
      ValueGenerator values =
          new ValueGenerator(random, attempt % 2 == 0 ? route.constants() : constants);
      BatchBuilder builder = new BatchBuilder(route.rootSchema());
      for (int row = 0; row < SEARCH_BATCH_SIZE; row++) {
        List<@Nullable Object> record = new ArrayList<>();
        route
            .rootSchema()
            .fields()
            .forEach(field -> record.add(values.drawValue(field, getTableKeys(route, field))));
        builder.addRow(record);
      }
      addSurvivors(route, builder.build(), templates);
    }
    return templates;
  }

  private static void addSurvivors(
      InputRoute route, Batch rows, List<List<@Nullable Object>> templates) {
    Arrays.stream(Objects.requireNonNull(route.applyHops(rows).inputRows()))
        .limit(rows.rowCount() / 25 + 1)
        .forEach(row -> templates.add(rows.getRow(row)));
  }

  private Batch varyTemplates(Feed feed, ValueGenerator values, int count, int keyCount) {
    Schema schema = feed.route().rootSchema();
    List<String> gate = signature.getEffectiveGate();
    List<@Nullable Object> template = feed.templates().get(random.nextInt(feed.templates().size()));
    int[] styles = random.ints(schema.size(), 0, 5).toArray();
    BatchBuilder builder = new BatchBuilder(schema);
    for (int row = 0; row < count; row++) {
      long time = values.drawTime();
      List<@Nullable Object> record = new ArrayList<>();
      for (int column = 0; column < schema.size(); column++) {
        Field field = schema.getField(column);
        List<Object> tableKeys = getTableKeys(feed.route(), field);
        boolean isFiltered =
            field.type() == FieldType.STRING && !feed.route().constants().isEmpty();
        if (field.type().isTimestamp()) {
          record.add(time - Math.floorMod(time, windowSizes.getOrDefault(field.name(), 1L)));
        } else if (gate.contains(field.name())) {
          record.add(values.drawFromPool(field, tableKeys, keyCount));
        } else if (styles[column] == 0 || (isFiltered && styles[column] > 1)) {
          record.add(template.get(column));
        } else {
          record.add(
              styles[column] == 1
                  ? values.drawFromPool(field, tableKeys, 3)
                  : values.drawValue(field, tableKeys));
        }
      }
      builder.addRow(record);
    }
    return builder.build();
  }

  private static List<Object> getTableKeys(InputRoute route, Field field) {
    return route.tableKeys().getOrDefault(field.name(), List.of());
  }
}
