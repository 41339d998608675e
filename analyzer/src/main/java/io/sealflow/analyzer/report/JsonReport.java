package io.sealflow.analyzer.report;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The report for programs. It uses the streaming API, because data binding would double the
 * start-up time.
 */
public final class JsonReport {
  private final Report report;
  private final JsonGenerator json;

  private JsonReport(Report report, JsonGenerator json) {
    this.report = report;
    this.json = json;
  }

  public static String render(Report report) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(text).useDefaultPrettyPrinter()) {
      new JsonReport(report, json).writeReport();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text + "\n";
  }

  private void writeReport() throws IOException {
    Analysis analysis = report.getAnalysis();
    json.writeStartObject();
    json.writeStringField("pipeline", analysis.pipeline().name());
    json.writeStringField("summary", report.getSummary());
    json.writeObjectFieldStart("components");
    for (ComponentAnalysis component : analysis.components().values()) {
      writeComponent(component);
    }
    json.writeEndObject();
    json.writeObjectFieldStart("streams");
    for (StreamAnalysis stream : analysis.streams().values()) {
      writeStream(stream);
    }
    json.writeEndObject();
    json.writeObjectFieldStart("sinks");
    for (Sink sink : analysis.pipeline().sinks()) {
      json.writeObjectFieldStart(sink.stream());
      writeWait(report.getWait(sink.stream()));
      TableAnalysis table = analysis.findTable(sink.stream());
      if (table != null) {
        writeTable(table);
      }
      json.writeEndObject();
    }
    json.writeEndObject();
    json.writeArrayFieldStart("diagnostics");
    for (Diagnostic diagnostic : analysis.diagnostics()) {
      writeDiagnostic(diagnostic);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeComponent(ComponentAnalysis component) throws IOException {
    Explanation explanation = report.explainComponent(component);
    json.writeObjectFieldStart(component.getName());
    json.writeStringField("type", component.component().getTypeName());
    json.writeNumberField("line", component.component().signature().position().line());
    json.writeStringField("coordination", component.coordination().toString());
    writeStrings("partition_key", new TreeSet<>(component.gate()));
    json.writeStringField("release", Objects.toString(component.release(), null));
    json.writeStringField("reason", explanation.reason());
    writeStrings("advice", report.getProposals(component.getName()));
    json.writeStringField("advice_note", report.findAdviceNote(component.getName()).orElse(null));
    json.writeStringField("placement", explanation.placement());
    json.writeStringField("anomaly", explanation.anomaly());
    json.writeStringField("state_bound", explanation.stateBound().name().toLowerCase(Locale.ROOT));
    json.writeStringField("state", explanation.state());
    writeStateSize(report.getStateSizes().get(component.getName()));
    json.writeArrayFieldStart("awaits");
    for (Explanation.AwaitedSource source : explanation.awaitedSources()) {
      json.writeStartObject();
      json.writeStringField("source", source.source());
      json.writeBooleanField("per_key_range", source.perKeyRange());
      json.writeStringField("description", source.description());
      json.writeEndObject();
    }
    json.writeEndArray();
    writeWait(explanation.longestWait());
    writeStrings("order_by", component.orderBy());
    json.writeObjectFieldStart("tie_fields");
    for (Map.Entry<String, List<String>> input : report.findTieFields(component).entrySet()) {
      writeStrings(input.getKey(), input.getValue());
    }
    json.writeEndObject();
    json.writeBooleanField("folds_on_arrival", component.foldsOnArrival());
    json.writeStringField("reuses_order_of", component.reusedOrder());
    writeStrings(
        "inputs", component.component().getInputs().stream().map(Signature.Input::stream).toList());
    writeStrings(
        "outputs",
        component.component().getOutputs().stream().map(Signature.Output::stream).toList());
    writeStrings("derivation", explanation.derivation());
    json.writeEndObject();
  }

  private void writeStateSize(@Nullable StateSize size) throws IOException {
    if (size == null) {
      json.writeNullField("state_size");
      return;
    }
    json.writeObjectFieldStart("state_size");
    json.writeObjectField("key_bytes", size.keyBytes());
    json.writeNumberField("record_bytes", size.recordBytes());
    json.writeObjectField("bound_bytes", size.boundBytes());
    json.writeObjectField("daily_growth_bytes", size.dailyGrowthBytes());
    json.writeEndObject();
  }

  private void writeStream(StreamAnalysis stream) throws IOException {
    json.writeObjectFieldStart(stream.name());
    json.writeStringField("label", stream.label().toString());
    json.writeStringField("enforced_label", stream.enforcedLabel().toString());
    json.writeBooleanField("sealed", stream.isSealed());
    json.writeStringField("unsealed_cause", stream.unsealedCause());
    json.writeStringField("description", Report.formatLabel(stream));
    json.writeStringField("component", stream.component());
    json.writeBooleanField("on_cycle", stream.onCycle());
    json.writeEndObject();
  }

  private void writeTable(TableAnalysis table) throws IOException {
    writeStrings("key", table.key());
    json.writeStringField("coordination", table.getCoordination().toString());
    json.writeStringField("last_record", table.lastRecord().toString());
    json.writeStringField("time_field", table.timeField());
    json.writeStringField("table", Report.describeTable(table));
  }

  private void writeWait(Wait wait) throws IOException {
    json.writeStringField("longest_wait", wait.describeDuration());
    json.writeObjectField("longest_wait_ms", wait.isTimed() ? Long.valueOf(wait.millis()) : null);
    json.writeStringField("longest_wait_component", wait.component());
  }

  private void writeDiagnostic(Diagnostic diagnostic) throws IOException {
    json.writeStartObject();
    json.writeStringField("severity", diagnostic.severity().toString());
    json.writeStringField("code", diagnostic.code());
    json.writeStringField("component", diagnostic.component());
    json.writeNumberField("line", diagnostic.position().line());
    json.writeNumberField("column", diagnostic.position().column());
    json.writeStringField("message", diagnostic.message());
    json.writeEndObject();
  }

  private void writeStrings(String name, Collection<?> values) throws IOException {
    json.writeArrayFieldStart(name);
    for (Object value : values) {
      json.writeString(value.toString());
    }
    json.writeEndArray();
  }
}
