package io.sealflow.testkit.oracle;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.expression.NamedExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A single-threaded reference interpreter that computes what a pipeline must emit once all of its
 * sources are sealed.
 *
 * <p>It shares no code with the operators or the planner. Of the analysis it reads only each
 * component's placement and timer rules; it derives the sort keys from the file. It has no notion
 * of seal progress: a component placed {@code seal} sorts its whole input, and one placed {@code
 * order} replays the recorded order.
 */
public final class Oracle {
  private final Analysis analysis;
  private final ClassLoader classLoader;
  private final OracleResult result =
      new OracleResult(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
  private final Map<String, List<InputRecord>> recordedOrders = new HashMap<>();
  private final Set<String> givenStreams = new HashSet<>();

  /** Creates an oracle for one evaluation; {@code classLoader} loads custom components. */
  public Oracle(Analysis analysis, ClassLoader classLoader) {
    this.analysis = analysis;
    this.classLoader = classLoader;
    analysis.streams().keySet().forEach(stream -> result.streams().put(stream, new ArrayList<>()));
  }

  /** Adds saved events, with the fields that producers send. */
  public Oracle addEvents(String sourceName, List<Tuple> events) {
    Source source = analysis.pipeline().getSource(sourceName);
    for (Tuple event : events) {
      try {
        Tuple row = event;
        for (NamedExpression field : source.derived()) {
          row = row.concatenate(Interpreter.of(row).evaluateFields(List.of(field)));
        }
        result.getRows(sourceName).add(row);
      } catch (ArithmeticException | IllegalArgumentException exception) {
        result.failures().add(new OracleResult.Failure(sourceName, event, exception.toString()));
      }
    }
    return this;
  }

  /** Adds rows of a stream that was computed elsewhere; its component is then not evaluated. */
  public Oracle addStreamRows(String stream, List<Tuple> rows) {
    givenStreams.add(stream);
    result.getRows(stream).addAll(rows);
    return this;
  }

  /**
   * Takes the recorded orders from the sinks {@code <component>.$order}, each with its rows in the
   * order of each log, and ignores other sinks. A component placed {@code order} needs one.
   */
  public Oracle addRecordedOrders(Map<String, List<Tuple>> sinks) {
    for (Component component : analysis.pipeline().components()) {
      List<Tuple> rows = sinks.get(component.getName() + InputRecord.ORDER_SINK_SUFFIX);
      if (rows != null) {
        recordedOrders.put(
            component.getName(),
            rows.stream()
                .map(row -> InputRecord.decodeOrderRow(component.signature(), row))
                .toList());
      }
    }
    return this;
  }

  /** Evaluates every component. */
  public OracleResult evaluatePipeline() {
    List<ComponentRun> runs =
        analysis.components().values().stream()
            .filter(placement -> !isGiven(placement.component()))
            .map(placement -> new ComponentRun(placement, classLoader, result))
            .toList();
    List<ComponentRun> orderedRuns = selectRuns(runs, Coordination.ORDER).toList();
    orderedRuns.forEach(run -> run.replayOrder(getRecordedOrder(run)));
    processArrivals(runs);
    SealedTimes times = new SealedTimes(analysis);
    for (ComponentRun run :
        selectRuns(runs, Coordination.SEAL)
            .sorted(Comparator.comparingInt(this::findLastAwaitedStream))
            .toList()) {
      run.releaseSealedInputs(times);
      processArrivals(runs);
    }
    orderedRuns.forEach(run -> run.checkOrder(getRecordedOrder(run)));
    return result;
  }

  private boolean isGiven(Component component) {
    return component.getOutputs().stream()
        .map(Signature.Output::stream)
        .anyMatch(givenStreams::contains);
  }

  private List<InputRecord> getRecordedOrder(ComponentRun run) {
    return recordedOrders.getOrDefault(run.getPlacement().getName(), List.of());
  }

  /** Returns the topological index of the last stream that {@code run} waits for. */
  private int findLastAwaitedStream(ComponentRun run) {
    List<String> streams = List.copyOf(analysis.streams().keySet());
    return run.getAwaitedInputs().stream()
        .mapToInt(input -> streams.indexOf(input.stream()))
        .max()
        .orElse(0);
  }

  private static Stream<ComponentRun> selectRuns(
      List<ComponentRun> runs, Coordination coordination) {
    return runs.stream().filter(run -> run.getPlacement().coordination() == coordination);
  }

  /** Processes records until a fixed point, which ends cycles. */
  private static void processArrivals(List<ComponentRun> runs) {
    boolean hasProgressed = true;
    while (hasProgressed) {
      hasProgressed = false;
      for (ComponentRun run : runs) {
        hasProgressed |= run.processArrivals();
      }
    }
  }
}
