package io.sealflow.planner;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.LogOrder;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.model.Component;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.CustomClassResolver;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineDocument;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds and plans bundles. Custom classes are configured here, so that the nodes that store logs
 * can prune columns without running custom code.
 */
public final class Bundles {

  private Bundles() {}

  /** Reads a pipeline file, its lookup tables and {@code jars}; see {@link PlannerOptions}. */
  public static Bundle load(Path pipelineFile, List<Path> jars, Map<String, String> options)
      throws IOException {
    return load(pipelineFile, jars, options, null);
  }

  /**
   * Loads a file that continues the planned bundle {@code deployed}, with its {@link
   * #findExemptions} and {@link #findCastExemptions}. Without one, the file is a new pipeline and
   * has none.
   */
  public static Bundle load(
      Path pipelineFile, List<Path> jars, Map<String, String> options, @Nullable Bundle deployed)
      throws IOException {
    List<byte[]> jarContents = new ArrayList<>();
    for (Path jar : jars) {
      jarContents.add(Files.readAllBytes(jar));
    }
    PipelineFiles files = PipelineLoader.readFiles(pipelineFile);
    Set<String> exemptions = new TreeSet<>();
    if (deployed != null) {
      Set<String> owners = PipelineDocument.parse(files, CustomClassResolver.NONE).getOwnerNames();
      exemptions.addAll(findExemptions(deployed));
      exemptions.addAll(findCastExemptions(deployed, owners));
    }
    return create(
        new PipelineFiles(
            files.fileName(), files.text(), files.tables(), files.rules(), exemptions),
        jarContents,
        options);
  }

  /** Returns the bundle of a pipeline without lookup tables and jars. */
  public static Bundle create(String pipelineText, Map<String, String> options) {
    return create(new PipelineFiles("pipeline.yaml", pipelineText, Map.of()), List.of(), options);
  }

  /** Returns the analysis of a planned bundle's pipeline, by the rules that planned it. */
  public static Analysis analyze(Bundle bundle) {
    return analyzeForDeployment(
        StoredPlans.getFiles(bundle, StoredPlans.readRules(bundle)),
        ComponentJars.createClassLoader(bundle.jars()),
        StoredPlans.readOrderedThresholds(bundle));
  }

  /**
   * Plans the planned {@code bundle} anew, as if the thresholds {@code names} had {@code
   * force_order}.
   */
  public static Bundle orderThresholds(Bundle bundle, List<String> names) {
    Plan plan = StoredPlans.read(bundle);
    StateHistory history = plan.catalog().getHistory().addOrderedThresholds(names);
    Analysis analysis =
        analyzeForDeployment(
            StoredPlans.getFiles(bundle, plan.graph().getPipeline().rules()),
            ComponentJars.createClassLoader(bundle.jars()),
            history.orderedThresholds());
    return StoredPlans.attach(
        bundle,
        Planner.createPlan(
            analysis, plan.catalog().withHistory(history), PlannerOptions.parse(bundle.options())));
  }

  /** Returns a planned bundle, or throws as {@link #analyzeForDeployment} does. */
  public static Bundle create(PipelineFiles files, List<byte[]> jars, Map<String, String> options) {
    PlannerOptions.parse(options);
    ClassLoader classLoader = ComponentJars.createClassLoader(jars);
    Analysis analysis = analyzeForDeployment(files, classLoader);
    for (Component component : analysis.pipeline().components()) {
      if (component instanceof Component.Custom custom && files.rules().isAtLeast(RuleVersion.V4)) {
        ComponentJars.requirePortableCalls(Objects.requireNonNull(custom.className()), classLoader);
      }
    }
    requireCompatibleLibraries(analysis.pipeline(), classLoader);
    Map<String, String> allOptions = new TreeMap<>(options);
    if (!files.millisecondNames().isEmpty()) {
      allOptions.put(
          StoredPlans.MILLISECOND_NAMES, String.join(",", new TreeSet<>(files.millisecondNames())));
    }
    OperatorCatalog catalog = new OperatorCatalog(classLoader, Map.of());
    allOptions.putAll(catalog.describeCustomReads(analysis.pipeline().components()));
    allOptions.keySet().removeIf(name -> name.startsWith(OperatorCatalog.PLAIN_STATE_PREFIX));
    if (files.rules().isAtLeast(RuleVersion.V4)) {
      allOptions.putAll(catalog.describeCustomStates(analysis.pipeline().components()));
    }
    return addPlan(
        new Bundle(
            files.text(), files.addZones(analysis.pipeline().zones()).tables(), jars, allOptions),
        analysis,
        classLoader);
  }

  /** Applies {@link ComponentJars#requireCompatibleLibraries} to each custom component. */
  public static void requireCompatibleLibraries(Pipeline pipeline, ClassLoader classLoader) {
    for (Component component : pipeline.components()) {
      if (component instanceof Component.Custom custom
          && pipeline.rules().isAtLeast(RuleVersion.V5)) {
        ComponentJars.requireCompatibleLibraries(
            Objects.requireNonNull(custom.className()), classLoader);
      }
    }
  }

  /** Plans {@code bundle} anew, with its options and by {@code rules}. Runs no custom code. */
  public static Bundle planBundle(Bundle bundle, RuleVersion rules) {
    ClassLoader classLoader = ComponentJars.createClassLoader(bundle.jars());
    Bundle exempted = bundle;
    if (bundle.plan() != null && rules.isAtLeast(RuleVersion.V5)) {
      Set<String> names = new TreeSet<>(StoredPlans.readMillisecondNames(bundle));
      // Earlier rules imply this entry, so a bundle of the present ones has to store it.
      String unchecked = TimestampDefaults.formatUncheckedCastsName(TimestampDefaults.ALL_NAMES);
      if (names.addAll(findExemptions(bundle)) || names.contains(unchecked)) {
        exempted = StoredPlans.withMillisecondNames(bundle, names);
      }
    }
    return addPlan(
        exempted,
        analyzeForDeployment(StoredPlans.getFiles(exempted, rules), classLoader),
        classLoader);
  }

