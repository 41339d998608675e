package io.sealflow.testkit.workload;

import static java.util.Objects.requireNonNull;

import io.sealflow.model.Pipeline;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** A pipeline and the deterministic load on its sources. */
public final class Workload {
  public static final String CARD_EVENTS = "card_events";

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long PIVARA_SEAL_LAG_MILLIS = 250;
  private static final long REALTIME_SEAL_LAG_MILLIS = 50;
  private static final long EXAMPLE_HOLD_CENTS = 5_000_000;

  /** The hold threshold is the expected hourly total of the merchant at this quantile of ranks. */
  private static final double HELD_RANK_SHARE = 0.02;

  /** The share of the mean amount that an event adds to a total, after declines and refunds. */
  private static final double NET_AMOUNT_SHARE = 0.92 * (1 - 2 * 0.02 * 0.95);

  private final WorkloadSettings settings;
  private final CardEventGenerator cardEvents;
  private final long holdThresholdCents;
  private final PipelineFiles files;
  private final Pipeline pipeline;
  private final List<SourceLoad> sources = new ArrayList<>();

  public Workload(WorkloadSettings settings) {
    this(settings, UnaryOperator.identity());
  }

  private Workload(WorkloadSettings settings, UnaryOperator<PipelineFiles> edit) {
    this.settings = settings;
    cardEvents = new CardEventGenerator(settings);
    holdThresholdCents = computeHoldThreshold(settings, cardEvents.getMerchants());
    files = edit.apply(readFiles(settings, holdThresholdCents));
    pipeline = PipelineLoader.load(files);

    boolean isPivara = settings.kind().isPivara();
    MarkSchedule marks =
        new MarkSchedule(
            settings.createClock(),
            settings.sealIntervalMillis() * settings.timeScale(),
            switch (settings.kind()) {
              case PIVARA -> PIVARA_SEAL_LAG_MILLIS;
              case REALTIME -> REALTIME_SEAL_LAG_MILLIS;
              default -> cardEvents.getDisorderMillis();
            });
    sources.add(
        new SourceLoad(
            CARD_EVENTS,
            settings.producerCount(),
            cardEvents.getSchedule(),
            pipeline.getSource(CARD_EVENTS).seal() == null ? null : marks,
            cardEvents::generateEvents));
    if (isPivara) {
      sources.addAll(new PivaraSources(settings, pipeline, cardEvents).createLoads());
    }
  }

  /** Returns this workload with the key {@code field} on {@code sink}, which changes no record. */
  public Workload withSinkKey(String sink, String field) {
    if (pipeline.sinks().stream().noneMatch(declared -> declared.stream().equals(sink))) {
      throw new IllegalArgumentException(
          "the workload " + settings.kind() + " has no sink '" + sink + "'");
    }
    String pattern = "(?s)(\nsinks:.*\\W)(" + Pattern.quote(sink) + ")\\b";
    return new Workload(
        settings,
        original ->
            new PipelineFiles(
                original.fileName(),
                original.text().replaceFirst(pattern, "$1{stream: $2, key: [" + field + "]}"),
                original.tables()));
  }

  public WorkloadSettings getSettings() {
    return settings;
  }

  public CardEventGenerator getCardEvents() {
    return cardEvents;
  }

  /** Returns the threshold of {@code fraud_holds} in the workload {@code main}. */
  public long getHoldThresholdCents() {
    return holdThresholdCents;
  }

  public PipelineFiles getFiles() {
    return files;
  }

  public Pipeline getPipeline() {
    return pipeline;
  }

  /** Returns the load of each source, starting with {@link #CARD_EVENTS}. */
  public List<SourceLoad> getSources() {
    return Collections.unmodifiableList(sources);
  }

  public SourceLoad getSource(String name) {
    return sources.stream()
        .filter(source -> source.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the workload " + settings.kind() + " has no source '" + name + "'"));
  }

  /**
   * Lowers the example's threshold so that at least 1% of merchant-hours get a hold at any rate.
   */
  private static long computeHoldThreshold(WorkloadSettings settings, Merchants merchants) {
    double clockMillis =
        Math.min((double) HOUR_MILLIS / settings.timeScale(), (double) settings.durationMillis());
    double share = merchants.getShare((int) Math.ceil(settings.merchantCount() * HELD_RANK_SHARE));
    double totalCents =
        settings.rate() * clockMillis / 1_000 * share * Amounts.MEAN_CENTS * NET_AMOUNT_SHARE;
    return Math.clamp(Math.round(totalCents), (long) Amounts.MEAN_CENTS, EXAMPLE_HOLD_CENTS);
  }

  private static PipelineFiles readFiles(WorkloadSettings settings, long holdThresholdCents) {
    String directory = settings.kind().getExampleName();
    String text =
        new String(readResource(directory, "pipeline.yaml"), StandardCharsets.UTF_8)
            .replace("producers: 120\n", "producers: " + settings.producerCount() + "\n")
            .replace(
                "sum(amount_cents) >= " + EXAMPLE_HOLD_CENTS,
                "sum(amount_cents) >= " + holdThresholdCents);
    if (settings.kind() == WorkloadKind.REALTIME) {
      text = text.replace("seal: [merchant_id, second]", "seal: [merchant_id, event_time]");
    }
    Map<String, byte[]> tables = new TreeMap<>();
    Pattern.compile("table: (\\S+)")
        .matcher(text)
        .results()
        .forEach(match -> tables.put(match.group(1), readResource(directory, match.group(1))));
    return new PipelineFiles("pipeline.yaml", text, tables);
  }

  private static byte[] readResource(String directory, String fileName) {
    String name = "/io/sealflow/examples/" + directory + "/" + fileName;
    try (InputStream input = requireNonNull(Workload.class.getResourceAsStream(name), name)) {
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
