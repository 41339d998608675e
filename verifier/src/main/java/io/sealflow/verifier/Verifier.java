package io.sealflow.verifier;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Tests custom components against their annotations. A pass is evidence, not proof. */
public final class Verifier {
  private Verifier() {}

  /** Runs the short pass that precedes a deployment. */
  public static VerificationReport verifyQuickly(Pipeline pipeline, ClassLoader classLoader) {
    return verifyPipeline(pipeline, classLoader, VerificationOptions.QUICK);
  }

  /** Verifies the components in parallel. Each has its own copy of its classes. */
  public static VerificationReport verifyPipeline(
      Pipeline pipeline, ClassLoader classLoader, VerificationOptions options) {
    Analysis analysis = Analyzer.analyze(pipeline);
    return new VerificationReport(
        pipeline.components().stream()
            .filter(Component.Custom.class::isInstance)
            .toList()
            .parallelStream()
            .map(each -> verifyComponent(analysis, (Component.Custom) each, classLoader, options))
            .toList());
  }

  private static VerificationReport.ComponentResult verifyComponent(
      Analysis analysis,
      Component.Custom component,
      ClassLoader classLoader,
      VerificationOptions options) {
    if (component.className() == null) {
      return new VerificationReport.ComponentResult(
          component.getName(), 0, 0, 0, null, List.of("the component has no class"));
    }
    CompletableFuture<VerificationReport.ComponentResult> result = new CompletableFuture<>();
    CallbackPolicy policy =
        new CallbackPolicy(
            options.callbackTimeout(), List.of(), null, result::completeExceptionally);
    // A callback that cannot be aborted keeps its thread, which must not keep the process alive.
    result.completeAsync(
        () -> {
          String className = Objects.requireNonNull(component.className());
          ComponentJars.requirePortableCalls(className, classLoader);
          ComponentJars.requireCompatibleLibraries(className, classLoader);
          return new ComponentVerifier(analysis, component, classLoader, options, policy)
              .verifyComponent();
        },
        task -> Thread.ofPlatform().name("verify-" + component.getName()).daemon().start(task));
    try {
      return result.join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNull(exception.getCause());
      Finding.Kind kind =
          switch (cause) {
            case InvalidComponentException _ -> Finding.Kind.CONFIGURATION;
            case PoisonRecordException _ -> Finding.Kind.TIMEOUT;
            default -> throw exception;
          };
      Finding finding = new Finding(kind, String.valueOf(cause.getMessage()), List.of());
      return new VerificationReport.ComponentResult(
          component.getName(), 0, 0, 0, finding, List.of());
    }
  }
}
