package io.sealflow.cli;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.advice.Advisor;
import io.sealflow.analyzer.report.Baseline;
import io.sealflow.analyzer.report.DotReport;
import io.sealflow.analyzer.report.HtmlReport;
import io.sealflow.analyzer.report.JsonReport;
import io.sealflow.analyzer.report.Report;
import io.sealflow.analyzer.report.StateSizes;
import io.sealflow.analyzer.report.TextReport;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineDocument;
import io.sealflow.planner.StageReport;
import io.sealflow.planner.StateLayouts;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reports the coordination that each component of a pipeline needs. */
@Command(
    name = "analyze",
    description = "Reports which components need no coordination, seals or an order.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class AnalyzeCommand implements Callable<Integer> {
  enum Format {
    TEXT,
    JSON,
    HTML,
    DOT
  }

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The pipeline file.")
  Path file;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "text (default), json, html or dot.")
  Format format = Format.TEXT;

  @Option(
      names = "--baseline",
      paramLabel = "REPORT.json",
      description =
          "Fail on more coordination, a longer wait or new unbounded state, against this JSON report.")
  @Nullable Path baselineFile;

  @Option(names = "--no-advice", description = "Do not search for changes that avoid an order.")
  boolean noAdvice;

  @Option(names = "--stages", description = "Append the runtime's stages to the text report.")
  boolean showStages;

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "A jar of custom components that declare their paths with annotations.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "SOURCE=N",
      description = "Records per second of a source or stream, which bound the state.")
  Map<String, Double> rates = new LinkedHashMap<>();

  @Option(
      names = "--keys",
      paramLabel = "FIELD=N",
      description = "The distinct values of a key field. Default: one for each record.")
  Map<String, Double> valueCounts = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    if (showStages && format != Format.TEXT) {
      throw new ParameterException(spec.commandLine(), "--stages needs --format text");
    }
    PrintWriter error = spec.commandLine().getErr();
    Baseline baseline = baselineFile == null ? null : Baseline.read(baselineFile);
    Report report;
    try {
      report = createReport();
    } catch (InvalidPipelineException exception) {
      error.println(exception.getMessage());
      return ExitStatus.INVALID_INPUT;
    }
    Analysis analysis = report.getAnalysis();
    spec.commandLine().getOut().append(renderReport(report)).flush();
    if (showStages && !analysis.hasErrors()) {
      spec.commandLine().getOut().append('\n').append(StageReport.render(analysis, Map.of()));
    }
    if (format != Format.TEXT) {
      analysis.diagnostics().stream()
          .filter(Diagnostic::isError)
          .forEach(diagnostic -> error.println(file + ":" + diagnostic));
    }
    List<String> regressions = baseline == null ? List.of() : baseline.findRegressions(report);
    regressions.forEach(
        regression ->
            error.println("error: worse than the baseline " + baselineFile + ": " + regression));
    return (analysis.hasErrors() || !regressions.isEmpty())
        ? ExitStatus.INVALID_INPUT
        : ExitStatus.SUCCESS;
  }

  private Report createReport() throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path jar : jars) {
      urls.add(jar.toRealPath().toUri().toURL());
    }
    try (URLClassLoader classLoader =
        new URLClassLoader(urls.toArray(URL[]::new), AnalyzeCommand.class.getClassLoader())) {
      PipelineDocument document = PipelineDocument.read(file, new AnnotationResolver(classLoader));
      Analysis analysis = Analyzer.analyze(document.resolve());
      return new Report(
          analysis,
          (noAdvice || format == Format.DOT) ? Map.of() : Advisor.findAdvice(document, analysis),
          analysis.hasErrors()
              ? Map.of()
              : StateSizes.estimate(
                  analysis,
                  new StateLayouts(analysis, classLoader),
                  new StateSizes.Traffic(rates, valueCounts)));
    }
  }

  private String renderReport(Report report) {
    return switch (format) {
      case TEXT -> TextReport.render(report);
      case JSON -> JsonReport.render(report);
      case HTML -> HtmlReport.render(report);
      case DOT -> DotReport.render(report);
    };
  }
}
