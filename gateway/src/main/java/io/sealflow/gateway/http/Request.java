package io.sealflow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.sun.net.httpserver.HttpExchange;
import io.sealflow.protocol.wire.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An authenticated HTTP request and the means to answer it. */
final class Request {
  static final int MAX_BODY_BYTES = 16 << 20;

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private final HttpExchange exchange;
  private final Principal principal;
  private final Supplier<@Nullable String> refusalFinder;
  private final Map<String, String> parameters = new HashMap<>();

  Request(HttpExchange exchange, Principal principal, Supplier<@Nullable String> refusalFinder) {
    this.refusalFinder = refusalFinder;
    this.exchange = exchange;
    this.principal = principal;
  }

  Principal getPrincipal() {
    return principal;
  }

  /** Called before the request and before its answer, because it may wait for a long time. */
  void checkCredential() {
    String refusal = refusalFinder.get();
    if (refusal != null) {
      throw new HttpFailure(403, "PERMISSION_DENIED", refusal);
    }
  }

  void requireConsumerRole() {
    if (!principal.hasRole(Principal.Role.CONSUMER)) {
      throw new HttpFailure(403, "PERMISSION_DENIED", principal + " lacks the role consumer");
    }
  }

  /** Refuses other parameters, because a misspelled one would silently change the meaning. */
  void parseParameters(List<String> knownNames) {
    String query = exchange.getRequestURI().getRawQuery();
    for (String pair : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!knownNames.contains(parts[0])) {
        throw new IllegalArgumentException(
            "unknown parameter '" + parts[0] + "'; the parameters are " + knownNames);
      }
      parameters.put(parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
  }

  /** Returns null for an absent or empty parameter. */
  @Nullable String getParameter(String name) {
    String text = parameters.get(name);
    return text == null || text.isEmpty() ? null : text;
  }

  long getNumber(String name, long defaultValue, long max) {
    String text = parameters.get(name);
    if (text != null && (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > max)) {
      throw new IllegalArgumentException(
          name + " must be a number from 0 to " + max + ", but is '" + text + "'");
    }
    return text == null ? defaultValue : Long.parseLong(text);
  }

  InputStream openBody() {
    return new LimitedBody(exchange.getRequestBody());
  }

  <T> T readJson(Class<T> type) throws IOException {
    T value = JSON.readValue(openBody().readAllBytes(), type);
    if (value == null) {
      throw new IllegalArgumentException("the body must be a JSON object");
    }
    return value;
  }

  void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  void sendJson(int status, Object body) throws IOException {
    sendBytes(status, "application/json", (JSON.writeValueAsString(body) + "\n").getBytes(UTF_8));
  }

  void sendBytes(int status, String contentType, byte[] body) throws IOException {
    if (status == 200) {
      checkCredential();
    }
    setHeader("Content-Type", contentType);
    setHeader("X-Content-Type-Options", "nosniff");
    // Closing a connection with unread input resets it, and the client would lose the response.
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }
}
