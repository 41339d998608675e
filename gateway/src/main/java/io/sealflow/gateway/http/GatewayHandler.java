package io.sealflow.gateway.http;

import io.sealflow.analyzer.Analysis;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.server.HttpExchange;
import io.sealflow.gateway.server.HttpServer;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Routes the requests of the HTTP API and of the status page. */
public final class GatewayHandler implements HttpServer.Handler {
  /** For writes and for reads. With the memory pools, this bounds the gateway's memory. */
  private static final int MAX_ACTIVE_REQUESTS = 64;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A request that needs no more memory than this reserves none. */
  private static final long SMALL_REQUEST_BYTES = HEAP_BYTES / 16 / MAX_ACTIVE_REQUESTS;

  private static final String PRODUCER = "/v1/sources/([^/]+)/producers/([^/]+)";
  private static final String SUBSCRIPTION = "/v1/sinks/([^/]+)/subscriptions/([^/]+)";

  private static final String KEYS = "/v1/sinks/([^/]+)/keys";
  private static final int KEYS_SEGMENT_COUNT = 5;
  private static final Pattern LOOKUP_PATH = Pattern.compile(KEYS + "(/.*)?");

  private interface Endpoint {
    void serve(Request request, String first, String second)
        throws IOException, InterruptedException;
  }

  private record Route(String method, Pattern path, List<String> parameters, Endpoint endpoint) {
    Route(String method, String path, List<String> parameters, Endpoint endpoint) {
      this(method, Pattern.compile(path), parameters, endpoint);
    }
  }

  private final Supplier<SealflowClient> connector;
  private final Function<Bundle, Analysis> analyzer;
  private final Function<SSLSession, @Nullable String> refusalFinder;
  private final BooleanSupplier areRevocationsCurrent;

  // Separate, so that reads that wait for records cannot block the writes that cause them.
  private final Semaphore readPermits = new Semaphore(MAX_ACTIVE_REQUESTS, true);
  private final Semaphore writePermits = new Semaphore(MAX_ACTIVE_REQUESTS, true);

  /** Leaves write and read permits to the requests that need no controller. */
  private final FailFastSemaphore controllerPermits =
      new FailFastSemaphore(
          MAX_ACTIVE_REQUESTS / 2,
          "earlier requests are still waiting for the controllers or for a session; repeat the request");

  /** Separate, so that stalled sessions cannot block reads by subscription. */
  private final FailFastSemaphore subscriptionReadPermits =
      new FailFastSemaphore(
          MAX_ACTIVE_REQUESTS / 4,
          "earlier reads are still waiting for the controllers; repeat the request");

  private final FailFastSemaphore reportPermits =
      new FailFastSemaphore(
          MAX_ACTIVE_REQUESTS / 16,
          "earlier reports are still waiting for the controllers; repeat the request");

  private final RequestAdmission admission = new RequestAdmission(HEAP_BYTES);
  private final UploadMemory uploadMemory = new UploadMemory(HEAP_BYTES / 8);
  private @Nullable List<Route> routes;

  /**
   * Calls {@code connector} at the first request, and again if it has thrown.
   *
   * @param refusalFinder returns why the caller's credential is no longer accepted, or null
   * @param areRevocationsCurrent whether {@code refusalFinder} knows all that preceded this process
   */
  public GatewayHandler(
      Supplier<SealflowClient> connector,
      Function<Bundle, Analysis> analyzer,
      Function<SSLSession, @Nullable String> refusalFinder,
      BooleanSupplier areRevocationsCurrent) {
    this.areRevocationsCurrent = areRevocationsCurrent;
    this.refusalFinder = refusalFinder;
    this.connector = connector;
    this.analyzer = analyzer;
  }

  @Override
  public void handleExchange(HttpExchange exchange) throws IOException {
    SSLSession session = exchange.getSslSession();
    Request request =
        new Request(exchange, Credential.getPrincipal(session), () -> refusalFinder.apply(session));
    Semaphore permits = exchange.getMethod().equals("GET") ? readPermits : writePermits;
    boolean isLookup = LOOKUP_PATH.matcher(exchange.getUri().getRawPath()).matches();
    MemorySemaphore.Reservation admitted = null;
    try {
      try {
        request.checkCredential();
        refuseCrossSiteRequest(exchange);
        request.receiveFirstChunk();
        admitted = admission.admitRequest(exchange, request, isLookup);
        request.receiveBody(uploadMemory);
        if (!areRevocationsCurrent.getAsBoolean()) {
          throw new HttpFailure(
              503, "UNAVAILABLE", "the gateway has not joined the cluster; repeat the request");
        }
        // A lookup reserves its own memory, and must not queue behind reads that wait for records.
        if (!isLookup) {
          request.acquirePermit(permits);
        }
        request.checkCredential();
        dispatchRequest(request, exchange.getMethod(), exchange.getUri().getRawPath());
      } catch (IOException | InterruptedException | RuntimeException exception) {
        HttpFailure failure = HttpFailure.fromException(exception);
        request.sendJson(
            failure.getStatus(),
            new TreeMap<>(
                Map.of(
                    "code", failure.getCode(), "message", String.valueOf(failure.getMessage()))));
      } finally {
        request.releasePermit();
      }

      request.writeResponse();
    } finally {
      request.releaseMemory();
      if (admitted != null) {
        admitted.shrinkTo(0);
      }
    }
  }

