package io.sealflow.cli;

import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.Pipeline;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.model.text.InputSchema;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.verifier.VerificationOptions;
import io.sealflow.verifier.VerificationReport;
import io.sealflow.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code verify}. */
@Command(
    name = "verify",
    description =
        "Tests custom components against their annotations and prints a minimal counterexample.")
@SuppressWarnings("NullAway.Init")
final class VerifyCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_ROW_COUNT = 100_000;

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The pipeline file.")
  Path pipelineFile;

  @Option(names = "--jar", paramLabel = "JAR", description = "A jar with custom components.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--input",
      paramLabel = "STREAM=PATH",
      description = "Sample records of a source or another stream, as CSV or JSON Lines.")
  Map<String, Path> sampleFiles = new LinkedHashMap<>();

  @Option(
      names = "--cases",
      paramLabel = "N",
      description = "Test cases per component. Default: ${DEFAULT-VALUE}.")
  int caseCount = 1000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the generated records. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Override
  public Integer call() throws IOException {
    if (caseCount < 1) {
      throw new CommandException(
          ExitStatus.USAGE, "--cases is " + caseCount + "; expected at least 1");
    }
    List<byte[]> jarContents = new ArrayList<>();
    for (Path jar : jars) {
      jarContents.add(Files.readAllBytes(jar));
    }
    ClassLoader classLoader = ComponentJars.createClassLoader(jarContents);
    Pipeline pipeline = PipelineLoader.loadFile(pipelineFile, new AnnotationResolver(classLoader));
    Map<String, Batch> samples = new LinkedHashMap<>();
    for (Map.Entry<String, Path> sample : sampleFiles.entrySet()) {
      samples.put(
          sample.getKey(),
          readSample(sample.getValue(), getSampleSchema(pipeline, sample.getKey())));
    }
    VerificationReport report =
        Verifier.verifyPipeline(
            pipeline, classLoader, new VerificationOptions(seed, caseCount, null, samples));
    spec.commandLine().getOut().append(report.render()).flush();
    return report.isPassed() ? ExitStatus.SUCCESS : ExitStatus.INVALID_INPUT;
  }

  private static InputSchema getSampleSchema(Pipeline pipeline, String stream) {
    Map<String, InputSchema> schemas = new LinkedHashMap<>();
    pipeline
        .getStreamSchemas()
        .forEach((name, schema) -> schemas.put(name, InputSchema.of(schema)));
    pipeline
        .sources()
        .forEach(
            source ->
                schemas.put(
                    source.name(),
                    new InputSchema(
                        source.sentSchema(), source.timestampFormats(), source.fieldPaths())));
    InputSchema schema = schemas.get(stream);
    if (schema == null) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "--input names no stream '" + stream + "'; the streams are " + schemas.keySet());
    }
    return schema;
  }

  private static Batch readSample(Path file, InputSchema schema) throws IOException {
    BatchBuilder sample = new BatchBuilder(schema.schema());
    RecordInput.readRecords(
        Files.newInputStream(file),
        schema,
        rows -> {
          if (!rows.rejections().isEmpty()) {
            ParsedRows.Rejection rejection = rows.rejections().getFirst();
            throw new CommandException(
                ExitStatus.INVALID_INPUT,
                file + ":" + rejection.line() + ": " + rejection.reason());
          }
          sample.addRange(
              rows.batch(),
              0,
              Math.min(rows.batch().rowCount(), MAX_SAMPLE_ROW_COUNT - sample.getRowCount()));
        });
    return sample.build();
  }
}
