package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client of Confluent's Schema Registry API. Each call waits for as long as the registry is down.
 */
public final class SchemaRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaRegistry.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int ATTEMPTS_PER_WARNING = 20;
  private static final Set<Integer> RETRIED_CLIENT_STATUSES = Set.of(408, 429);

  /** The registry's codes for an unknown subject, version and schema id. */
  private static final Set<Integer> NOT_FOUND_CODES = Set.of(40401, 40402, 40403);

  /**
   * A registered schema.
   *
   * @param references the texts that it refers to by name, each after those that it needs itself
   */
  record StoredSchema(String type, String text, Map<String, String> references) {}

  record SubjectVersion(int schemaId, StoredSchema schema) {}

  private final HttpClient client = HttpClient.newBuilder().connectTimeout(REQUEST_TIMEOUT).build();
  private final String baseUrl;
  private final @Nullable String userInfo;

  /** {@code userInfo} is {@code USER:PASSWORD} for basic authentication. */
  public SchemaRegistry(URI url, @Nullable String userInfo) {
    if (!Set.of("http", "https").contains(String.valueOf(url.getScheme()))
        || url.getRawAuthority() == null
        || url.getRawAuthority().contains("@")) {
      throw new IllegalArgumentException(
          "--schema-registry must be an http or https URL without a password; put USER:PASSWORD"
              + " into the property basic.auth.user.info of --kafka-config");
    }
    baseUrl = url.toString().replaceFirst("/+$", "");
    this.userInfo = userInfo;
  }

  @Nullable StoredSchema findSchema(int schemaId) {
    JsonNode answer = findAnswer("/schemas/ids/" + schemaId);
    return answer == null ? null : readSchema(answer);
  }

  /** Returns the versions of {@code subject} that are not deleted, oldest first. */
  List<SubjectVersion> listVersions(String subject) {
    String path = formatVersionsPath(subject);
    JsonNode latest = sendRequest(path + "/latest", null);
    int latestNumber = latest == null ? 0 : latest.required("version").asInt();
    List<SubjectVersion> versions = new ArrayList<>();
    for (int number = 1; number <= latestNumber; number++) {
      JsonNode answer = number == latestNumber ? latest : sendRequest(path + "/" + number, null);
      if (answer != null) {
        versions.add(new SubjectVersion(answer.required("id").asInt(), readSchema(answer)));
      }
    }
    return versions;
  }

  /** Returns the id, which is the existing one if the subject has this schema. */
  int registerSchema(String subject, String type, String text) {
    String body = JSON.createObjectNode().put("schemaType", type).put("schema", text).toString();
    return requireAnswer(formatVersionsPath(subject), body).required("id").asInt();
  }

  @Override
  public String toString() {
    return "the schema registry " + baseUrl;
  }

  private StoredSchema readSchema(JsonNode answer) {
    Map<String, String> references = new LinkedHashMap<>();
    addReferences(answer, references, new HashSet<>());
    return new StoredSchema(
        answer.path("schemaType").asText("AVRO"), answer.required("schema").asText(), references);
  }

  private void addReferences(JsonNode schema, Map<String, String> texts, Set<String> visited) {
    for (JsonNode reference : schema.path("references")) {
      String name = reference.required("name").asText();
      if (visited.add(name)) {
        String path = formatVersionsPath(reference.required("subject").asText());
        JsonNode target =
            findAnswer(path + "/" + reference.required("version").asInt() + "?deleted=true");
        // Without the reference, the schema fails to compile if it needs one of its types.
        if (target != null) {
          addReferences(target, texts, visited);
          texts.put(name, target.required("schema").asText());
        }
      }
    }
  }

  private static String formatVersionsPath(String subject) {
    return "/subjects/" + URLEncoder.encode(subject, UTF_8).replace("+", "%20") + "/versions";
  }

  /** Asks twice, because a secondary server may not yet know a new schema. */
  private @Nullable JsonNode findAnswer(String path) {
    JsonNode answer = sendRequest(path, null);
    if (answer != null) {
      return answer;
    }
    waitForRetry();
    return sendRequest(path, null);
  }

  private JsonNode requireAnswer(String path, @Nullable String body) {
    JsonNode answer = sendRequest(path, body);
    if (answer == null) {
      throw new IllegalStateException(this + " does not have " + path);
    }
    return answer;
  }

  /** Returns null if the registry itself says that it lacks the subject or the schema. */
  private @Nullable JsonNode sendRequest(String path, @Nullable String body) {
    HttpResponse<String> response = waitForResponse(createRequest(path, body));
    String failure = "%s answers %s with status %d".formatted(this, path, response.statusCode());
    JsonNode answer;
    try {
      answer = JSON.readTree(response.body());
    } catch (JsonProcessingException exception) {
      throw new IllegalStateException(failure + ", and not in JSON; check its URL", exception);
    }
    if (response.statusCode() == 200) {
      return answer;
    }
    if (NOT_FOUND_CODES.contains(answer.path("error_code").asInt())) {
      return null;
    }
    throw new IllegalStateException(failure + ": " + answer.path("message").asText());
  }

  private HttpRequest createRequest(String path, @Nullable String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path)).version(HttpClient.Version.HTTP_1_1);
    if (userInfo != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
    if (body != null) {
      request
          .header("Content-Type", "application/vnd.schemaregistry.v1+json")
          .POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return request.build();
  }

  private HttpResponse<String> waitForResponse(HttpRequest request) {
    for (int attempt = 0; ; attempt++) {
      String failure;
      // The timeout of an HttpRequest would end with the headers of the response.
      var exchange = client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
      try {
        HttpResponse<String> response =
            exchange.get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        int status = response.statusCode();
        if (status < 500 && !RETRIED_CLIENT_STATUSES.contains(status)) {
          return response;
        }
        failure = "status " + status;
      } catch (ExecutionException exception) {
        failure = String.valueOf(exception.getCause());
      } catch (TimeoutException _) {
        failure = "no complete response within %d s".formatted(REQUEST_TIMEOUT.toSeconds());
      } catch (InterruptedException exception) {
        throw createCancellation();
      } finally {
        exchange.cancel(true);
      }
      if (attempt % ATTEMPTS_PER_WARNING == 0) {
        LOGGER.warn("Waiting for {}: {}", this, failure);
      }
      waitForRetry();
    }
  }

  private void waitForRetry() {
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException exception) {
      throw createCancellation();
    }
  }

  private CancellationException createCancellation() {
    Thread.currentThread().interrupt();
    return new CancellationException("interrupted while waiting for " + this);
  }
}
