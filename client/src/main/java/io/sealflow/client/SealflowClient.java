package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.writer.FailoverWarmUp;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.NettyEventLoop;
import io.sealflow.transport.NettyNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster: one event loop thread and one socket for each node in use, or a few of
 * both with many producers. Any number of producers, consumers and administration clients can share
 * it.
 */
public final class SealflowClient implements AutoCloseable {
  /** A client that makes no calls must still know a controller after all have been replaced. */
  private static final Duration CONTROLLER_REFRESH_PERIOD = Duration.ofSeconds(2);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final AtomicBoolean IS_WARM_UP_STARTED = new AtomicBoolean();

  private final EventLoop loop;
  private final Network network;
  private final List<NodeSpec> nodes;
  private final String clusterId;
  private final @Nullable Principal principal;
  private final AdminClient adminClient;
  private final NodeLocator nodeLocator;

  /** Completes on the event loop, with the reason, when the nodes refuse the credential. */
  private final CompletableFuture<String> refusal = new CompletableFuture<>();

  private final PendingResults producerOpenings = new PendingResults();
  private final PendingResults consumerCalls = new PendingResults();
  private final Map<Class<?>, Object> services = new HashMap<>();
  private final List<Consumer<RuntimeException>> closeListeners = new ArrayList<>();
  private @Nullable Supplier<SealflowClient> furtherClientFactory;

  /** Creates a client on an event loop and a network that the caller owns, as in a simulation. */
  public SealflowClient(EventLoop loop, Network network, List<NodeSpec> nodes) {
    this(loop, network, nodes, "", null, node -> {});
  }

  private SealflowClient(
      EventLoop loop,
      Network network,
      List<NodeSpec> nodes,
      String clusterId,
      @Nullable Principal principal,
      Consumer<NodeSpec> addressListener) {
    this.clusterId = clusterId;
    this.principal = principal;
    this.loop = loop;
    this.network = network;
    this.nodes = List.copyOf(nodes);
    adminClient = new AdminClient(loop, network, this::getControllerClient);
    nodeLocator = new NodeLocator(loop, this::getControllerClient, addressListener);
  }

  /** Connects with the cluster's administrator credential. */
  public static SealflowClient connect(Path clusterPath) {
    ClusterFile cluster = ClusterFile.read(clusterPath);
    return connect(cluster, Credential.read(cluster.getCredentialFile("admin")));
  }

  /** Connects with the credential in {@code credentialFile}. */
  public static SealflowClient connect(Path clusterPath, Path credentialFile) {
    return connect(ClusterFile.read(clusterPath), Credential.read(credentialFile));
  }

  /**
   * Waits until a controller has accepted {@code credential}, or throws {@code ClusterException}.
   */
  public static SealflowClient connect(ClusterFile cluster, Credential credential) {
    return connect(cluster, credential, cluster.getNodeIds(NodeRole.CONTROLLER));
  }

  /** Waits until one of {@code nodeIds} has accepted {@code credential}. */
  public static SealflowClient connect(
      ClusterFile cluster, Credential credential, List<Integer> nodeIds) {
    Connection connection = createConnection(cluster, credential, "sealflow-client");
    SealflowClient client = connection.client;
    NettyNetwork network = connection.network;
    client.furtherClientFactory = () -> client.startFurtherClient(cluster, credential);
    // A server that refuses the credential first may itself turn out to be revoked.
    CompletableFuture<String> initialRefusal = new CompletableFuture<>();
    network.setRefusalListener(initialRefusal::complete);
    try {
      network.connectToAny(nodeIds, CONNECT_TIMEOUT).join();
    } catch (CompletionException exception) {
      client.close();
      if (initialRefusal.isDone()) {
        throw new ClusterException(initialRefusal.join(), exception);
      }
      throw (ClusterException) Objects.requireNonNull(exception.getCause());
    }
    connection.setListeners(cluster);
    return client;
  }

  /** A client and the network that it owns. */
  private record Connection(SealflowClient client, NettyNetwork network) {
    void setListeners(ClusterFile cluster) {
      client.loop.execute(() -> network.setRefusalListener(client::handleRefusal));
      if (!cluster.getNodeIds(NodeRole.CONTROLLER).isEmpty()) {
        client.loop.execute(
            () -> {
              network.setDialFailureListener(client.nodeLocator::locateNode);
              client.loop.scheduleRepeating(
                  CONTROLLER_REFRESH_PERIOD, client.getControllerClient()::refreshControllers);
            });
      }
    }
  }

