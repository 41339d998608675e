import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/**
 * Exposes the lookups of the Java client as {@code ClientAdapter} does its other calls. That class
 * is also compiled against releases without lookups.
 */
public final class LookupAdapter {
  private static final ObjectMapper JSON = new ObjectMapper();

  private LookupAdapter() {}

  /** Takes the cluster file. Ends when standard input does. */
  public static void main(String[] arguments) throws IOException {
    PrintStream output = System.out;
    System.setOut(System.err);
    try (SealflowClient client = SealflowClient.connect(Path.of(arguments[0]))) {
      var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode request = JSON.readTree(line);
        output.println(JSON.valueToTree(Map.of("id", request.get("id"), "result", lookUpKeys(client, request))));
      }
    }
    Runtime.getRuntime().halt(0);
  }

  private static Map<String, ?> lookUpKeys(SealflowClient client, JsonNode request) {
    if (!request.has("keys")) {
      return Map.of();
    }
    try {
      List<LookupAnswer> answers =
          client
              .openTable(request.get("sink").asText())
              .join()
              .withCursor(request.hasNonNull("cursor") ? Cursor.parse(request.get("cursor").asText()) : null)
              .withWait(Duration.ofMillis(request.get("wait_ms").asLong()))
              .lookUpKeys(request.get("keys").valueStream().map(JsonNode::asLong).toList())
              .join();
      return Map.of("answers", answers.stream().map(LookupAdapter::describeAnswer).toList());
    } catch (CompletionException failure) {
      Throwable cause = failure.getCause();
      Object code = cause instanceof ConsumerException refusal ? refusal.getCode() : cause.getClass().getName();
      return Map.of("error", code, "message", String.valueOf(cause.getMessage()));
    }
  }

  private static Map<String, ?> describeAnswer(LookupAnswer answer) {
    Map<String, Object> description = new HashMap<>();
    description.put("record", answer.getRecord());
    description.put("complete_before", answer.getCompleteBefore() == null ? null : answer.getCompleteBefore().toEpochMilli());
    return description;
  }
}
