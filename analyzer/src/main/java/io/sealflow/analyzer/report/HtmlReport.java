package io.sealflow.analyzer.report;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/**
 * One self-contained page: the JSON report, the dagre layout library, and a script that draws them.
 */
public final class HtmlReport {
  private static final String DAGRE_DIRECTORY = "/META-INF/resources/webjars/dagre/0.8.4/";

  private HtmlReport() {}

  public static String render(Report report) {
    // The data comes last, so that no text of the pipeline file is taken for a placeholder.
    return readResource("report.html")
        .replace("/*STYLE*/", readResource("report.css"))
        .replace("/*SCRIPT*/", readResource("report.js"))
        .replace(
            "/*DAGRE*/",
            "/* dagre\n"
                + readResource(DAGRE_DIRECTORY + "LICENSE")
                + "*/\n"
                + readResource(DAGRE_DIRECTORY + "dist/dagre.min.js"))
        .replace("/*DATA*/", JsonReport.render(report).replace("<", "\\u003c"));
  }

  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