  private static Connection createConnection(
      ClusterFile cluster, Credential credential, String threadName) {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    NettyEventLoop loop = new NettyEventLoop(threadName, failure::complete);
    NettyNetwork network = NettyNetwork.createClient(loop, cluster, credential);
    SealflowClient client =
        new SealflowClient(
            loop,
            network,
            cluster.nodes(),
            credential.getClusterId(),
            credential.getPrincipal(),
            network::addNode);
    client.addCloseListener(cause -> loop.close());
    var unused =
        failure.thenAccept(
            cause ->
                client.notifyClosed(
                    new ClusterException("the client has failed: " + cause, cause)));
    return new Connection(client, network);
  }

  /** Starts a client for further producers. Each of the two ends with the other. */
  private SealflowClient startFurtherClient(ClusterFile cluster, Credential credential) {
    Connection connection = createConnection(cluster, credential, "sealflow-producers");
    SealflowClient further = connection.client;
    // All controllers of the cluster file may have been replaced since this client connected.
    var controllers = getControllerClient().findControllers();
    if (controllers != null) {
      further.loop.execute(() -> further.getControllerClient().setControllers(controllers));
    }
    connection.setListeners(cluster);
    further.loop.execute(
        () -> further.addCloseListener(cause -> loop.execute(() -> notifyClosed(cause))));
    addCloseListener(cause -> further.close());
    return further;
  }

  /**
   * Joins the source's producer set, and starts a session that fences all earlier ones of its name.
   */
  public CompletableFuture<Producer> openProducer(ProducerOptions options) {
    return producerOpenings.trackResult(
        startSession(options, SessionStart.OPENING).thenApply(Producer.class::cast));
  }

  /**
   * As {@link #openProducer(ProducerOptions)}, for gateways and connectors. Fails with {@code
   * PRODUCER_FENCED}, and fences nothing, if {@code start} names an outdated epoch.
   */
  public CompletableFuture<ConnectorProducer> openProducer(
      ProducerOptions options, SessionStart start) {
    return producerOpenings.trackResult(startSession(options, start));
  }

  private CompletableFuture<ConnectorProducer> startSession(
      ProducerOptions options, SessionStart start) {
    return CompletableFuture.completedFuture(options)
        .thenComposeAsync(
            unused ->
                getService(ProducerLoops.class, () -> new ProducerLoops(this, furtherClientFactory))
                    .openProducer(options, start),
            loop);
  }

  /** Opens a consumer, as {@link SinkConsumers#open} describes. */
  public CompletableFuture<SinkConsumer> openConsumer(ConsumerOptions options) {
    return openConsumer(options, SubscriptionCreation.ALWAYS);
  }

  /** As {@link #openConsumer(ConsumerOptions)}, with a condition for creating a subscription. */
  public CompletableFuture<SinkConsumer> openConsumer(
      ConsumerOptions options, SubscriptionCreation creation) {
    // Nodes close the connection of such a reader without a reply, which looks like an outage.
    if (principal != null && !principal.canReadSink(options.sink())) {
      return CompletableFuture.failedFuture(
          new ControlException(
              ControlException.Code.PERMISSION_DENIED,
              "%s may not read the sink '%s'"
                  .formatted(
                      principal.isLimitedToSinks() ? principal : "the role " + principal.role(),
                      options.sink())));
    }
    return consumerCalls.trackResult(
        submit(() -> getService(SinkConsumers.class, this::createConsumers))
            .thenCompose(consumers -> consumers.open(options, creation))
            .thenApply(consumer -> consumer.failOnRefusal(refusal, consumerCalls)));
  }

  /**
   * Opens the table of a sink that has a {@code key}. Fails with {@code UNKNOWN_SINK}, {@code
   * NO_KEY} or, after 30 s, {@code UNAVAILABLE}. All tables of one sink and client share their
   * monotonic reads.
   */
  public CompletableFuture<SinkTable> openTable(String sink) {
    return openTable(sink, ConsumerOptions.of(sink).timeout());
  }

