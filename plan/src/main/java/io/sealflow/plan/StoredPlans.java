package io.sealflow.plan;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.api.FieldType;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.CustomClassResolver;
import io.sealflow.model.load.PipelineDocument;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a {@link Bundle} holds its plan: JSON, with the names of the records'
 * components. The pipeline file holds the logic of the components, and the plan names them.
 */
public final class StoredPlans {
  /** A field that reads as null, 0 or false if it is absent can be added within a version. */
  public static final int FORMAT_VERSION = 1;

  /** Finds each decimal type with fewer than 18 digits, whose casts V4 does not check. */
  private static final Pattern NARROW_DECIMAL =
      Pattern.compile("(?i)(decimal|numeric)\\s*\\((?!\\s*18\\b)");

  /**
   * Finds each call of {@code replace}, whose length only V5 checks. YAML may escape its spaces.
   */
  private static final Pattern REPLACE_CALL = Pattern.compile("(?i)(?<!regexp_)replace[\\Wnt]*\\(");

  /** The option of a bundle that lists {@link TimestampDefaults#millisecondNames}. */
  public static final String MILLISECOND_NAMES = "millisecond_timestamps";

  private static final String FILE_NAME = "pipeline.yaml";
  private static final ObjectMapper MAPPER = PlanJson.createMapper();

  private record Document(
      int version,
      RuleVersion rules,
      StreamGraph.Definition graph,
      Topology topology,
      List<StagePlan> stages,
      List<Plan.FeedPlan> feeds,
      List<String> keptShardings,
      @Nullable StateHistory history) {}

  private StoredPlans() {}

  /** Returns {@code bundle} with {@code plan}. Equal plans give equal text. */
  public static Bundle attach(Bundle bundle, Plan plan) {
    StateHistory history = plan.catalog().getHistory();
    Document document =
        new Document(
            FORMAT_VERSION,
            plan.graph().getPipeline().rules(),
            plan.graph().getDefinition(),
            plan.topology(),
            plan.stages(),
            plan.feeds(),
            plan.keptShardings(),
            history.equals(StateHistory.NONE) ? null : history);
    try {
      return bundle.withPlan(MAPPER.writeValueAsString(document));
    } catch (JacksonException exception) {
      throw new IllegalStateException("the plan cannot be stored", exception);
    }
  }

  /**
   * Returns the plan of {@code bundle}. Runs no custom code.
   *
   * @throws IllegalArgumentException if the bundle has no plan, or one of a later release
   */
  public static Plan read(Bundle bundle) {
    JsonNode json = parsePlan(bundle);
    ClassLoader classLoader = ComponentJars.createClassLoader(bundle.jars());
    try {
      RuleVersion rules = MAPPER.treeToValue(json.get("rules"), RuleVersion.class);
      Pipeline pipeline =
          PipelineLoader.load(getFiles(bundle, rules), new AnnotationResolver(classLoader));
      Document document =
          MAPPER.reader().withAttribute(Pipeline.class, pipeline).treeToValue(json, Document.class);
      StateHistory history = Objects.requireNonNullElse(document.history(), StateHistory.NONE);
      return new Plan(
          new StreamGraph(pipeline, document.graph(), history.recordVersions()),
          new OperatorCatalog(classLoader, bundle.options()).withHistory(history),
          document.topology(),
          document.stages(),
          document.feeds(),
          document.keptShardings());
    } catch (JacksonException exception) {
      throw createReadError(exception.getOriginalMessage());
    }
  }

  /** Returns the rules by which the pipeline file of {@code bundle} was loaded and planned. */
  public static RuleVersion readRules(Bundle bundle) {
    return MAPPER.convertValue(parsePlan(bundle).get("rules"), RuleVersion.class);
  }

  /** Returns {@link StateHistory#orderedThresholds} without loading the pipeline. */
  public static List<String> readOrderedThresholds(Bundle bundle) {
    return parsePlan(bundle)
        .at("/history/orderedThresholds")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  /** Returns the files of {@code bundle}, to be loaded by {@code rules}. */
  public static PipelineFiles getFiles(Bundle bundle, RuleVersion rules) {
    return new PipelineFiles(
        FILE_NAME, bundle.pipelineText(), bundle.tables(), rules, readMillisecondNames(bundle));
  }

  /** Parses the YAML of {@code bundle}, without resolving it. */
  public static PipelineDocument parseDocument(Bundle bundle) {
    return PipelineDocument.parse(getFiles(bundle, RuleVersion.CURRENT), CustomClassResolver.NONE);
  }

  /** Returns the timestamps that keep milliseconds, by whichever rules {@code bundle} is loaded. */
  public static Set<String> readMillisecondNames(Bundle bundle) {
    RuleVersion rules = bundle.plan() == null ? RuleVersion.CURRENT : readRules(bundle);
    String names =
        rules.isAtLeast(RuleVersion.V4)
            ? bundle.options().get(MILLISECOND_NAMES)
            : TimestampDefaults.ALL_NAMES;
    Set<String> allNames = new TreeSet<>(names == null ? List.of() : List.of(names.split(",", -1)));
    if (rules == RuleVersion.V4) {
      allNames.addAll(readAssignedMillisecondNames(bundle));
    }
    if ((rules == RuleVersion.V4 && NARROW_DECIMAL.matcher(bundle.pipelineText()).find())
        || (!rules.isAtLeast(RuleVersion.V5)
            && REPLACE_CALL.matcher(bundle.pipelineText()).find())) {
      allNames.add(TimestampDefaults.formatUncheckedCastsName(TimestampDefaults.ALL_NAMES));
    }
    return allNames;
  }

  /** V5 accepts {@code precision: ms} for an assigned field only if it was deployed so. */
  public static List<String> readAssignedMillisecondNames(Bundle bundle) {
    return Arrays.stream(
            MAPPER.convertValue(parsePlan(bundle).at("/topology/sources"), Source[].class))
        .filter(source -> source.assignedField() != null)
        .filter(
            source ->
                source.schema().getField(source.getAssignedIndex()).type() == FieldType.TIMESTAMP)
        .map(
            source ->
                TimestampDefaults.formatFieldName(
                    source.name(), Objects.requireNonNull(source.assignedField())))
        .toList();
  }

  /**
   * Returns {@code bundle} without its plan, and with {@code names} in {@link #MILLISECOND_NAMES}.
   */
  public static Bundle withMillisecondNames(Bundle bundle, Set<String> names) {
    Map<String, String> options = new TreeMap<>(bundle.options());
    options.compute(
        MILLISECOND_NAMES,
        (_, _) -> names.isEmpty() ? null : String.join(",", new TreeSet<>(names)));
    return new Bundle(bundle.pipelineText(), bundle.tables(), bundle.jars(), options);
  }

  private static JsonNode parsePlan(Bundle bundle) {
    if (bundle.plan() == null) {
      throw new IllegalArgumentException("the bundle has no plan");
    }
    try {
      JsonNode json = MAPPER.readTree(bundle.plan());
      int version = json.path("version").asInt();
      if (version != FORMAT_VERSION) {
        throw createReadError("it has version " + version + " instead of " + FORMAT_VERSION);
      }
      return json;
    } catch (JacksonException exception) {
      throw createReadError(exception.getOriginalMessage());
    }
  }

  private static IllegalArgumentException createReadError(String cause) {
    return new IllegalArgumentException(
        "this release cannot read the deployed plan; run the release that deployed it, or a later"
            + " one. Cause: "
            + cause);
  }
}
