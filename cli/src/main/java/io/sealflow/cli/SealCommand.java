package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.format.SealKeys;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Closes windows of a source that has no producer left. */
@Command(
    name = "seal",
    description = "Closes windows of a source that has no producer left. It cannot be undone.")
final class SealCommand implements Callable<Integer> {
  private static final class Extent {
    @Option(
        names = "--before",
        paramLabel = "TIME",
        description =
            "Close earlier times: ISO 8601 with an offset, or a number in the unit of the time field.")
    private @Nullable String before;

    @Option(names = "--end", description = "Close all times, for ever.")
    private boolean isEnd;
  }

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Parameters(paramLabel = "SOURCE", description = "The source.")
  private String sourceName = "";

  @ArgGroup(multiplicity = "1")
  private Extent extent = new Extent();

  @Option(
      names = "--key",
      paramLabel = "VALUE[,VALUE...]",
      description = "Close only this key, with one value for each key field. Repeatable.")
  private List<String> keys = new ArrayList<>();

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      AdminClient admin = client.getAdminClient();
      Source source =
          admin.getStatus().join().requireDeployment().topology().sources().stream()
              .filter(candidate -> candidate.name().equals(sourceName))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "the pipeline has no source '" + sourceName + "'"));
      long time =
          extent.isEnd
              ? SealMap.CLOSED
              : SealKeys.parseTime(source, Objects.requireNonNull(extent.before));
      List<SealKey> parsedKeys = keys.stream().map(key -> parseKey(source, key)).toList();
      SealMap region =
          keys.isEmpty()
              ? SealMap.ofAllKeys(time)
              : SealMap.ofRanges(
                  parsedKeys.stream().map(KeyRange::of).toList(),
                  SealKeys.getKeyFields(source).size(),
                  time);
      admin.sealSource(sourceName, region).join();
      long closedBefore =
          admin
              .explainSeal(sourceName, keys.isEmpty() ? null : parsedKeys.getFirst(), time)
              .join()
              .closedBefore();
      Objects.requireNonNull(spec)
          .commandLine()
          .getOut()
          .printf(
              "Source %s is closed before %s for %s.%n",
              sourceName,
              ProducerTable.formatSealedTime(closedBefore),
              keys.isEmpty() ? "all keys" : "the given keys");
    }
    return ExitStatus.SUCCESS;
  }

  private static SealKey parseKey(Source source, String text) {
    return SealKeys.parseKey(
        source, List.of(text.split(",", Math.max(1, SealKeys.getKeyFields(source).size()))));
  }
}
