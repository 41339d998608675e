package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists and changes the producer set of a source. */
@Command(name = "producers", description = "Lists, adds and removes the producers of a source.")
final class ProducersCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(name = "list", description = "Lists the producers and how far each has sealed all keys.")
  void listProducers(
      @Mixin ClusterOptions options,
      @Parameters(paramLabel = "SOURCE", arity = "0..1", description = "Default: all sources.")
          @Nullable String source) {
    try (SealflowClient client = options.connect()) {
      AdminClient admin = client.getAdminClient();
      List<String> names =
          source != null
              ? List.of(source)
              : admin.getStatus().join().requireDeployment().topology().sources().stream()
                  .map(Source::name)
                  .toList();
      for (String name : names) {
        SealExplanation explanation = admin.explainSeal(name, null, SealMap.CLOSED).join();
        getOutput()
            .printf(
                "Source %s: %s in version %d, closed before %s.%n",
                name,
                Counts.formatCount(
                    explanation.getProducers(ProducerRecord.State.MEMBER).size(), "member"),
                explanation.membershipVersion(),
                ProducerTable.formatSealedTime(explanation.closedBefore()));
        ProducerTable.printProducers(getOutput(), explanation.producers());
      }
    }
  }

  /** The arguments of {@code add} and {@code remove}. */
  static final class MembershipOptions {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "SOURCE", index = "0", description = "The source.")
    private String source = "";

    @Parameters(
        paramLabel = "PRODUCER",
        index = "1..*",
        arity = "1..*",
        description = "The producers' names.")
    private List<String> producers = new ArrayList<>();
  }

  @Command(name = "add", description = "Adds members. Nothing more closes until they seal it.")
  void addProducers(@Mixin MembershipOptions options) {
    setMembership(options, true);
  }

  @Command(
      name = "remove",
      description = "Fences and removes members. Their saved events stay in their windows.")
  void removeProducers(@Mixin MembershipOptions options) {
    setMembership(options, false);
  }

  private void setMembership(MembershipOptions options, boolean isMember) {
    try (SealflowClient client = options.cluster.connect()) {
      AdminClient admin = client.getAdminClient();
      for (String producer : options.producers) {
        (isMember
                ? admin.addProducer(options.source, producer)
                : admin.removeProducer(options.source, producer))
            .join();
        getOutput().printf("%s producer %s.%n", isMember ? "Added" : "Removed", producer);
      }
    }
  }

  private PrintWriter getOutput() {
    return Objects.requireNonNull(spec).commandLine().getOut();
  }
}