  /** As {@link #openTable(String)}, but waits {@code timeout} for the deployed pipeline. */
  public CompletableFuture<SinkTable> openTable(String sink, Duration timeout) {
    if (principal != null && !principal.canReadSink(sink)) {
      return CompletableFuture.failedFuture(
          new ControlException(
              ControlException.Code.PERMISSION_DENIED,
              principal + " may not read the sink '" + sink + "'"));
    }
    ConsumerOptions options = ConsumerOptions.of(sink).withTimeout(timeout);
    return consumerCalls.trackResult(
        submit(() -> getService(SinkConsumers.class, this::createConsumers))
            .thenComposeAsync(consumers -> consumers.waitForPipeline(options), loop)
            .thenApplyAsync(
                done ->
                    new SinkTable(
                        getService(
                                SinkTables.class,
                                () -> new SinkTables(loop, network, getMetadata(), clusterId))
                            .openSession(sink),
                        consumerCalls),
                loop));
  }

  /** Returns the administration client, which needs an administrator's credential. */
  public AdminClient getAdminClient() {
    return adminClient;
  }

  /**
   * Returns this client's copy of the metadata that locates logs. A producer's credential gets only
   * the nodes and the deployment. Event loop only.
   */
  public ClusterMetadata getMetadata() {
    MetadataScope scope =
        principal == null ? MetadataScope.READER : MetadataScope.ofClient(principal);
    return getService(
            MetadataFollower.class,
            () -> {
              MetadataFollower follower =
                  new MetadataFollower(loop, network, getControllerClient(), scope);
              follower.getMetadata().addListener(nodeLocator::handleChange);
              return follower;
            })
        .getMetadata();
  }

  /** Returns the client of the controller leader. Event loop only. */
  public ControllerClient getControllerClient() {
    List<Integer> controllerIds =
        nodes.stream()
            .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
            .map(NodeSpec::id)
            .toList();
    return getService(
        ControllerClient.class, () -> new ControllerClient(loop, network, controllerIds));
  }

  /** Returns an identifier that no other cluster has. */
  public String getClusterId() {
    return clusterId;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the network, which may be used on the event loop only. */
  public Network getNetwork() {
    return network;
  }

  /** Returns the nodes that the cluster file declares. */
  public List<NodeSpec> getNodes() {
    return nodes;
  }

  /**
   * Returns this client's only instance of {@code type}, creating it on first use. A message type
   * has one handler, so the object that sets it is shared in this way. Event loop only.
   */
  public <T> T getService(Class<T> type, Supplier<T> factory) {
    Object service = services.get(type);
    if (service == null) {
      service = factory.get();
      services.put(type, service);
    }
    return type.cast(service);
  }

  /** Runs {@code task} on the event loop. An exception fails the result and not the client. */
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop);
  }

  /** Calls {@code listener} with the cause when this client closes or fails. Event loop only. */
  public void addCloseListener(Consumer<RuntimeException> listener) {
    closeListeners.add(listener);
  }

  @Override
  public void close() {
    loop.execute(() -> notifyClosed(new IllegalStateException("the client is closed")));
  }

  /** Event loop only. */
  Producers createProducers(
      ReplayMemory replayMemory, BufferMemory bufferMemory, CallbackExecutor callbacks) {
    if (!IS_WARM_UP_STARTED.getAndSet(true)) {
      var unusedWarmUp = CompletableFuture.runAsync(FailoverWarmUp::linkMessageCode);
    }
    Producers producers =
        new Producers(
            loop,
            new LogWriters(loop, network, getControllerClient()),
            getControllerClient(),
            replayMemory,
            bufferMemory,
            callbacks);
    closeListeners.add(0, cause -> producers.abortAll("the client was closed"));
    var unused = refusal.thenAccept(producers::abortAll);
    return producers;
  }

  private SinkConsumers createConsumers() {
    ControllerClient controller = getControllerClient();
    FeedClient feeds =
        getService(
            FeedClient.class,
            () -> FeedClient.createForConsumers(loop, network, getMetadata(), controller));
    return new SinkConsumers(loop, feeds, getMetadata(), controller, clusterId);
  }

  private void handleRefusal(String reason) {
    refusal.complete(reason);
    failCalls(new ControlException(ControlException.Code.PERMISSION_DENIED, reason));
  }

  private void failCalls(RuntimeException cause) {
    producerOpenings.failAll(
        new ProducerException(
            ProducerException.Code.OPEN_FAILED, String.valueOf(cause.getMessage())));
    consumerCalls.failAll(cause);
  }

  private void notifyClosed(RuntimeException cause) {
    List<Consumer<RuntimeException>> listeners = List.copyOf(closeListeners);
    closeListeners.clear();
    listeners.forEach(listener -> listener.accept(cause));
    failCalls(cause);
  }
}
