package io.sealflow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.report.HtmlReport;
import io.sealflow.analyzer.report.Report;
import io.sealflow.client.AdminClient;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the status page, which is the analyzer's report with a panel, and the panel's data. */
final class StatusEndpoints {
  private final AdminClient admin;
  private final Function<Bundle, Analysis> analyzer;
  private @Nullable Analysis analysis;
  private String analyzedFingerprint = "";

  StatusEndpoints(AdminClient admin, Function<Bundle, Analysis> analyzer) {
    this.admin = admin;
    this.analyzer = analyzer;
  }

  void sendPage(Request request) throws IOException {
    request.requireConsumerRole();
    Report report = new Report(getAnalysis(admin.getStatus().join().requireDeployment()), Map.of());
    try (InputStream panel =
        Objects.requireNonNull(StatusEndpoints.class.getResourceAsStream("status-panel.html"))) {
      String page = HtmlReport.render(report, new String(panel.readAllBytes(), UTF_8));
      request.sendBytes(200, "text/html; charset=utf-8", page.getBytes(UTF_8));
    }
  }

  void sendStatus(Request request) throws IOException {
    request.requireConsumerRole();
    ClusterStatus cluster = admin.getStatus().join();
    Deployment deployment = cluster.requireDeployment();
    Map<String, SealExplanation> sources = new LinkedHashMap<>();
    for (Source source : deployment.topology().sources()) {
      if (source.seal() != null) {
        sources.put(source.name(), admin.explainSeal(source.name(), null, SealMap.CLOSED).join());
      }
    }
    request.sendJson(200, LiveStatus.create(cluster, getAnalysis(deployment), sources));
  }

  private synchronized Analysis getAnalysis(Deployment deployment) {
    if (analysis == null || !deployment.fingerprint().equals(analyzedFingerprint)) {
      analysis = analyzer.apply(admin.downloadBundle(deployment).join());
      analyzedFingerprint = deployment.fingerprint();
    }
    return analysis;
  }
}
