import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.SealTerm;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.PlannerOptions;
import io.sealflow.planner.plan.OperatorCatalog;
import io.sealflow.planner.plan.Plan;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.Shuffle;
import io.sealflow.planner.plan.StagePlan;
import io.sealflow.planner.plan.Task;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.SealSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/**
 * Records the plans of release c5113af for LegacyBundlesTest. Run it as a source file on the jars
 * of that release. Arguments: the output file, then pipeline files without tables. It skips those
 * that the release refuses.
 */
final class PlanRecorder {
  private static final long SAMPLE_MILLIS = 1_767_271_234_567L;
  private static final List<String> MODES = List.of("planned", "planned", "global_order", "none");

  record Recording(String text, Map<String, String> options, List<String> plan) {}

  public static void main(String[] arguments) throws IOException {
    List<Recording> recordings = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      String text = Files.readString(Path.of(arguments[index]));
      Map<String, String> options =
          Map.of(
              "shards", "3",
              "coordination", MODES.get(index % 3 == 0 ? index % MODES.size() : 0),
              "record_order", "" + (index % 5 == 0));
      try {
        Analysis analysis = Bundles.analyze(new Bundle(text, Map.of(), List.of(), options));
        OperatorCatalog catalog = new OperatorCatalog(PlanRecorder.class.getClassLoader(), options);
        Plan plan = Planner.createPlan(analysis, catalog, PlannerOptions.parse(options));
        recordings.add(new Recording(text, options, describePlan(plan)));
      } catch (RuntimeException refusal) {
        System.err.println(arguments[index] + ": " + refusal);
      }
    }
    new ObjectMapper()
        .writeValue(new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0]))), recordings);
  }

  private static List<String> describePlan(Plan plan) {
    List<String> lines = new ArrayList<>();
    plan.topology().sources().forEach(source -> lines.add(describeSeal(source.seal())));
    Stream.of(plan.topology().stages(), plan.topology().feeds(), plan.feeds())
        .forEach(elements -> elements.forEach(element -> lines.add(element.toString())));
    for (Output output : plan.topology().outputs()) {
      lines.add(output.name() + " " + output.marksSteps() + " " + output.schema().fields());
    }
    plan.topology().sinks().forEach(sink -> lines.add(sink.name() + " " + sink.outputs()));
    for (StagePlan stage : plan.stages()) {
      stage.shuffles().forEach(shuffle -> lines.add(describeShuffle(shuffle)));
      for (Task task : stage.tasks()) {
        lines.add(task.getName() + " " + task.analysis().gate() + task.analysis().orderBy());
        Stream.of(task.finishTerms(), task.holdTerms(), task.freeTerms())
            .forEach(terms -> lines.add(describeTerms(terms)));
        for (Task.Input input : task.inputs()) {
          lines.add(input.stream() + " " + input.handling() + " " + input.fields());
          lines.add(describeTerms(input.waitTerms()));
        }
      }
    }
    return lines;
  }

  private static String describeSeal(SealSpec seal) {
    return seal == null
        ? "unsealed"
        : List.of(seal.keyFields(), seal.timeField(), seal.granularityMillis(), seal.releasePeriodMillis()).toString();
  }

  private static String describeShuffle(Shuffle shuffle) {
    return switch (shuffle) {
      case Shuffle.Records records ->
          List.of(records.stream(), records.fields(), records.subsets(), records.shardFields(), records.ports()).toString();
      case Shuffle.Partials partials -> "combined " + describeShuffle(partials.records());
      default -> shuffle.toString();
    };
  }

  private static String describeTerms(List<SealTerm> terms) {
    List<Object> parts = new ArrayList<>();
    for (SealTerm term : terms) {
      parts.add(term.source() + term.keyCopies());
      term.timeFields()
          .forEach(field -> parts.add(field.name() + "<" + field.closing().apply(SAMPLE_MILLIS)));
    }
    return parts.toString();
  }
}
