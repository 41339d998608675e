package io.sealflow.node.pipeline;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.topology.Bundle;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles the active pipeline version of a node, and that of a running replacement in advance. It
 * compiles off the event loop, which would otherwise miss heartbeats while classes load.
 */
public final class ActivePipeline implements Supplier<@Nullable CompiledPipeline> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActivePipeline.class);

  private static final class Compilation {
    @Nullable CompiledPipeline result;
    @Nullable Throwable failure;
  }

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final CompiledPipeline.Compiler compiler;
  private final Executor executor;
  private final Map<String, Compilation> compilations = new HashMap<>();
  private @Nullable CompiledPipeline pipeline;
  private int pipelineVersion;

  /** Must listen to {@code metadata} before the roles that call {@link #get}. */
  public ActivePipeline(
      NodeContext context,
      ClusterMetadata metadata,
      CompiledPipeline.Compiler compiler,
      Executor executor) {
    this.context = context;
    this.metadata = metadata;
    this.compiler = compiler;
    this.executor = executor;
    metadata.addListener(
        change -> {
          if (pipeline == null || change.affects(RecordKey.Kind.REPLACEMENT)) {
            updatePipeline();
          }
        });
  }

  /**
   * Returns the active version, in the ids of the cluster's topology. It is null while that version
   * is being compiled, and until the metadata is at least as recent as this start of the node.
   */
  @Override
  public @Nullable CompiledPipeline get() {
    return pipeline;
  }

  boolean isCompiled(Deployment deployment) {
    Compilation compilation = compilations.get(deployment.fingerprint());
    return compilation != null && compilation.result != null;
  }

  @Nullable String findCompileError(Deployment deployment) {
    Compilation compilation = compilations.get(deployment.fingerprint());
    return compilation == null || compilation.failure == null
        ? null
        : compilation.failure.toString();
  }

  private void updatePipeline() {
    Deployment deployment = metadata.getDeployment();
    NodeRecord node = metadata.getNode(context.node().id());
    if (deployment == null) {
      return;
    }
    Compilation active = startCompilation(deployment);
    Set<String> neededFingerprints = new HashSet<>(Set.of(deployment.fingerprint()));
    Replacement replacement = metadata.getReplacement();
    if (replacement != null && !replacement.phase().isFinished()) {
      startCompilation(replacement.deployment());
      neededFingerprints.add(replacement.deployment().fingerprint());
    }
    compilations.keySet().retainAll(neededFingerprints);
    if (active.failure != null) {
      throw new IllegalStateException(
          "this node cannot run the deployed pipeline: " + active.failure.getMessage(),
          active.failure);
    }
    PipelineVersions versions = metadata.getVersions();
    if (versions.getActive().number() != pipelineVersion) {
      pipeline = null;
      if (active.result != null && node != null && node.incarnation() == context.incarnation()) {
        pipeline = translateIds(active.result, versions);
        pipelineVersion = versions.getActive().number();
      }
    }
  }

  static CompiledPipeline translateIds(CompiledPipeline compiled, PipelineVersions versions) {
    PipelineVersion version = versions.getActive();

    if (!NextVersion.matchesPlan(versions.topology(), version, compiled.getTopology())) {
      throw new IllegalStateException(
          "this node's plan differs from the deployed one; run the version that deployed it");
    }
    return version.number() == 1
        ? compiled
        : new VersionedPipeline(compiled.startAfter(version.lastEventTimes()), versions);
  }

  private Compilation startCompilation(Deployment deployment) {
    Compilation existing = compilations.get(deployment.fingerprint());
    if (existing != null) {
      return existing;
    }
    Compilation compilation = new Compilation();
    compilations.put(deployment.fingerprint(), compilation);
    Bundle bundle = metadata.decodeBundle(deployment);
    var unused =
        CompletableFuture.supplyAsync(() -> compiler.compile(bundle), executor)
            .whenComplete(
                (compiled, failure) ->
                    context
                        .loop()
                        .execute(() -> finishCompilation(compilation, compiled, failure)));
    return compilation;
  }

  private void finishCompilation(
      Compilation compilation, @Nullable CompiledPipeline compiled, @Nullable Throwable failure) {
    compilation.result = compiled;
    if (failure != null) {
      compilation.failure = requireNonNull(failure.getCause());
      LOGGER.error("Cannot compile a pipeline", compilation.failure);
    }
    updatePipeline();
  }
}