  /**
   * Returns the entries of {@link TimestampDefaults#millisecondNames} that let a successor of the
   * planned {@code bundle} continue what was deployed before the rules V5: durations over local
   * windows, tables that follow the order of a log, and assigned times in milliseconds.
   */
  public static Set<String> findExemptions(Bundle bundle) {
    Set<String> names = new TreeSet<>(StoredPlans.readAssignedMillisecondNames(bundle));
    Pipeline pipeline;
    try {
      pipeline = loadByCurrentRules(bundle, ComponentJars.createClassLoader(bundle.jars()));
    } catch (InvalidPipelineException invalid) {
      // The replacement that corrects this file must remain possible.
      return names;
    }
    names.addAll(pipeline.formatExemptions());
    if (!StoredPlans.readRules(bundle).isAtLeast(RuleVersion.V5)) {
      Analysis analysis = Analyzer.analyze(pipeline);
      analysis.diagnostics().stream()
          .filter(diagnostic -> diagnostic.code().equals("UNEVEN_WINDOW"))
          .map(diagnostic -> Objects.requireNonNull(diagnostic.component()))
          .forEach(name -> names.add(TimestampDefaults.formatTransitionExemption(name)));
      analysis.tables().stream()
          .filter(table -> losesLogOrder(analysis, table))
          .forEach(table -> names.add(TimestampDefaults.formatSequencerExemption(table.sink())));
    }
    return names;
  }

  /** Returns the entries by which those of {@code owners} that are deployed keep their casts. */
  public static List<String> findCastExemptions(Bundle deployed, Set<String> owners) {
    TimestampDefaults defaults =
        StoredPlans.getFiles(deployed, RuleVersion.CURRENT).getTimestampDefaults();
    return StoredPlans.parseDocument(deployed).getOwnerNames().stream()
        .filter(name -> owners.contains(name) && !defaults.hasCheckedCasts(name))
        .map(TimestampDefaults::formatUncheckedCastsName)
        .toList();
  }

  /** Returns whether a sequencer, or the fields of tied records, would replace a log's order. */
  private static boolean losesLogOrder(Analysis analysis, TableAnalysis table) {
    LogOrder order = LogOrder.find(analysis, table.sink());
    return order != null
        && order.holdsKey(table.key())
        && (table.lastRecord() == TableAnalysis.LastRecord.ORDER || table.logComponent() == null);
  }

  private static Pipeline loadByCurrentRules(Bundle bundle, ClassLoader classLoader) {
    return PipelineLoader.load(
        StoredPlans.getFiles(bundle, RuleVersion.CURRENT), new AnnotationResolver(classLoader));
  }

  /**
   * Returns the plan that the current rules give the files of {@code bundle}, although their
   * analysis has errors. It serves only a comparison.
   */
  public static Plan planDespiteDiagnostics(Bundle bundle) {
    ClassLoader classLoader = ComponentJars.createClassLoader(bundle.jars());
    Pipeline pipeline = loadByCurrentRules(bundle, classLoader);
    return StoredPlans.read(addPlan(bundle, Analyzer.analyze(pipeline), classLoader));
  }

  private static Bundle addPlan(Bundle bundle, Analysis analysis, ClassLoader classLoader) {
    OperatorCatalog catalog = new OperatorCatalog(classLoader, bundle.options());
    return StoredPlans.attach(
        analysis.pipeline().rules().isAtLeast(RuleVersion.V4)
            ? StoredPlans.withMillisecondNames(
                bundle.withJars(ComponentJars.addZoneRules(bundle.jars())),
                StoredPlans.readMillisecondNames(bundle))
            : bundle,
        Planner.createPlan(analysis, catalog, PlannerOptions.parse(bundle.options())));
  }

  /**
   * Loads and analyzes a pipeline.
   *
   * @throws InvalidPipelineException if the file or its analysis has errors
   * @throws IllegalArgumentException if the pipeline is for analysis only
   */
  public static Analysis analyzeForDeployment(PipelineFiles files, ClassLoader classLoader) {
    return analyzeForDeployment(files, classLoader, List.of());
  }

  private static Analysis analyzeForDeployment(
      PipelineFiles files, ClassLoader classLoader, List<String> orderedThresholds) {
    PipelineDocument document = PipelineDocument.parse(files, new AnnotationResolver(classLoader));
    for (String name : orderedThresholds) {
      document = document.withValue(List.of("components", name, "force_order"), true);
      // They have no effect on a monotone threshold, and conflict with an order.
      document = document.withValue(List.of("components", name, "order_by"), null);
      document = document.withValue(List.of("components", name, "release"), null);
    }
    Pipeline pipeline = document.resolve();
    Analysis analysis = Analyzer.analyze(pipeline);
    List<Diagnostic> errors = analysis.diagnostics().stream().filter(Diagnostic::isError).toList();
    if (!errors.isEmpty()) {
      throw new InvalidPipelineException(files.fileName(), errors);
    }
    pipeline.components().forEach(Bundles::requireDeployable);
    return analysis;
  }

  private static void requireDeployable(Component component) {
    if (component.signature().replicas() != REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "component '%s' has 'replicas: %d', which is for analysis only; a deployment runs %d"
              .formatted(component.getName(), component.signature().replicas(), REPLICA_COUNT));
    }
    if (component instanceof Component.Custom custom && custom.className() == null) {
      throw new IllegalArgumentException(
          "custom component '" + custom.getName() + "' has no 'class', so it can only be analyzed");
    }
  }
}
