package io.sealflow.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.ProducerException;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.protocol.control.ControlException;
import java.util.concurrent.CompletionException;

/** Ends a request with a status and the body {@code {"code": ..., "message": ...}}. */
final class HttpFailure extends RuntimeException {
  private final int status;
  private final String code;

  HttpFailure(int status, String code, String message) {
    super(message);
    this.status = status;
    this.code = code;
  }

  static HttpFailure fromException(Throwable exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception) {
      case HttpFailure failure -> failure;
      case CompletionException wrapper when wrapper.getCause() != null ->
          fromException(wrapper.getCause());
      // OPEN_FAILED would ask the client to retry.
      case ProducerException failure
          when failure.getCause() instanceof ControlException refusal
              && refusal.getCode() == ControlException.Code.INVALID_REQUEST ->
          fromException(refusal);
      case ProducerException failure -> fromCode(failure.getCode(), message);
      case ConsumerException failure -> fromCode(failure.getCode(), message);
      case ControlException failure -> fromCode(failure.getCode(), message);
      case JsonProcessingException failure ->
          new HttpFailure(400, "INVALID_REQUEST", failure.getOriginalMessage());
      case IllegalArgumentException _, InputFormatException _, ArithmeticException _ ->
          new HttpFailure(400, "INVALID_REQUEST", message);
      default -> new HttpFailure(503, "UNAVAILABLE", exception.toString());
    };
  }

  static int getStatus(String code) {
    return switch (code) {
      case "INVALID_REQUEST", "INVALID_CURSOR", "NO_KEY", "INVALID_KEY" -> 400;
      case "PERMISSION_DENIED" -> 403;
      case "UNKNOWN_SINK", "NOT_FOUND" -> 404;
      case "WINDOW_SEALED",
          "PRODUCER_FENCED",
          "SEQUENCE_CONFLICT",
          "SUBSCRIPTION_CONFLICT",
          "CONFLICT" ->
          409;
      case "CURSOR_EXPIRED" -> 410;
      case "INVALID_EVENT", "SEAL_REFUSED" -> 422;
      default -> 503;
    };
  }

  int getStatus() {
    return status;
  }

  String getCode() {
    return code;
  }

  private static HttpFailure fromCode(Enum<?> code, String message) {
    return new HttpFailure(getStatus(code.name()), code.name(), message);
  }
}
