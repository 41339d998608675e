package io.sealflow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.report.HtmlReport;
import io.sealflow.analyzer.report.Report;
import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.ClusterHealth;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the status page, its data, and the analyzer's report of the deployed pipeline. */
final class StatusEndpoints {
  static final String HTML = "text/html; charset=utf-8";

  private record Analyzed(String fingerprint, Analysis analysis) {}

  private final AdminClient admin;
  private final HealthCheck healthCheck;
  private final Function<Bundle, Analysis> analyzer;
  private @Nullable Analyzed analyzed;

  StatusEndpoints(SealflowClient client, Function<Bundle, Analysis> analyzer) {
    admin = client.getAdminClient();
    healthCheck = new HealthCheck(client);
    this.analyzer = analyzer;
  }

  /** The page is static, so it loads in every state of the cluster. */
  void sendPage(Request request) throws IOException {
    request.authorizeStatus();
    request.sendBytes(200, HTML, readPage().getBytes(UTF_8));
  }

  static String readPage() throws IOException {
    return readResource("status.html").replace("/*SCRIPT*/", readResource("status.js"));
  }

  void sendReport(Request request) throws IOException {
    request.authorizeStatus();
    Report report = new Report(getAnalysis(admin.getStatus().join().requireDeployment()), Map.of());
    request.sendBytes(200, HTML, HtmlReport.render(report).getBytes(UTF_8));
  }

  void sendStatus(Request request) throws IOException {
    request.authorizeStatus();
    ClusterHealth health = healthCheck.queryCurrentHealth();
    ClusterStatus status = health.status();
    Deployment deployment = status == null ? null : status.deployment();
    request.sendJson(
        200,
        LiveStatus.create(
            health, deployment == null ? null : getAnalysis(deployment), request.getPrincipal()));
  }

  private synchronized Analysis getAnalysis(Deployment deployment) {
    if (analyzed == null || !analyzed.fingerprint.equals(deployment.fingerprint())) {
      analyzed =
          new Analyzed(
              deployment.fingerprint(), analyzer.apply(admin.downloadBundle(deployment).join()));
    }
    return analyzed.analysis;
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = requireNonNull(StatusEndpoints.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
