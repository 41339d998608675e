package io.sealflow.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Scanner;

/** One tab of headless Chromium, controlled by the DevTools protocol over a pipe. */
final class Browser implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Chromium reads commands from descriptor 3, and writes replies to descriptor 4. */
  private static final String COMMAND =
      "TMPDIR=$PWD exec chromium --headless --no-sandbox --disable-gpu --disable-background-networking"
          + " '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --no-proxy-server"
          + " --user-data-dir=profile --remote-debugging-pipe 3<&0 4>&1 >chromium.log 2>&1";

  private final Process process;
  private final Scanner replies;
  private String sessionId = "";
  private int lastCommandId;

  Browser(Path directory) throws IOException {
    process = new ProcessBuilder("sh", "-c", COMMAND).directory(directory.toFile()).start();
    replies = new Scanner(process.getInputStream(), StandardCharsets.UTF_8).useDelimiter("\0");
  }

  static boolean isInstalled() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium")));
  }

  void openPage(URI url) throws IOException {
    JsonNode target = sendCommand("Target.createTarget", Map.of("url", url)).path("targetId");
    sessionId =
        sendCommand("Target.attachToTarget", Map.of("targetId", target, "flatten", true))
            .path("sessionId")
            .asText();
  }

  void setViewport(int width, int height) throws IOException {
    sendCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Returns the value of {@code expression} as text; empty if it is undefined or fails. */
  String evaluate(String expression) throws IOException {
    return sendCommand("Runtime.evaluate", Map.of("expression", expression))
        .at("/result/value")
        .asText();
  }

  @Override
  public void close() {
    ChildProcess.killProcessTree(process);
  }

  private JsonNode sendCommand(String method, Map<String, Object> parameters) throws IOException {
    int id = ++lastCommandId;
    Map<String, Object> command =
        Map.of("id", id, "sessionId", sessionId, "method", method, "params", parameters);
    process
        .outputWriter(StandardCharsets.UTF_8)
        .append(JSON.writeValueAsString(command) + "\0")
        .flush();
    JsonNode reply;
    do {
      reply = JSON.readTree(replies.next());
    } while (reply.path("id").asInt() != id);
    return reply.path("result");
  }
}
