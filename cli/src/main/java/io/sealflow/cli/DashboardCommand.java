package io.sealflow.cli;

import io.sealflow.gateway.http.StatusProxy;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.NettyEventLoop;
import io.sealflow.transport.NettyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Opens the gateways' status page to a browser on this machine. */
@Command(
    name = "dashboard",
    description = "Prints a secret local URL of the live status page, and serves it until stopped.")
final class DashboardCommand implements Callable<Integer> {
  private static final Duration CONNECT_PERIOD = Duration.ofSeconds(1);

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--port", paramLabel = "N", description = "On loopback. Default: a free one.")
  private int port;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterFile cluster = ClusterFile.read(options.getClusterPath());
    Credential credential = options.readCredential(cluster);
    CompletableFuture<Void> failure = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("dashboard", failure::completeExceptionally)) {
      NettyNetwork network = NettyNetwork.createClient(loop, cluster, credential);
      // The controllers report revoked gateways on these connections.
      Runnable connectTask =
          () ->
              cluster.getNodeIds(NodeRole.CONTROLLER).forEach(id -> network.getPeer(id).connect());
      loop.execute(connectTask);
      loop.execute(() -> loop.scheduleRepeating(CONNECT_PERIOD, connectTask));
      try (StatusProxy proxy =
          new StatusProxy(
              ClusterUrlCommand.requireGatewayUrls(cluster),
              credential,
              network::findRefusal,
              port)) {
        Objects.requireNonNull(spec).commandLine().getOut().println(proxy.getUrl());
        failure.get();
      }
    }
    return ExitStatus.SUCCESS;
  }
}
