package io.sealflow.operators;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.TimerRules;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints the thread CPU nanoseconds per input row of each component that Pivara's full-rate stream
 * reaches, and of the other built-ins. Arguments: millions of events, then optional component
 * names.
 */
public final class OperatorBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int MERCHANT_COUNT = 300_000;
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final String EXTRA_COMPONENTS =
      """
      components:
        main_approved: {type: filter, input: card_events, where: "status = 'approved'"}
        main_totals: {type: aggregate, input: main_approved, by: [merchant_id, hour], compute: {s: sum(amount_cents), n: count(*)}}
        main_holds: {type: threshold, input: main_approved, by: [merchant_id, hour], when: sum(amount_cents) >= 5000000, select: {e: event_id, s: sum(amount_cents)}}
        narrow: {type: map, input: card_events, select: {merchant_id: merchant_id, hour: hour, amount_cents: amount_cents, mcc: mcc}}
        b_distinct: {type: distinct, input: narrow, by: [merchant_id, hour]}
        b_count_distinct: {type: aggregate, input: narrow, by: [mcc, hour], compute: {n: count(distinct merchant_id)}}
        b_deduplicate: {type: deduplicate, input: narrow, by: [merchant_id, hour]}
        b_sequence: {type: sequence, input: narrow, by: [merchant_id]}
        b_global_sequence: {type: sequence, input: narrow}
        b_top: {type: top, input: narrow, by: [merchant_id, hour], order_by: [amount_cents desc], limit: 3}
        b_inner: {type: join, kind: inner, inputs: {left: narrow, right: b_deduplicate}, on: [merchant_id, hour]}
        b_latest: {type: join, kind: latest, inputs: {left: narrow, right: b_deduplicate}, on: [merchant_id, hour]}
        b_anti: {type: join, kind: anti, inputs: {left: narrow, right: b_deduplicate}, on: [merchant_id, hour]}
      """;

  private final Pipeline pipeline;
  private final Set<String> selectedNames;
  private final Map<String, Object> operators = new LinkedHashMap<>();
  private final Map<String, long[]> nanosAndRows = new LinkedHashMap<>();
  private final Map<String, List<Batch>> emitted = new HashMap<>();
  private final Map<String, Combiner> combiners = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] referenceTable = new long[4 << 19];

  private OperatorBenchmark(Pipeline pipeline, Set<String> selectedNames) {
    this.pipeline = pipeline;
    this.selectedNames = selectedNames;
  }

  public static void main(String[] arguments) throws IOException {
    PipelineFiles files = PipelineLoader.readFiles(Path.of("examples/pivara/pipeline.yaml"));
    String text = files.text().replace("\ncomponents:\n", "\n" + EXTRA_COMPONENTS);
    OperatorBenchmark benchmark =
        new OperatorBenchmark(
            PipelineLoader.load(new PipelineFiles(files.fileName(), text, files.tables())),
            Set.copyOf(List.of(arguments).subList(1, arguments.length)));
    benchmark.runEvents(Long.parseLong(arguments[0]) * 1_000_000);
  }

  /** The first quarter of the events warms up the compiler and is not counted. */
  private void runEvents(long eventCount) throws IOException {
    StatelessOperator derived = Operators.createDerivedFields(pipeline.getSource("card_events"));
    for (long first = 0; first < eventCount; first += BATCH_ROW_COUNT) {
      if (first < eventCount / 4) {
        nanosAndRows.clear();
      }
      Rows rows = derived.apply(0, Rows.of(generateBatch(first)), _ -> {}).rows();
      timeAction("derived fields", rows, rows::toBatch);
      timeAction("(reference loop)", rows, () -> runReferenceLoop(rows));
      sendRows("card_events", rows);
    }
    for (Map.Entry<String, long[]> entry : nanosAndRows.entrySet()) {
      long[] totals = entry.getValue();
      if (totals[1] > eventCount / 10) {
        System.out.printf(
            "%-28s %6.1f ns/row%s%n",
            entry.getKey(), (double) totals[0] / totals[1], measureClose(entry.getKey()));
      }
    }
  }

  /** A minimal hash aggregation, which shows how fast the machine is during the run. */
  private void runReferenceLoop(Rows rows) {
    long[] keys = rows.getColumn(2).values();
    long[] amounts = rows.getColumn(4).values();
    for (int row = 0; row < rows.getRowCount(); row++) {
      int offset = (int) ((keys[row] * 0x9E3779B97F4A7C15L) >>> 45) * 4;
      while (referenceTable[offset] != keys[row] && referenceTable[offset] != 0) {
        offset = (offset + 4) & (referenceTable.length - 1);
      }
      referenceTable[offset] = keys[row];
      referenceTable[offset + 1] += amounts[row];
      referenceTable[offset + 2]++;
    }
  }

  private String measureClose(String name) throws IOException {
    if (!(operators.get(name) instanceof StatefulOperator operator)) {
      return "";
    }
    long partitionCount = operator.getPartitionCount();
    DataOutputStream snapshot = new DataOutputStream(OutputStream.nullOutputStream());
    long start = THREADS.getCurrentThreadCpuTime();
    for (NamedTable table : operator.getTables()) {
      ((SlicedIo) table.startSnapshot(snapshot::write)::writeNextBlock).complete();
    }

    long middle = THREADS.getCurrentThreadCpuTime();
    operator.beginClose(PartitionSelector.ALL, false);
    while (!operator.continueClose()) {
      emitted.clear();
    }
    return "; %,10d partitions, snapshot %4d MB in %4d ms, close in %4d ms"
        .formatted(
            partitionCount,
            snapshot.size() >> 20,
            (middle - start) / 1_000_000,
            (THREADS.getCurrentThreadCpuTime() - middle) / 1_000_000);
  }

  /** Gathers each stateful component's input before its clock starts, as a shuffle would. */
  private void sendRows(String stream, Rows rows) {
    for (Component component : pipeline.components()) {
      for (int index = 0; index < component.getInputs().size(); index++) {
        int input = index;
        String name = component.getName();
        if (!component.getInputs().get(input).stream().equals(stream)) {
          continue;
        }
        if (Operators.isStateless(component)) {
          var operator =
              (StatelessOperator)
                  operators.computeIfAbsent(name, _ -> Operators.createStateless(component));
          Rows[] output = new Rows[1];
          timeAction(
              name,
              rows,
              () -> {
                output[0] = operator.apply(input, rows, _ -> {}).rows();
                IntStream.range(rows.getColumnCount(), output[0].getColumnCount())
                    .forEach(output[0]::getColumn);
              });
          sendRows(name, Rows.of(output[0].toBatch()));
        } else if (selectedNames.isEmpty() || selectedNames.contains(name)) {
          processRows(component, input, rows);
        }
      }
    }
  }

  private void processRows(Component component, int input, Rows rows) {
    String name = component.getName();
    var operator =
        (StatefulOperator) operators.computeIfAbsent(name, _ -> createOperator(component));
    timeAction(name, rows, () -> operator.process(input, rows));
    if (combiners.get(name) instanceof Combiner combiner) {
      timeAction(name + " (combine)", rows, () -> combiner.combine(rows));
    }
    List<Batch> output = Objects.requireNonNullElse(emitted.remove(name), List.of());
    if (name.equals("b_deduplicate")) {
      output.forEach(batch -> sendRows(name, Rows.of(batch)));
    }
  }

  private StatefulOperator createOperator(Component component) {
    OperatorFactory factory = Operators.createFactory(component, getClass().getClassLoader());
    if (component instanceof Component.Aggregate) {
      factory.createCombiner().ifPresent(combiner -> combiners.put(component.getName(), combiner));
    }
    List<String> windows =
        factory.getGateFields().stream().filter(Set.of("minute", "hour", "day")::contains).toList();
    return factory.createOperator(
        new OperatorOptions(windows, Set.of(), null, TimerRules.DEFAULT, false, null),
        new OperatorOutput() {
          @Override
          public void emit(int output, Batch rows) {
            emitted.computeIfAbsent(component.getName(), _ -> new ArrayList<>()).add(rows);
          }

          @Override
          public void emitErrors(Batch errors) {
            throw new IllegalStateException(errors.getRow(0).toString());
          }
        });
  }

  private void timeAction(String name, Rows rows, Runnable action) {
    long start = THREADS.getCurrentThreadCpuTime();
    action.run();
    long[] totals = nanosAndRows.computeIfAbsent(name, _ -> new long[2]);
    totals[0] += THREADS.getCurrentThreadCpuTime() - start;
    totals[1] += rows.getRowCount();
  }

  private Batch generateBatch(long firstEventId) {
    long[][] values = new long[10][BATCH_ROW_COUNT];
    long[] categories = {5411, 5812, 5541};
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      // The inverse distribution function of Zipf with exponent 0.8.
      long merchant = (long) Math.pow(random.nextDouble(1, Math.pow(MERCHANT_COUNT + 1, 0.2)), 5);
      int channel = random.nextInt(100);
      values[0][row] = firstEventId + row;
      values[1][row] = START_MILLIS + (firstEventId + row) / 2000;
      values[2][row] = merchant;
      values[3][row] = 1 + random.nextInt(20_000_000);
      values[4][row] =
          (long) (2500 * Math.exp(1.2 * random.nextGaussian())) * (channel < 2 ? -1 : 1);
      values[5][row] = random.nextInt(10_000) == 0 ? 3 : values[3][row] % 3;
      values[6][row] = values[3][row] % 3;
      values[7][row] = categories[(int) (merchant % 3)];
      values[8][row] = channel < 55 ? 0 : channel < 95 ? 1 : 2;
      values[9][row] = random.nextInt(100) < 8 ? 1 : 0;
    }
    return Batch.of(
        BATCH_ROW_COUNT,
        Column.of(FieldType.INT64, values[0]),
        Column.of(
            FieldType.TIMESTAMP_MICROS,
            Arrays.stream(values[1]).map(millis -> millis * 1000).toArray()),
        Column.of(FieldType.INT64, values[2]),
        Column.of(FieldType.INT64, values[3]),
        Column.of(FieldType.INT64, values[4]),
        Column.ofStrings(values[5], new String[] {"USD", "EUR", "GBP", "XXX"}),
        Column.ofStrings(values[6], new String[] {"US", "DE", "GB"}),
        Column.of(FieldType.INT64, values[7]),
        Column.ofStrings(values[8], new String[] {"pos", "ecom", "atm"}),
        Column.ofStrings(values[9], new String[] {"approved", "declined"}));
  }
}
