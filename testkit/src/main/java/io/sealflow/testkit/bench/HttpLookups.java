package io.sealflow.testkit.bench;

import io.sealflow.client.Cursor;
import io.sealflow.protocol.env.NodeSpec;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One kept-alive connection to a gateway. A general client would cost more than the gateway. */
final class HttpLookups implements Closeable {
  private static final String LENGTH_HEADER = "content-length:";
  private static final Pattern BODY =
      Pattern.compile(
          "\\{\"record\":(.*),\"complete_before\":(?:null|\"(.*)\"),\"cursor\":\"(.*)\"}\n");

  private record Answer(String record, @Nullable Instant completeBefore, Cursor cursor)
      implements AnswerChecker.Answer {
    @Override
    public String formatRecord() {
      return record;
    }

    @Override
    public @Nullable Instant getCompleteBefore() {
      return completeBefore;
    }

    @Override
    public Cursor getCursor() {
      return cursor;
    }
  }

  private final Socket socket;
  private final InputStream input;
  private final String sink;
  private final String host;
  private final Map<String, Cursor> cursors;

  /** {@code cursors} is shared, so that equal texts give one object. */
  HttpLookups(SSLContext tls, NodeSpec gateway, String sink, Map<String, Cursor> cursors)
      throws IOException {
    this.sink = sink;
    this.cursors = cursors;
    host = gateway.host();
    socket = tls.getSocketFactory().createSocket(host, gateway.httpPort());
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Returns null if the gateway has answered with an error. */
  AnswerChecker.@Nullable Answer lookUpKey(long merchant) throws IOException {
    String request =
        "GET /v1/sinks/" + sink + "/keys/" + merchant + " HTTP/1.1\r\nHost: " + host + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    int length = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.regionMatches(true, 0, LENGTH_HEADER, 0, LENGTH_HEADER.length())) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()).strip());
      }
    }
    Matcher body = BODY.matcher(new String(input.readNBytes(length), StandardCharsets.UTF_8));
    if (!body.matches()) {
      return null;
    }
    String time = body.group(2);
    return new Answer(
        body.group(1),
        time == null ? null : Instant.parse(time),
        cursors.computeIfAbsent(body.group(3), Cursor::parse));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next; (next = input.read()) != '\n'; line.append((char) next)) {
      if (next < 0) {
        throw new EOFException("the gateway has closed the connection");
      }
    }
    return line.toString().strip();
  }
}
