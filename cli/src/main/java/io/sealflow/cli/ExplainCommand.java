package io.sealflow.cli;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.api.Schema;
import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.migration.LegacyBundles;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Says why a partition is still open, or which producers agreed to close it. */
@Command(
    name = "explain",
    description =
        "Shows the producers that a partition waits for, or the agreed set of a closed one.")
final class ExplainCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "COMPONENT", description = "A component or a source.")
  private String name = "";

  @Option(
      names = "--partition",
      paramLabel = "FIELD=VALUE",
      split = ",",
      arity = "1..*",
      description = {
        "For example: merchant_id=17,hour=2026-01-01T10:00:00Z.",
        "Default: all keys, and the earliest open time."
      })
  private Map<String, String> partition = new LinkedHashMap<>();

  @Override
  public Integer call() {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    try (SealflowClient client = options.connect()) {
      AdminClient admin = client.getAdminClient();
      ClusterStatus status = admin.getStatus().join();
      Deployment deployment = status.requireDeployment();
      Analysis analysis =
          Bundles.analyze(LegacyBundles.addMissingPlan(admin.downloadBundle(deployment).join()));
      List<SealTerm> terms = findAwaitedTerms(analysis);
      if (terms.isEmpty()) {
        output.printf("%s waits for no seal.%n", name);
      } else {
        Map<String, Object> values = parsePartition(analysis, terms);
        ComponentAnalysis component = analysis.components().get(name);
        SlidingWindow sliding = component == null ? null : component.component().sliding();
        terms.forEach(
            term ->
                explainTerm(
                    output,
                    admin,
                    term,
                    new PartitionCondition(term, findInputTerms(analysis), values),
                    sliding));
      }
      for (ClusterStatus.Alarm alarm : status.alarms()) {
        if (deployment.topology().stages().get(alarm.stage()).components().contains(name)) {
          output.printf(
              "Shard %d has stopped on node %d: %s%n",
              alarm.shard(), alarm.nodeId(), alarm.message());
        }
      }
    }
    return ExitStatus.SUCCESS;
  }

  private List<SealTerm> findAwaitedTerms(Analysis analysis) {
    ComponentAnalysis component = analysis.components().get(name);
    if (component != null) {
      return component.getAwaitedTerms();
    }
    StreamAnalysis stream = analysis.streams().get(name);
    if (stream == null || stream.component() != null) {
      throw new IllegalArgumentException(
          "the pipeline has no component or source '%s'; its components are %s"
              .formatted(name, analysis.components().keySet()));
    }
    return stream.terms();
  }

  private List<SealTerm> findInputTerms(Analysis analysis) {
    ComponentAnalysis component = analysis.components().get(name);
    return component == null
        ? List.of()
        : component.component().getInputs().stream()
            .flatMap(input -> analysis.getStream(input.stream()).terms().stream())
            .toList();
  }

  private Map<String, Object> parsePartition(Analysis analysis, List<SealTerm> terms) {
    Set<String> fields =
        terms.stream()
            .flatMap(PartitionCondition::getFields)
            .collect(Collectors.toCollection(TreeSet::new));
    ComponentAnalysis component = analysis.components().get(name);
    if (component == null) {
      return PartitionCondition.parseValues(
          partition, fields, List.of(analysis.getStream(name).schema()));
    }
    fields.addAll(component.gate());
    List<Schema> schemas =
        component.component().signature().inputs().stream().map(Signature.Input::schema).toList();
    return PartitionCondition.parseValues(partition, fields, schemas);
  }

  private static void explainTerm(
      PrintWriter output,
      AdminClient admin,
      SealTerm term,
      PartitionCondition condition,
      @Nullable SlidingWindow sliding) {
    SealKey key = condition.getKey();
    long required =
        sliding == null ? condition.getRequiredTime() : condition.getRequiredTime(sliding);
    if (condition.lacksTime()) {
      required =
          term.getNextRequiredTime(
              admin.explainSeal(term.source(), key, required).join().closedBefore());
    }
    SealExplanation explanation = admin.explainSeal(term.source(), key, required).join();
    output.printf(
        "Source %s, %s: %s. Closed before %s; the partition needs %s.%n",
        term.source(),
        key == null ? "all keys" : "the key " + String.join(", ", term.getKeyFields()),
        explanation.closed() ? "closed" : "open",
        ProducerTable.formatSealedTime(explanation.closedBefore()),
        required == SealMap.OPEN + 1 ? "a first mark" : ProducerTable.formatSealedTime(required));
    if (explanation.closed()) {
      printAgreement(output, explanation);
    } else {
      printAwaitedProducers(output, explanation, required);
    }
  }

  private static void printAgreement(PrintWriter output, SealExplanation explanation) {
    SealExplanation.Agreement agreement = explanation.agreement();
    if (agreement == null) {
      output.println("It closed before the retained history of the producer set.");
    } else if (agreement.producers().isEmpty()) {
      output.printf(
          "%s sealed it while the source had no producer.%n",
          explanation.isSelfSealing() ? "The clock" : "An operator");
    } else {
      output.printf(
          "Agreed producer set (version %d, %d producers): %s%n",
          agreement.membershipVersion(),
          agreement.producers().size(),
          String.join(", ", agreement.producers()));
    }
  }

  private static void printAwaitedProducers(
      PrintWriter output, SealExplanation explanation, long required) {
    List<ProducerStatus> members = explanation.getProducers(ProducerRecord.State.MEMBER);
    List<ProducerStatus> awaited =
        members.stream()
            .filter(member -> member.sealedBefore() < required)
            .sorted(Comparator.comparingLong(ProducerStatus::sealedBefore))
            .toList();
    List<ProducerStatus> expired = explanation.getProducers(ProducerRecord.State.EXPIRED);
    if (explanation.isSelfSealing()
        && (awaited.isEmpty() || required > System.currentTimeMillis())) {
      output.println("The source seals itself, and closes it when the clock has passed that time.");
    } else if (members.isEmpty()) {
      output.println("The source has no producer. Start one, or close it with 'sealflow seal'.");
    } else if (!awaited.isEmpty()) {
      output.printf("Waiting for %d of %d producers:%n", awaited.size(), members.size());
      ProducerTable.printProducers(output, awaited);
    } else if (explanation.awaitsJoiners()) {
      output.println(
          "All members have sealed it, but the source first waits for producers that joined after the restore point.");
    } else if (!expired.isEmpty()) {
      output.println(
          "All members have sealed it, but time closes only up to the wall clock until these expired"
              + " producers return or 'sealflow producers remove' removes them:");
      ProducerTable.printProducers(output, expired);
    } else {
      output.println("All members have sealed it; its seal step is being committed.");
    }
  }
}
