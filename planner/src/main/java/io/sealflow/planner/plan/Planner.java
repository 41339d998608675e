package io.sealflow.planner.plan;

import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.api.Schema;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Producers;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.plan.EntryRowLimit;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Plan;
import io.sealflow.plan.RecordedOrder;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.Speculations;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StagePlan.EmittedStream;
import io.sealflow.plan.Task;
import io.sealflow.plan.WindowStart;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.SinkOrder;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the stages, feeds, outputs and sinks of an analyzed pipeline. */
public final class Planner {
  private static final String ORDER_NAME = "$ordered";

  private final Analysis analysis;
  private final Pipeline pipeline;
  private final AnalyzedGraph graph;
  private final OperatorCatalog catalog;
  private final PlannerOptions options;
  private final List<Task> tasks = new ArrayList<>();
  private final StepDemand demand;
  private final ShardCounts shardCounts;
  private final Set<String> readOrigins = new HashSet<>();
  private final Map<String, LogGroup> logGroups = new HashMap<>();
  private final Map<String, Sink> sinks = new LinkedHashMap<>();
  private final List<Output> outputs = new ArrayList<>();
  private final List<Stage> stages = new ArrayList<>();
  private final List<StagePlan> stagePlans = new ArrayList<>();
  private final List<PendingFeed> feeds = new ArrayList<>();

  /**
   * A feed. Without {@code origin}, it reads the stream of {@code plan}, perhaps of a later stage.
   */
  private record PendingFeed(
      Plan.FeedPlan plan, @Nullable LogGroup origin, int stage, boolean awaited) {
    PendingFeed(Plan.FeedPlan plan, int stage, boolean awaited) {
      this(plan, null, stage, awaited);
    }
  }

  private Planner(
      Analysis analysis,
      OperatorCatalog catalog,
      PlannerOptions options,
      List<WindowStart> windowStarts) {
    this.analysis = analysis;
    this.catalog = catalog;
    this.options = options;
    pipeline = analysis.pipeline();
    graph = new AnalyzedGraph(analysis, windowStarts, catalog.getHistory().recordVersions());
    for (ComponentAnalysis component : analysis.components().values()) {
      if (graph.getStreams().findInline(component.getName()) == null) {
        tasks.addAll(new TaskPlanner(graph, catalog, options, component).planTasks());
        component
            .component()
            .getInputs()
            .forEach(input -> readOrigins.addAll(graph.getStreams().getOrigins(input.stream())));
      }
    }
    getOrderedTables()
        .forEach(table -> readOrigins.addAll(graph.getStreams().getOrigins(table.sink())));
    demand =
        new StepDemand(
            graph,
            tasks,
            analysis.tables().stream()
                .map(TableAnalysis::sink)
                .filter(this::hasSealedTable)
                .toList());
    shardCounts = new ShardCounts(analysis, graph, options);
  }

  /** Plans an analysis that has no errors. Equal arguments give equal plans. */
  public static Plan createPlan(
      Analysis analysis, OperatorCatalog catalog, PlannerOptions options) {
    return createPlan(analysis, catalog, options, List.of());
  }

  /** Plans a replacement, in which some components ignore the windows before their start. */
  public static Plan createPlan(
      Analysis analysis,
      OperatorCatalog catalog,
      PlannerOptions options,
      List<WindowStart> windowStarts) {
    return new Planner(analysis, catalog, options, windowStarts).build();
  }