  /** A browser presents its client certificate also for requests that other sites trigger. */
  private static void refuseCrossSiteRequest(HttpExchange exchange) {
    String site = exchange.getHeader("Sec-Fetch-Site");
    if (site != null && !site.equals("none") && !site.equals("same-origin")) {
      throw new HttpFailure(403, "PERMISSION_DENIED", "pages of other sites may not call this API");
    }
  }

  private void dispatchRequest(Request request, String method, String path)
      throws IOException, InterruptedException {
    for (Route route : getRoutes()) {
      Matcher matcher = route.path.matcher(path);
      if (route.method.equals(method) && matcher.matches()) {
        request.parseParameters(route.parameters);
        route.endpoint.serve(request, decodeSegment(matcher, 1), decodeSegment(matcher, 2));
        return;
      }
    }
    throw new HttpFailure(404, "NOT_FOUND", "there is no endpoint " + method + " " + path);
  }

  private static String decodeSegment(Matcher path, int group) {
    return group > path.groupCount() ? "" : PercentEncoding.decodePathSegment(path.group(group));
  }

  /**
   * Returns the segments after {@link #KEYS}, each of which may be empty or hold an encoded slash.
   */
  private static List<@Nullable String> decodeKey(Request request) {
    return Arrays.stream(request.getRawPath().split("/", -1))
        .skip(KEYS_SEGMENT_COUNT)
        .<@Nullable String>map(PercentEncoding::decodePathSegment)
        .toList();
  }

  private static Endpoint limitControllerCalls(FailFastSemaphore permits, Endpoint endpoint) {
    return (request, first, second) -> {
      try (var _ = permits.acquirePermit()) {
        request.checkCredential();
        endpoint.serve(request, first, second);
      }
    };
  }

  private static List<Route> createLookupRoutes(
      SealflowClient client, MemorySemaphore responseMemory) {
    LookupEndpoints lookups =
        new LookupEndpoints(client, HEAP_BYTES / 16, SMALL_REQUEST_BYTES, responseMemory);
    return List.of(
        new Route(
            "GET",
            KEYS + "/.*",
            LookupEndpoints.PARAMETERS,
            (request, sink, _) -> lookups.lookUpKey(request, sink, decodeKey(request))),
        new Route(
            "POST",
            KEYS,
            LookupEndpoints.PARAMETERS,
            (request, sink, _) -> lookups.lookUpKeys(request, sink)));
  }

  private synchronized List<Route> getRoutes() {
    if (routes == null) {
      SealflowClient client = connector.get();
      ProducerEndpoints producers =
          new ProducerEndpoints(
              client,
              new MemorySemaphore(HEAP_BYTES / 5, SMALL_REQUEST_BYTES),
              controllerPermits,
              new EventPermits(new MemorySemaphore(HEAP_BYTES / 16, 0)));
      MemorySemaphore responseMemory = new MemorySemaphore(HEAP_BYTES / 3, SMALL_REQUEST_BYTES);
      SinkEndpoints sinks = new SinkEndpoints(client, responseMemory, subscriptionReadPermits);
      StatusEndpoints status = new StatusEndpoints(client, analyzer);
      routes = new ArrayList<>(createLookupRoutes(client, responseMemory));
      Collections.addAll(
          routes,
          new Route("GET", "/", List.of(), (request, _, _) -> status.sendPage(request)),
          new Route("GET", "/v1/status", List.of(), (request, _, _) -> status.sendStatus(request)),
          new Route(
              "GET",
              "/report",
              List.of(),
              limitControllerCalls(reportPermits, (request, _, _) -> status.sendReport(request))),
          new Route("GET", PRODUCER, List.of(), producers::describeProducer),
          new Route("PUT", PRODUCER, List.of("previous_epoch"), producers::openSession),
          new Route(
              "POST",
              PRODUCER + "/events",
              List.of("first_sequence", "session"),
              producers::saveEvents),
          new Route("POST", PRODUCER + "/seal", List.of("session"), producers::saveMark),
          new Route(
              "GET",
              "/v1/sinks/([^/]+)",
              List.of("cursor", "subscription", "limit", "wait_ms", "decimals"),
              (request, sink, _) -> sinks.readRecords(request, sink)),
          new Route(
              "PUT",
              SUBSCRIPTION,
              List.of("cursor"),
              limitControllerCalls(controllerPermits, sinks::commitSubscription)),
          new Route(
              "DELETE",
              SUBSCRIPTION,
              List.of(),
              limitControllerCalls(controllerPermits, sinks::deleteSubscription)));
    }
    return routes;
  }
}
