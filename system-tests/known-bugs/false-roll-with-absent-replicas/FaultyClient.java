import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.log.LogRequests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Opens the log of the producer 'faulty' and rolls it. Arguments: cluster directory, credential file, end offset. */
public final class FaultyClient {
  private static final long WRITER_ID = 1;

  public static void main(String[] arguments) throws Exception {
    SealflowClient client = SealflowClient.connect(Path.of(arguments[0]), Path.of(arguments[1]));
    var description = callController(client, new LogRequests.JoinSource("events", "faulty", true));
    var opened = callController(client, new LogRequests.OpenLog(
        new LogRequests.Session(description.log(), WRITER_ID, 0), description.lastWriterId()));
    var session = new LogRequests.Session(description.log(), WRITER_ID, opened.segment().number());
    java.nio.file.Files.createFile(Path.of(arguments[0], "opened"));
    while (!Path.of(arguments[0], "paused").toFile().exists()) {
      Thread.sleep(10);
    }
    try {
      var rolled = callController(client, new LogRequests.RollLog(
          session, Long.parseLong(arguments[2]), opened.startState(), List.of(), List.of()));
      System.out.println("the empty log now continues at offset " + rolled.segment().startOffset());
    } catch (CompletionException refusal) {
      System.out.println("the roll was refused: " + refusal.getCause());
    }
    System.exit(0);
  }

  private static <R> R callController(SealflowClient client, ControlRequest<R> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    client.submit(() -> client.getControllerClient()
        .call(request, Duration.ofSeconds(20), reply::complete, reply::completeExceptionally));
    return reply.join();
  }
}