  private Plan build() {
    for (io.sealflow.model.Sink sink : pipeline.sinks()) {
      long retention = sink.retention() == null ? Sink.UNTIL_CONSUMED : sink.retention().toMillis();
      addSink(sink.stream(), graph.getStreams().getSchema(sink.stream()), retention);
    }
    addSink(Sink.ERRORS, ErrorSink.SCHEMA, Sink.UNTIL_CONSUMED);
    List<io.sealflow.model.Source> sources = pipeline.sources();
    for (int source = 0; source < sources.size(); source++) {
      logGroups.put(sources.get(source).name(), new LogGroup(LogGroup.Kind.SOURCE, source));
    }
    new StageGrouper(graph, catalog, options, demand)
        .groupTasks(tasks, shardCounts)
        .forEach(this::addStage);
    sources.forEach(source -> addSourceStage(source.name()));
    getOrderedTables().forEach(table -> addOrderStage(table.sink()));
    analysis.tables().forEach(table -> addTableStage(table.sink()));
    shardCounts.checkAllNamesUsed();
    List<Feed> topologyFeeds =
        feeds.stream()
            .map(
                feed ->
                    new Feed(
                        feed.origin() == null ? getLogGroup(feed.plan().origin()) : feed.origin(),
                        feed.stage(),
                        feed.awaited()))
            .toList();
    PromptStages prompt =
        new PromptStages(
            pipeline.rules().isAtLeast(RuleVersion.V4) ? sources : List.of(),
            stages,
            stagePlans,
            topologyFeeds,
            outputs);
    Topology topology =
        new Topology(
            pipeline.name(),
            sources.stream().map(source -> createSource(source, prompt)).toList(),
            prompt.getStages(),
            topologyFeeds,
            outputs,
            List.copyOf(sinks.values()));
    return new Plan(
        graph.getStreams(),
        catalog,
        topology,
        stagePlans,
        feeds.stream().map(PendingFeed::plan).toList(),
        List.of());
  }

  private Source createSource(io.sealflow.model.Source source, PromptStages prompt) {
    Schema schema = source.getIngestSchema();
    SealSpec seal = source.seal() == null ? null : createSealSpec(source, source.seal(), prompt);
    Producers producers = source.producers();
    return new Source(
        source.name(),
        schema,
        seal,
        producers.names(),
        toMillis(producers.sessionTimeout()),
        source.timestampFormats(),
        source.maxSealLead() == null ? 0 : source.maxSealLead().toMillis(),
        List.of(),
        null,
        producers.groups().stream().map(Planner::createGroup).toList(),
        toMillis(producers.sealPeriod()),
        pipeline.zones(),
        source.fieldPaths(),
        source.retention() == null ? 0 : source.retention().toMillis(),
        source.assignedField(),
        EntryRowLimit.computeRowLimit(graph.getStreams(), source.name()));
  }

  private static ProducerGroup createGroup(Producers.Group group) {
    return new ProducerGroup(
        group.name(),
        group.members(),
        toMillis(group.sessionTimeout()),
        toMillis(group.sealPeriod()));
  }

  /** Converts a timeout or period of producers; 0 stands for one that is not declared. */
  private static long toMillis(@Nullable Duration duration) {
    if (duration == null) {
      return 0;
    }
    return duration.equals(Producers.NEVER) ? Source.NO_TIMEOUT : duration.toMillis();
  }

  /** Producers and ingest nodes evaluate no expression, so a mark refers only to sent fields. */
  private SealSpec createSealSpec(
      io.sealflow.model.Source source, io.sealflow.model.Source.Seal seal, PromptStages prompt) {
    Schema schema = source.sentSchema();
    List<Integer> indexes = seal.keyFields().stream().map(schema::indexOf).toList();
    List<Integer> keyFields = indexes.contains(-1) ? List.of() : indexes;
    io.sealflow.model.Source.SealTime time = seal.time();
    if (time == null) {
      return new SealSpec(keyFields, SealSpec.UNTIMED, 1, 1);
    }
    int timeField = schema.indexOf(time.timestampField());
    if (timeField < 0) {
      throw new IllegalArgumentException(
          ("the source '%s' is sealed on the computed timestamp '%s'; seal on a timestamp that"
                  + " producers send, or on a window of one")
              .formatted(source.name(), time.timestampField()));
    }
    return new SealSpec(
        keyFields,
        timeField,
        time.getGranularityMillis(),
        ReleasePeriods.findPeriodMillis(tasks, source.name()),
        pipeline.rules().isAtLeast(RuleVersion.V3)
                && time.getGranularityMillis() != time.mapping().getGranularityMillis()
            ? time.mapping()
            : null,
        prompt.findMajorPeriodMillis(source.name()));
  }

