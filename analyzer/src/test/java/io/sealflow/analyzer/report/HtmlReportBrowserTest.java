package io.sealflow.analyzer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.analyzer.TestPipelines;
import io.sealflow.model.load.CustomClassResolver;
import io.sealflow.model.load.PipelineDocument;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the report in headless Chromium. Skipped on a machine without {@code chromium} on the path.
 */
class HtmlReportBrowserTest {
  private static final long TIMEOUT_SECONDS = 120;

  @TempDir Path directory;

  @Test
  void drawsEveryComponentAndExplainsTheClickedOne() throws Exception {
    String click =
        "document.querySelector('[data-name=fraud_holds]').dispatchEvent(new MouseEvent('click', {bubbles: true}));";
    String page = loadPage(TestPipelines.createReport(TestPipelines.PIVARA), click);

    assertThat(
            List.of(
                countNodes(page, "source"),
                countNodes(page, "none"),
                countNodes(page, "seal"),
                countNodes(page, "order")))
        .containsExactly(7L, 28L, 26L, 6L);
    assertThat(page)
        .doesNotContain("NaN")
        .contains(
            "class=\"node seal selected\" data-name=\"fraud_holds\"",
            "<h2>fraud_holds</h2>",
            "<h3>Derivation</h3>",
            "<h3>Inputs</h3>",
            "<h3>Consumers</h3>",
            "(Diverge)",
            "up to 1h",
            "Freed when a seal closes");
  }

  @Test
  void keepsLabelsLegibleAndTheSelectionVisibleAndFindsPartsOfNames() throws Exception {
    String script =
        """
        const search = text => {
          getElement('search').value = text;
          getElement('search').dispatchEvent(new Event('input'));
          return getElement('details').innerText;
        };
        const results = [`legible=${14 * scale >= 12}`, search('no such name').split('\\n').at(-1)];
        search('Fraud Hold');
        getElement('search').dispatchEvent(new KeyboardEvent('keydown', {key: 'Enter'}));
        [1, 2, 3].forEach(() => getElement('zoom-in').click());
        const {x, y, width, height} = document.querySelector('.node.selected').getBoundingClientRect();
        results.push(`visible=${document.elementFromPoint(x + width / 2, y + height / 2).closest('.node').dataset.name}`);
        search('card_velocity.signals');
        getElement('search').dispatchEvent(new KeyboardEvent('keydown', {key: 'Enter'}));
        results.push(`output=${document.querySelector('.node.selected').dataset.name}`);
        getElement('summary').textContent = results.join(' ');
        """;

    assertThat(loadPage(TestPipelines.createReport(TestPipelines.PIVARA), script))
        .contains(
            "output=card_velocity",
            "legible=true",
            "No component or source has",
            "visible=fraud_holds");
  }

  @Test
  void showsMarkupInThePipelineNameAsTextAndDrawsSelfLoops() throws Exception {
    PipelineDocument document =
        PipelineDocument.read(TestPipelines.getCase("confluent-cycle"), CustomClassResolver.NONE)
            .withValue(List.of("pipeline"), "a</script><b>");
    String page = loadPage(TestPipelines.createReport(document), "");

    assertThat(page)
        .contains(
            "a&lt;/script&gt;&lt;b&gt;",
            "<h2>Overview</h2>",
            "data-from=\"reach\" data-to=\"reach\"")
        .doesNotContain("NaN");
  }

  @Test
  void drawsOnlyNeighboursOfALargePipeline() throws Exception {
    String components =
        IntStream.range(0, 400)
            .mapToObj(
                index ->
                    "c%d: {type: filter, input: %s, where: card > 0}"
                        .formatted(index, index == 0 ? "events" : "c" + (index - 1)))
            .collect(Collectors.joining("\n"));
    String page =
        loadPage(
            TestPipelines.createReport(TestPipelines.parseComponents(components)),
            "location.hash = 'c300';");

    assertThat(page)
        .contains("data-name=\"c299\"", "data-name=\"c301\"")
        .doesNotContain("data-name=\"c0\"");
  }

  private static long countNodes(String page, String kind) {
    return Pattern.compile("class=\"node " + kind).matcher(page).results().count();
  }

  /** Returns the document, without its scripts, after it has loaded and {@code script} has run. */
  private String loadPage(Report report, String script) throws IOException, InterruptedException {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
        "chromium is not installed");
    Path page =
        Files.writeString(
            directory.resolve("report.html"),
            HtmlReport.render(report) + "<script>" + script + "</script>");
    Path output = directory.resolve("dom.html");
    Path log = directory.resolve("chromium.log");
    Process process =
        new ProcessBuilder(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=2000",
                "--dump-dom",
                page.toUri().toString())
            .redirectOutput(output.toFile())
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as("chromium exited").isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
    String document = Files.readString(output);
    return document.substring(0, document.indexOf("<script"));
  }
}
