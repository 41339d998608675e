package io.sealflow.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256 << 10, (5 << 20) + 1})
  void transfersBodiesWithALengthOrInChunks(int size) throws Exception {
    byte[] body = new byte[size];
    new Random(size).nextBytes(body);
    try (HttpServer server = startServer(HttpServerTest::echoBody);
        HttpClient client = HttpClient.newHttpClient()) {
      for (var publisher :
          List.of(
              BodyPublishers.ofByteArray(body),
              BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))) {
        var request =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort()))
                .expectContinue(true)
                .POST(publisher);

        assertThat(
                Arrays.mismatch(
                    client.send(request.build(), BodyHandlers.ofByteArray()).body(), body))
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void keepsHundredsOfConnectionsAndAnswersPipelinedRequestsInOrder() throws IOException {
    try (HttpServer server = startServer(HttpServerTest::echoBody)) {
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < 300; index++) {
        sockets.add(sendText(server, "POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"));
        assertThat(sockets.getLast().getInputStream().read()).isEqualTo('H');
      }
      for (Socket socket : sockets) {
        String requests =
            "POST / HTTP/1.1\r\nContent-Length: 6\r\n\r\nsecond"
                + "POST / HTTP/1.1\r\nContent-Length: 5\r\nConnection: close\r\n\r\nthird";
        socket.getOutputStream().write(requests.getBytes(UTF_8));

        assertThat(readUntilClosed(socket)).containsSubsequence("first", "second", "third");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text\r\n\r\n",
        "GET /a|b HTTP/1.0\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: x\r\n\r\n"
      })
  void refusesAMalformedRequest(String request) throws IOException {
    try (HttpServer server = startServer(HttpServerTest::echoBody)) {
      assertThat(readUntilClosed(sendText(server, request))).startsWith("HTTP/1.1 400");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 9\r\n\r\npart",
        "Transfer-Encoding: chunked\r\n\r\n4\r\npart\r\n"
      })
  void truncatedBodyHasNoEnd(String rest) throws IOException {
    CompletableFuture<Boolean> hasEnded = new CompletableFuture<>();
    HttpServer.Handler handler =
        exchange -> {
          try {
            hasEnded.complete(readBody(exchange).length >= 0);
          } finally {
            hasEnded.complete(false);
          }
        };
    try (HttpServer server = startServer(handler)) {
      sendText(server, "POST / HTTP/1.1\r\n" + rest).close();

      assertThat(hasEnded).succeedsWithin(TIMEOUT).isEqualTo(false);
    }
  }

  @Test
  void handlerLearnsThatItsClientHasDisconnected() throws IOException {
    CompletableFuture<Void> disconnection = new CompletableFuture<>();
    HttpServer.Handler handler =
        exchange -> {
          readBody(exchange);
          while (exchange.isClientConnected()) {
            LockSupport.parkNanos(1_000_000);
          }
          disconnection.complete(null);
        };
    try (HttpServer server = startServer(handler)) {
      sendText(server, "GET / HTTP/1.1\r\n\r\n").close();

      assertThat(disconnection).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void stopsReadingFromAClientThatReadsNoResponseAndThenResumes() throws Exception {
    String body = "x".repeat(8 << 10);
    String request = "POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    int requestCount = 16_000;
    try (HttpServer server = startServer(HttpServerTest::echoBody);
        Socket socket = sendText(server, "")) {
      FutureTask<Void> upload =
          new FutureTask<>(
              () -> {
                for (int index = 0; index < requestCount; index++) {
                  socket.getOutputStream().write(request.getBytes(UTF_8));
                }
                socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
                return null;
              });
      Thread.startVirtualThread(upload);

      assertThat(upload)
          .failsWithin(Duration.ofSeconds(3))
          .withThrowableOfType(TimeoutException.class);

      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isGreaterThan((long) requestCount * request.length());
      assertThat(upload).succeedsWithin(TIMEOUT);
    }
  }

  static Stream<String> createStalledRequests() {
    String cursor = "a".repeat(100_000);
    return Stream.of(
        "",
        "GET /" + cursor,
        "GET /" + cursor + " HTTP/1.1\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\npart");
  }

  @ParameterizedTest
  @MethodSource("createStalledRequests")
  void closesTheLongestWaitingConnectionsBeyondItsCapacity(String stalledRequest) throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    CompletableFuture<Void> release = new CompletableFuture<>();
    HttpServer.Handler handler =
        exchange -> {
          if (exchange.getUri().getPath().equals("/busy")) {
            started.countDown();
            release.join();
          }
          echoBody(exchange);
        };
    List<Socket> sockets = new ArrayList<>();
    try (HttpServer server = startSmallServer(handler);
        Socket busy = sendText(server, "GET /busy HTTP/1.0\r\n\r\n");
        Socket oldest = sendText(server, stalledRequest)) {
      started.await();
      // Below the timeouts, which would close the connection too.
      long deadlineNanos = System.nanoTime() + HttpExchange.TRANSFER_TIMEOUT.toNanos() * 2 / 3;
      while (!isClosed(oldest)) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
        var _ = catchIOException(() -> sockets.add(sendText(server, stalledRequest)));
      }

      release.complete(null);
      assertThat(readUntilClosed(busy)).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void releasesTheMemoryOfEachRequestAndConnection() throws IOException {
    String body = "x".repeat(20_000);
    String request = "POST /%s HTTP/1.1\r\nContent-Length: 20000\r\n\r\n%1$s".formatted(body);
    HttpServer.Handler handler =
        exchange -> exchange.sendText(200, "text/plain", new String(readBody(exchange), UTF_8));
    try (HttpServer server = startSmallServer(handler)) {
      for (int connection = 0; connection < 100; connection++) {
        try (Socket socket = sendText(server, "")) {
          var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
          for (int index = 0; index < (connection == 0 ? 100 : 1); index++) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            assertThat(reader.lines().takeWhile(line -> !line.isEmpty())).isNotEmpty();
            assertThat(reader.skip(body.length())).isEqualTo(body.length());
          }
          socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
          assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 200");
        }
      }
    }
  }

  @Test
  void refusesBodiesBeyondItsCapacityAndKeepsTheirConnections() throws IOException {
    CompletableFuture<Void> release = new CompletableFuture<>();
    HttpServer.Handler handler =
        exchange -> {
          try {
            int length = readBody(exchange).length;
            release.join();
            exchange.sendText(200, "text/plain", "length " + length);
          } catch (HttpExchange.BodyRefusedException _) {
            release.complete(null);
            exchange.sendText(503, "text/plain", "refused");
          }
        };
    String request = "POST / HTTP/1.0\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(60_000);
    try (HttpServer server = startSmallServer(handler)) {
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        sockets.add(sendText(server, request));
      }

      for (Socket socket : sockets) {
        assertThat(readUntilClosed(socket)).containsAnyOf("length 60000", "refused");
      }
    }
  }

  /** Discards input, and waits briefly for more. */
  private static boolean isClosed(Socket socket) throws IOException {
    socket.setSoTimeout(50);
    return !(catchIOException(() -> socket.getInputStream().readAllBytes())
        instanceof SocketTimeoutException);
  }

  private static HttpServer startSmallServer(HttpServer.Handler handler) throws IOException {
    return new HttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, handler, 1 << 20);
  }

  private static HttpServer startServer(HttpServer.Handler handler) throws IOException {
    return new HttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, handler);
  }

  private static Socket sendText(HttpServer server, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void echoBody(HttpExchange exchange) throws IOException {
    exchange.sendResponse(200, "application/octet-stream", readBody(exchange));
  }

  private static byte[] readBody(HttpExchange exchange) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] part = exchange.readBodyPart(); part != null; part = exchange.readBodyPart()) {
      body.write(part);
    }
    return body.toByteArray();
  }
}