  private void addStage(StageGrouper.Group group) {
    int firstOutput = outputs.size();
    int firstFeed = feeds.size();
    String name = group.tasks().getFirst().getName();
    Map<String, EmittedStream> streams = new LinkedHashMap<>();
    Map<String, Integer> orderOutputs = new LinkedHashMap<>();
    Map<String, Integer> errorOutputs = new LinkedHashMap<>();
    for (Task task : group.tasks()) {
      if (task.isPrimary() && catalog.canFail(task.component())) {
        errorOutputs.put(task.getName(), addSinkOutput(Sink.ERRORS, task.getName()));
      }
      for (Signature.Output output : task.outputs()) {
        streams.put(output.stream(), addOutputs(output.stream()));
      }
      if (options.recordsOrder() && graph.getAnalysis(task).coordination() == Coordination.ORDER) {
        String sink = task.getName() + RecordedOrder.SINK_SUFFIX;
        addSink(sink, RecordedOrder.getSchema(task.component()), Sink.UNTIL_CONSUMED);
        orderOutputs.put(task.getName(), addSinkOutput(sink, task.getName()));
      }
    }
    List<Shuffle> shuffles =
        new ShufflePlanner(graph, catalog, group, options.combines()).planShuffles();
    List<Integer> stepSources = addFeeds(group.tasks(), shuffles);
    Speculations speculations =
        new SpeculationPlanner(catalog, group.tasks()).planSpeculations(shuffles);
    stagePlans.add(
        new StagePlan(group.tasks(), shuffles, speculations, streams, orderOutputs, errorOutputs));
    Task first = group.tasks().getFirst();
    stages.add(
        new Stage(
            first.isPrimary() ? name : first.outputs().getFirst().stream(),
            group.mode(),
            group.shardCount(),
            group.tasks().stream().map(Task::getName).toList(),
            IntStream.range(firstFeed, feeds.size()).boxed().toList(),
            IntStream.range(firstOutput, outputs.size()).boxed().toList(),
            stepSources));
  }

  /** Adds a feed for each origin of each shuffle; returns the sources whose steps are awaited. */
  private List<Integer> addFeeds(List<Task> stageTasks, List<Shuffle> shuffles) {
    Set<Integer> stepSources = new TreeSet<>();
    for (int index = 0; index < shuffles.size(); index++) {
      List<Shuffle.Port> ports = shuffles.get(index).getPorts();
      Shuffle.Port first = ports.getFirst();
      String stream = stageTasks.get(first.task()).inputs().get(first.input()).stream();
      boolean awaited =
          ports.stream()
              .anyMatch(port -> demand.isAwaited(stageTasks.get(port.task()), port.input()));
      for (String origin : graph.getStreams().getOrigins(stream)) {
        feeds.add(new PendingFeed(new Plan.FeedPlan(origin, index), stages.size(), awaited));
      }
      for (SealTerm term : awaited ? graph.getTerms(stream) : List.<SealTerm>of()) {
        stepSources.add(getLogGroup(term.source()).index());
      }
    }
    return List.copyOf(stepSources);
  }

