package io.sealflow.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The part of Confluent's Schema Registry API that the connectors use, on loopback. */
final class MockSchemaRegistry implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpServer server;
  private final List<JsonNode> schemas = new ArrayList<>();
  private final Map<String, List<JsonNode>> versionsBySubject = new HashMap<>();
  private volatile boolean isUnavailable;
  private boolean stallsNextResponse;
  private boolean failsAfterNextRegistration;

  MockSchemaRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setUnavailable(boolean unavailable) {
    isUnavailable = unavailable;
  }

  /** Each reference is the first version of the subject of its name. Returns the id. */
  synchronized int addSchema(String subject, String type, String text, String... references) {
    ObjectNode schema = JSON.createObjectNode().put("schema", text);
    if (!type.equals("AVRO")) {
      schema.put("schemaType", type);
    }
    for (String name : references) {
      schema
          .withArray("references")
          .addObject()
          .put("name", name)
          .put("subject", name)
          .put("version", 1);
    }
    if (!schemas.contains(schema)) {
      schemas.add(schema);
    }
    List<JsonNode> versions = versionsBySubject.computeIfAbsent(subject, _ -> new ArrayList<>());
    if (!versions.contains(schema)) {
      versions.add(schema);
    }
    return schemas.indexOf(schema) + 1;
  }

  synchronized String getSchemaText(int schemaId) {
    return schemas.get(schemaId - 1).get("schema").asText();
  }

  synchronized String getLatestSchemaText(String subject) {
    return versionsBySubject.get(subject).getLast().get("schema").asText();
  }

  /** The registry becomes unavailable once it has answered the next registration. */
  synchronized void failAfterNextRegistration() {
    failsAfterNextRegistration = true;
  }

  /** The next response ends after its headers and one byte, and its connection stays open. */
  synchronized void stallNextResponse() {
    stallsNextResponse = true;
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    if (stallsNextResponse) {
      stallsNextResponse = false;
      exchange.sendResponseHeaders(200, 2);
      exchange.getResponseBody().write('{');
      exchange.getResponseBody().flush();
      return;
    }
    String[] path = exchange.getRequestURI().getPath().split("/");
    JsonNode answer = isUnavailable ? null : findAnswer(exchange, path);
    byte[] body = (answer == null ? "{\"error_code\":40403}" : answer.toString()).getBytes(UTF_8);
    exchange.sendResponseHeaders(isUnavailable ? 503 : answer == null ? 404 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
    if (failsAfterNextRegistration && exchange.getRequestMethod().equals("POST")) {
      failsAfterNextRegistration = false;
      isUnavailable = true;
    }
  }

  private JsonNode findAnswer(HttpExchange exchange, String[] path) throws IOException {
    if (exchange.getRequestMethod().equals("POST")) {
      JsonNode request = JSON.readTree(exchange.getRequestBody());
      return JSON.createObjectNode()
          .put(
              "id",
              addSchema(
                  path[2], request.get("schemaType").asText(), request.get("schema").asText()));
    }
    List<JsonNode> candidates =
        path[1].equals("schemas") ? schemas : versionsBySubject.getOrDefault(path[2], List.of());
    String last = path[path.length - 1];
    int number = last.equals("latest") ? candidates.size() : Integer.parseInt(last);
    if (number < 1 || number > candidates.size()) {
      return null;
    }
    JsonNode schema = candidates.get(number - 1);
    return schema
        .<ObjectNode>deepCopy()
        .put("id", schemas.indexOf(schema) + 1)
        .put("version", number);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
