package io.sealflow.worker.input;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.ShardContext;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Passes the seal steps to an engine in order, and reports each one that it finishes. */
public final class StepRunner {
  private final ShardContext context;
  private final StageEngine engine;
  private final LongConsumer onStepFinished;
  private final StepHistograms histograms;
  private @Nullable SealStep nextStep;
  private long appliedStep;
  private boolean isRunning;
  private long sliceCount;

  public StepRunner(
      ShardContext context, StageEngine engine, long appliedStep, LongConsumer onStepFinished) {
    this.context = context;
    this.engine = engine;
    histograms = new StepHistograms(context);
    this.appliedStep = appliedStep;
    this.onStepFinished = onStepFinished;
  }

  public long getAppliedStep() {
    return appliedStep;
  }

  /** Returns whether the engine accepts no call except through {@link #continueStep}. */
  public boolean isRunning() {
    return isRunning;
  }

  public long getSliceCount() {
    return sliceCount;
  }

  /**
   * Returns {@code isComplete}, the result of a slice of queued rows. An incomplete one counts as
   * progress, because slow callbacks can take minutes before an offset advances.
   */
  boolean countSlice(boolean isComplete) {
    sliceCount += isComplete ? 0 : 1;
    return isComplete;
  }

  public void continueStep() {
    sliceCount++;
    if (engine.continueStep()) {
      isRunning = false;
      histograms.finishStep();
      onStepFinished.accept(++appliedStep);
    }
  }

  /** Returns null if the stage reads no steps or this node does not know the next one. */
  @Nullable SealStep getNextStep() {
    if (context.readsSteps() && (nextStep == null || nextStep.number() != appliedStep + 1)) {
      nextStep = context.metadata().getStep(appliedStep + 1);
    }
    return nextStep;
  }

  boolean isRelevant(SealStep step) {
    return context.getStage().needsStep(step);
  }

  /** Starts or skips the next step; returns false if it is not known yet. */
  boolean beginNextStep() {
    SealStep step = getNextStep();
    if (step == null) {
      return false;
    }
    if (isRelevant(step)) {
      histograms.beginStep(step);
      engine.beginStep(step);
      isRunning = true;
    } else {
      appliedStep++;
    }
    return true;
  }
}