  /** Adds the log of {@code origin}, if it is read, and those of the sinks computed from it. */
  private EmittedStream addOutputs(String origin) {
    int output = StagePlan.NO_OUTPUT;
    List<String> storedFields = List.of();
    boolean isVersioned =
        graph.getStreams().getRecordVersions().isStreamVersioned(origin)
            && readOrigins.contains(origin);
    if (readOrigins.contains(origin) || isSink(origin)) {
      Schema schema = chooseStoredSchema(origin);
      schema = isVersioned ? RecordVersions.appendField(schema) : schema;
      storedFields = schema.getNames();
      output = outputs.size();
      outputs.add(new Output(origin, stages.size(), schema, demand.isMarked(origin)));
      logGroups.put(origin, new LogGroup(LogGroup.Kind.OUTPUT, output));
    }
    Map<String, Integer> sinkOutputs = new LinkedHashMap<>();
    for (String stream : graph.getStreams().getDerivedStreams(origin)) {
      if (stream.equals(origin) && isDirectSink(stream) && !isVersioned) {
        getSink(stream).outputs().add(output);
      } else if (isDirectSink(stream)) {
        sinkOutputs.put(stream, addSinkOutput(stream, origin));
      }
    }
    int errorOutput =
        needsErrorOutput(origin, output != StagePlan.NO_OUTPUT)
            ? addSinkOutput(Sink.ERRORS, origin + ".*")
            : StagePlan.NO_OUTPUT;
    return new EmittedStream(output, storedFields, sinkOutputs, errorOutput);
  }

  /** Leaves out the fields that no feed needs, unless a failure could depend on them. */
  private Schema chooseStoredSchema(String origin) {
    Schema schema = graph.getStreams().getSchema(origin);
    if (pipeline.rules() == RuleVersion.V1
        || schema.size() == 0
        || isSink(origin)
        || getOrderedTables()
            .anyMatch(table -> graph.getStreams().getOrigins(table.sink()).contains(origin))
        || needsErrorOutput(origin, true)) {
      return schema;
    }
    List<String> names = FieldDemand.findShippedFields(graph, tasks, origin);
    return names.isEmpty()
        ? Schema.of(schema.getField(0))
        : new Schema(
            schema.fields().stream().filter(field -> names.contains(field.name())).toList());
  }

  /** Adds a stage for the sinks and errors that inline components compute from a source. */
  private void addSourceStage(String source) {
    int firstOutput = outputs.size();
    int firstFeed = feeds.size();
    List<Shuffle> shuffles = new ArrayList<>();
    for (String stream : graph.getStreams().getDerivedStreams(source)) {
      if (isDirectSink(stream)) {
        shuffles.add(new Shuffle.SinkRecords(stream, addSinkOutput(stream, source)));
      }
    }
    boolean isAwaited = outputs.stream().skip(firstOutput).anyMatch(Output::marksSteps);
    int shardCount = shuffles.isEmpty() ? 1 : shardCounts.chooseSourceCount(source);
    if (needsErrorOutput(source, false)) {
      shuffles.add(new Shuffle.Errors(addSinkOutput(Sink.ERRORS, source)));
    }
    if (shuffles.isEmpty()) {
      return;
    }
    for (int index = 0; index < shuffles.size(); index++) {
      feeds.add(new PendingFeed(new Plan.FeedPlan(source, index), stages.size(), isAwaited));
    }
    addStageWithoutTasks(
        shuffles,
        new Stage(
            source,
            Stage.Mode.ARRIVAL,
            shardCount,
            List.of(),
            IntStream.range(firstFeed, feeds.size()).boxed().toList(),
            IntStream.range(firstOutput, outputs.size()).boxed().toList(),
            isAwaited ? List.of(getLogGroup(source).index()) : List.of()));
  }

  /** Adds the stage that writes the records of {@code sink} in the order of a sequencer. */
  private void addOrderStage(String sink) {
    int firstFeed = feeds.size();
    for (String origin : graph.getStreams().getOrigins(sink)) {
      feeds.add(new PendingFeed(new Plan.FeedPlan(origin, 0), stages.size(), false));
    }
    int firstOutput = outputs.size();
    List<Shuffle> shuffles =
        new ArrayList<>(List.of(new Shuffle.SinkRecords(sink, addSinkOutput(sink, ORDER_NAME))));
    if (StringGrowth.canExceedRowLimit(graph.getStreams(), sink)) {
      shuffles.add(new Shuffle.Errors(addSinkOutput(Sink.ERRORS, sink + "." + ORDER_NAME)));
    }
    addStageWithoutTasks(
        shuffles,
        new Stage(
            sink + "." + ORDER_NAME,
            Stage.Mode.ORDER,
            shardCounts.chooseTableCount(sink),
            List.of(),
            IntStream.range(firstFeed, feeds.size()).boxed().toList(),
            IntStream.range(firstOutput, outputs.size()).boxed().toList(),
            List.of()));
  }

