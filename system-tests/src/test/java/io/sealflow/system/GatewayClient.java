package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;

/** Calls one gateway with one credential. */
final class GatewayClient {
  record Reply(int status, String body, String cursor, HttpHeaders headers) {
    JsonNode parseBody() throws IOException {
      return new ObjectMapper().readTree(body);
    }
  }

  /** The paths of the requests in one session; that of events lacks the first sequence number. */
  record SessionPaths(String events, String seal) {}

  private final URI url;
  private final HttpClient client;

  GatewayClient(NodeSpec gateway, Path credentialFile) {
    url = URI.create("https://127.0.0.1:" + gateway.httpPort());
    client =
        HttpClient.newBuilder()
            .sslContext(Credential.read(credentialFile).createJdkContext())
            .build();
  }

  /** Opens the producer at {@code producerPath} with a PUT. */
  SessionPaths openSession(String producerPath) throws IOException, InterruptedException {
    Reply reply = send("PUT", producerPath, "");
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    String query = "?session=" + reply.parseBody().required("session").asText();
    return new SessionPaths(
        producerPath + "/events" + query + "&first_sequence=", producerPath + "/seal" + query);
  }

  Reply get(String path) throws IOException, InterruptedException {
    return send("GET", path, "");
  }

  Reply post(String path, String body) throws IOException, InterruptedException {
    return send("POST", path, body);
  }

  Reply send(String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(path))
            .timeout(DeployedPipeline.TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(
        response.statusCode(),
        response.body(),
        response.headers().firstValue("Sealflow-Cursor").orElse(""),
        response.headers());
  }
}
