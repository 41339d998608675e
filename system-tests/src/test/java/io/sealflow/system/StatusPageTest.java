package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the URL that {@code sealflow dashboard} prints. Skipped without {@code chromium}. */
class StatusPageTest {
  private static final String MARKUP_NAME = "<img src=x onerror=\"document.body.remove()\">";

  /** Returns the words of the tables that take more than one line. */
  private static final String FIND_BROKEN_WORDS =
      """
      JSON.stringify([...document.querySelectorAll('table *')]
        .flatMap(element => [...element.childNodes].filter(node => node.nodeType === Node.TEXT_NODE))
        .flatMap(node => [...node.data.matchAll(/\\w+/g)].filter(word => {
          const range = new Range();
          range.setStart(node, word.index);
          range.setEnd(node, word.index + word[0].length);
          return range.getClientRects().length > 1;
        })))
      """;

  @TempDir Path directory;

  @Test
  void followsOpenWindowsAndTheirProducersWithoutAReload() throws Exception {
    assumeTrue(Browser.isInstalled(), "chromium is not installed");
    String text =
        Files.readString(Path.of("../examples/merchant-risk/pipeline.yaml"))
            .replace("producers: 120", "producers: [fast]\n    session_timeout: never");
    LocalCluster cluster = LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of()));
    try (DeployedPipeline pipeline = new DeployedPipeline(cluster, text, 2);
        ChildProcess dashboard =
            ChildProcess.startSealflow(directory, "dashboard", "--cluster", directory);
        Browser browser = new Browser(directory)) {
      Producer fast = openProducer(pipeline, "fast");
      Producer slow = openProducer(pipeline, MARKUP_NAME);
      waitUntil("the URL is printed", () -> dashboard.readOutput().endsWith("\n"));
      URI url = URI.create(dashboard.readOutput().strip());
      checkOtherPathsAreRefused(url);

      browser.openPage(url);
      waitForText(browser, "2 of 2 producers");
      assertThat(readPanel(browser)).doesNotContain("connected but not sealing");
      browser.evaluate(
          "window.link = document.querySelector('#sinks a'); getSelection().selectAllChildren(link)");

      sealBefore(fast, "2026-01-01T12:30:00Z");
      sealBefore(slow, "2026-01-01T10:20:00Z");
      waitForText(
          browser,
          "hourly_totals\thour = 2026-01-01T10:00:00Z\tcard_events\t2026-01-01T11:00:00Z\t1 of 2");
      assertThat(readPanel(browser))
          .contains(MARKUP_NAME + " sealed before 2026-01-01T10:20:00Z")
          .doesNotContain("fast");
      assertThat(browser.evaluate("document.images.length")).isEqualTo("0");

      checkStalledProducer(browser);
      sealBefore(slow, "2026-01-01T12:10:00Z");
      waitForText(
          browser, "hour = 2026-01-01T12:00:00Z\tcard_events\t2026-01-01T13:00:00Z\t2 of 2");
      assertThat(browser.evaluate("link.isConnected && String(getSelection())"))
          .isEqualTo("hourly_totals");
      browser.evaluate("location.hash = 'approved'");
      waitForText(browser, "No window of approved waits");
      checkHotKey(browser, fast);
      checkRankingsAndPlots(browser);
      checkNarrowPage(browser);

      assertThat(
              new GatewayClient(
                      cluster.getNodes(NodeRole.GATEWAY).getFirst(),
                      directory.resolve("credentials/admin.pem"))
                  .get("/report")
                  .body())
          .contains("<svg id=\"graph\">");

      cluster.kill(pipeline.getNodeIds(NodeRole.WORKER).getFirst());
      waitForText(browser, "worker-1 is down");
      checkPageWithoutControllers(browser, cluster);
      checkPageWithoutGateway(browser, cluster, url);
      dashboard.close();
      waitForText(browser, "If 'sealflow dashboard' has ended, run it again");
    }
  }

  private static void checkStalledProducer(Browser browser) throws Exception {
    waitForText(browser, "connected but not sealing");
    assertThat(readPanel(browser))
        .contains(
            "stop it and then run sealflow producers remove card_events '" + MARKUP_NAME + "'")
        .containsPattern("last seal [1-9][0-9]+ s ago");
  }

  private static void checkPageWithoutGateway(Browser browser, LocalCluster cluster, URI url)
      throws Exception {
    int gatewayId = cluster.getNodes(NodeRole.GATEWAY).getFirst().id();
    cluster.pause(gatewayId);
    waitForText(browser, "the gateway has not answered yet");
    cluster.kill(gatewayId);
    waitForText(browser, "The status is out of date: no gateway answers");
    assertThat(browser.evaluate("document.getElementById('state').innerText")).isEqualTo("unknown");
    assertThat(readPanel(browser))
        .doesNotContain(" events/s", " is live")
        .contains("gateway-1 is unknown");

    browser.openPage(url);
    waitForText(browser, "gateway-1 is not running");
    cluster.restart(gatewayId);
    waitForText(browser, "gateway-1 is live");
  }

  /** The threshold applies these events on arrival, and the totals get them combined. */
  private static void checkHotKey(Browser browser, Producer producer) throws Exception {
    Instant time = Instant.parse("2026-01-01T12:40:00Z");
    for (long id = 0; id < 400; id++) {
      long merchantId = id % 2 == 0 ? 7 : 1000 + id;
      producer.send(List.of(id, time, merchantId, id, 1L, "USD", "US", 1L, "pos", "approved"));
    }
    waitForText(browser, "{\"merchant_id\":7}\tfraud_holds");
  }

  private static void checkRankingsAndPlots(Browser browser) throws Exception {
    browser.evaluate("document.querySelector('button[value=state]').click()");
    assertThat(browser.evaluate("document.querySelector('[aria-pressed=true]').value"))
        .isEqualTo("state");
    assertThat(browser.evaluate("document.getElementById('rankings').innerText"))
        .contains("hourly_totals\t", "/1\t");
    waitUntil(
        "the plot has several points",
        () ->
            browser
                .evaluate("document.querySelector('polyline').points.length > 2")
                .equals("true"));
  }

  private static void checkNarrowPage(Browser browser) throws Exception {
    browser.setViewport(390, 600);
    browser.evaluate("document.querySelector('#sinks a').click()");
    waitForText(browser, "OF HOURLY_TOTALS");
    assertThat(browser.evaluate("live.scrollWidth <= live.clientWidth")).isEqualTo("true");
    assertThat(browser.evaluate("windows.getBoundingClientRect().top < innerHeight"))
        .isEqualTo("true");
    assertThat(browser.evaluate(FIND_BROKEN_WORDS)).isEqualTo("[]");
  }

  private static void checkPageWithoutControllers(Browser browser, LocalCluster cluster)
      throws Exception {
    int controllerId = cluster.getNodes(NodeRole.CONTROLLER).getFirst().id();
    cluster.kill(controllerId);
    waitForText(browser, "They wait for controller-1");
    assertThat(browser.evaluate("state.innerText")).isEqualTo("unhealthy");
    cluster.restart(controllerId);
    waitForText(browser, "controller-1 is live");
  }

  private static void checkOtherPathsAreRefused(URI url) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (String path : new String[] {"/", "/v1/status", "v1/sinks/hourly_totals"}) {
        HttpRequest request = HttpRequest.newBuilder(url.resolve(path)).build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .as(path)
            .isEqualTo(404);
      }
    }
  }

  private static Producer openProducer(DeployedPipeline pipeline, String name) {
    return pipeline.client.openProducer(ProducerOptions.of("card_events", name)).join();
  }

  private static void sealBefore(Producer producer, String time) {
    producer.seal(Instant.parse(time).toEpochMilli()).join();
  }

  private static String readPanel(Browser browser) throws Exception {
    return browser.evaluate("document.body?.innerText");
  }

  private static void waitForText(Browser browser, String text) throws Exception {
    waitUntil("the page shows '" + text + "'", () -> readPanel(browser).contains(text));
  }
}