  private void addTableStage(String sink) {
    int firstFeed = feeds.size();
    for (int output : getSink(sink).outputs()) {
      feeds.add(
          new PendingFeed(
              new Plan.FeedPlan(outputs.get(output).name(), Plan.FeedPlan.NO_SHUFFLE),
              new LogGroup(LogGroup.Kind.OUTPUT, output),
              stages.size(),
              hasSealedTable(sink)));
    }
    String name = SinkKey.getTableName(sink);
    List<Integer> stepSources =
        requireNonNull(getSink(sink).key()).seals().stream()
            .map(seal -> getLogGroup(seal.source()).index())
            .distinct()
            .sorted()
            .toList();
    addStageWithoutTasks(
        List.of(),
        new Stage(
            name,
            Stage.Mode.TABLE,
            shardCounts.chooseTableCount(sink),
            List.of(name),
            IntStream.range(firstFeed, feeds.size()).boxed().toList(),
            List.of(),
            stepSources));
  }

  private void addStageWithoutTasks(List<Shuffle> shuffles, Stage stage) {
    stagePlans.add(
        new StagePlan(List.of(), shuffles, Speculations.NONE, Map.of(), Map.of(), Map.of()));
    stages.add(stage);
  }

  private Stream<TableAnalysis> getOrderedTables() {
    return analysis.tables().stream()
        .filter(table -> table.getCoordination() == Coordination.ORDER);
  }

  /** Returns whether the table of {@code sink} needs the step markers of the sink's logs. */
  private boolean hasSealedTable(String sink) {
    TableAnalysis table = analysis.findTable(sink);
    return table != null && table.timeField() != null;
  }

  /** Returns whether {@code stream} is a sink that the stages of its origins write. */
  private boolean isDirectSink(String stream) {
    return isSink(stream) && getOrderedTables().noneMatch(table -> table.sink().equals(stream));
  }

  /** Returns whether an inline component can fail, or a row can be too large for its output log. */
  private boolean needsErrorOutput(String origin, boolean isOriginWritten) {
    return graph.getStreams().getDerivedStreams(origin).stream()
        .anyMatch(
            stream ->
                OperatorCatalog.canInlineFail(graph.getStreams(), stream)
                    || ((isSink(stream) || (isOriginWritten && stream.equals(origin)))
                        && StringGrowth.canExceedRowLimit(graph.getStreams(), stream)));
  }

  private void addSink(String name, Schema schema, long retentionMillis) {
    TableAnalysis table = analysis.findTable(name);
    SinkKey key = table == null ? null : SinkKeys.createKey(table, graph.getTerms(name));
    SinkOrder order =
        pipeline.rules().isAtLeast(RuleVersion.V5) && isSink(name)
            ? SinkKeys.createOrder(analysis, name)
            : null;
    sinks.put(name, new Sink(name, schema, new ArrayList<>(), retentionMillis, key, order));
  }

  /** Adds an output of the current stage to {@code sink}, for rows that stem from {@code from}. */
  private int addSinkOutput(String sink, String from) {
    getSink(sink).outputs().add(outputs.size());
    outputs.add(
        new Output(sink + "@" + from, stages.size(), getSink(sink).schema(), hasSealedTable(sink)));
    return outputs.size() - 1;
  }

  private boolean isSink(String stream) {
    return pipeline.sinks().stream().anyMatch(sink -> sink.stream().equals(stream));
  }

  private Sink getSink(String name) {
    return Objects.requireNonNull(sinks.get(name));
  }

  private LogGroup getLogGroup(String origin) {
    return Objects.requireNonNull(logGroups.get(origin));
  }
}
