package io.sealflow.testkit.simulation;

import io.sealflow.client.AdminClient;
import io.sealflow.model.Pipeline;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.simulation.FallibleComponent.Call;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes callbacks exceed their limits under faults, while an operator skips their records, deploys
 * corrected jars and raises limits. The sinks must hold what the oracle computes if exactly the
 * callbacks in {@code errors} fail.
 *
 * <p>A permanent failure repeats on every replica, so its record is never delivered. A transient
 * one hits some runs, so replicas stop at different records, and at delivered ones.
 */
final class PoisonScenario {
  private static final Logger LOGGER = LoggerFactory.getLogger(PoisonScenario.class);
  private static final Pattern SKIP_COMMAND = Pattern.compile("skip-record (\\w+)");
  private static final Pattern TOKEN = Pattern.compile("\"token\":(-?\\d+)");
  private static final Pattern KEY = Pattern.compile("\"key\":(-?\\d+)");
  private static final Pattern TIMER = Pattern.compile("the timer at (\\S+)");
  private static final Pattern COMPONENT = Pattern.compile("component '(\\w+)'");
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_FAILING_CALL_COUNT = 6;
  private static final int OPERATIONS_PER_TIMEOUT = 500;

  /** The time without faults after which the operator turns to the next remedy. */
  private static final Duration ESCALATION_DELAY = Duration.ofSeconds(20);

  /** The callbacks with one token. */
  private record Subject(Call call, long token) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final ClusterSimulation run;
  private final Replacer replacer;
  private final AdminClient admin;
  private final boolean hasTransientFailures;
  private final boolean prefersCorrections;
  private final Set<Subject> seenSubjects = new HashSet<>();

  /** The last release that fails for each subject. */
  private final Map<Subject, Integer> permanentFailures = new HashMap<>();

  private final Set<Subject> transientFailures = new HashSet<>();

  /** An earlier failed timer of the same key may have been left to a corrected jar. */
  private final Set<Call> skippedTimers = new HashSet<>();

  private SimulatedPipeline.Variant variant;
  private boolean isInjecting;
  private boolean hasRaisedLimit;
  private long escalationNanos = Long.MAX_VALUE;
  private int quietRoundCount;

  PoisonScenario(Simulation simulation, PipelineCache pipelines, SimulatedPipeline.Variant base) {
    this.simulation = simulation;
    random = simulation.getRandom();
    variant = base.withJarRelease(1);
    SimulatedPipeline pipeline = pipelines.getPipeline(variant);
    run = new ClusterSimulation(simulation, pipelines, pipeline);
    replacer = new Replacer(simulation, run.getCluster(), pipelines, pipeline);
    admin = run.getWorkload().getAdmin();
    hasTransientFailures = random.nextBoolean();
    prefersCorrections = random.nextInt(3) == 0;
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    FallibleComponent.HOOK.set(this::injectFailure);
    addDecisionListener(this::recordSkippedTimer);
    run.startPipeline();
    isInjecting = true;
    scheduleRound();
    run.injectFaults(random.nextInt(8) == 0);
    isInjecting = false;
    escalationNanos = simulation.getElapsedNanos() + ESCALATION_DELAY.toNanos();
    quietRoundCount = 0;
    for (int count = 0; count < 300 && quietRoundCount < 15; count++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    Promise.PROGRESS.require(
        quietRoundCount >= 15,
        () -> "no remedy ends " + run.waitFor("the status", admin.getStatus()).alarms());
    waitUntilBacklogIsSaved();
    List<Tuple> errors = run.waitUntilRead().getRows(Pipeline.ERRORS_SINK);
    run.checkOutputs(
        () -> FallibleComponent.HOOK.set(createOracleHook(errors)),
        () -> FallibleComponent.HOOK.set(this::injectFailure));
    return run.getFaults().getCounts();
  }

  /** The producers' backlog grows for as long as a shard is stopped, so each part has a timeout. */
  private void waitUntilBacklogIsSaved() {
    Workload workload = run.getWorkload();
    workload.finishInputs();
    IntSupplier countOperations =
        () ->
            workload.findUnresolvedInputs().stream()
                .mapToInt(input -> input.getOperations().size() - input.getFirstUnresolvedIndex())
                .sum();
    while (countOperations.getAsInt() > 0) {
      int remainingCount = Math.max(0, countOperations.getAsInt() - OPERATIONS_PER_TIMEOUT);
      run.waitUntil("the producers' outcomes", () -> countOperations.getAsInt() <= remainingCount);
    }
  }

  /** Calls {@code listener} for every decision on every node. */
  void addDecisionListener(Consumer<PoisonDecisions.Decision> listener) {
    run.addMetadataListener(
        change ->
            change
                .getUpdated(PoisonDecisions.class)
                .forEach(shard -> listener.accept(shard.decisions().getLast())));
  }

  private void recordSkippedTimer(PoisonDecisions.Decision decision) {
    String description = decision.record().description();
    Optional<String> time = findGroup(TIMER, description);
    if (decision.correction() == null && time.isPresent()) {
      long key = Long.parseLong(findGroup(KEY, description).orElseThrow());
      long timerMillis = Instant.parse(time.get()).toEpochMilli();
      skippedTimers.add(new Call(decision.record().component(), true, key, timerMillis));
    }
  }

  private void injectFailure(Call call, long token, int release) {
    Subject subject = new Subject(call, token);
    if (seenSubjects.add(subject)
        && isInjecting
        && permanentFailures.size() + transientFailures.size() < MAX_FAILING_CALL_COUNT
        && random.nextInt(100) == 0) {
      if (hasTransientFailures && !call.isTimer() && random.nextBoolean()) {
        transientFailures.add(subject);
      } else {
        permanentFailures.put(subject, variant.jarRelease());
      }
    }
    if (release <= permanentFailures.getOrDefault(subject, 0)
        || (!hasRaisedLimit && transientFailures.contains(subject) && random.nextBoolean())) {
      throw new StackOverflowError();
    }
  }

  /** Returns a hook that turns each skipped callback into an ordinary error. */
  private FallibleComponent.Hook createOracleHook(List<Tuple> errors) {
    List<Call> skipped = new ArrayList<>();
    for (Tuple error : errors) {
      if ("POISON_RECORD".equals(error.get(1))) {
        skipped.add(parseCall(String.valueOf(error.get(0)), String.valueOf(error.get(2))));
      }
    }
    return (call, token, _) -> {
      Subject subject = new Subject(call, token);
      if ((permanentFailures.containsKey(subject) || transientFailures.contains(subject))
          && (!call.isTimer() || skippedTimers.contains(call))
          && skipped.remove(call.withoutTime())) {
        throw new IllegalStateException("skipped");
      }
    };
  }

  private static Call parseCall(String component, String text) {
    Optional<String> token = findGroup(TOKEN, text);
    return new Call(
        component,
        token.isEmpty(),
        Long.parseLong(token.or(() -> findGroup(KEY, text)).orElseThrow()),
        0);
  }

  private static Optional<String> findGroup(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).findFirst();
  }

  private void scheduleRound() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(500, 1500)),
        () -> {
          var _ =
              admin
                  .getStatus()
                  .thenCompose(this::applyRemedy)
                  .whenComplete((_, failure) -> replacer.finishCall(failure, this::scheduleRound));
        });
  }

  private CompletableFuture<?> applyRemedy(ClusterStatus status) {
    List<String> alarms = status.alarms().stream().map(ClusterStatus.Alarm::message).toList();
    alarms.forEach(this::checkAlarm);
    quietRoundCount = alarms.isEmpty() ? quietRoundCount + 1 : 0;
    if (alarms.isEmpty()) {
      return CompletableFuture.completedFuture(status);
    }
    boolean isSkipFutile = simulation.getElapsedNanos() > escalationNanos;
    boolean lacksMemory = alarms.stream().anyMatch(alarm -> alarm.contains("exceed the memory"));
    if (isSkipFutile && (lacksMemory || !transientFailures.isEmpty()) && !hasRaisedLimit) {
      LOGGER.debug("Raising the limit");
      hasRaisedLimit = true;
      escalationNanos = simulation.getElapsedNanos() + ESCALATION_DELAY.toNanos();
      simulation.schedule(Duration.ZERO, run.getCluster()::raiseLimits);
      return CompletableFuture.completedFuture(status);
    }
    if (isSkipFutile || (prefersCorrections && random.nextInt(3) == 0)) {
      variant = variant.withJarRelease(variant.jarRelease() + 1);
      return replacer.replacePipeline(variant, REPLACEMENT_TIMEOUT);
    }
    return CompletableFuture.allOf(
        alarms.stream()
            .flatMap(alarm -> findGroup(SKIP_COMMAND, alarm).stream())
            .distinct()
            .map(this::skipRecord)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The replicas may have restarted since the status, so any refusal is allowed. */
  private CompletableFuture<?> skipRecord(String id) {
    return admin
        .skipRecord(id)
        .handle(
            (_, failure) -> {
              LOGGER.debug(
                  "Skipping {}: {}", id, failure == null ? "accepted" : failure.getMessage());
              return id;
            });
  }

  private void checkAlarm(String alarm) {
    Promise.IDENTICAL_OUTPUT.require(!alarm.contains("not deterministic"), () -> alarm);
    if (alarm.contains("has processed it before, so")) {
      Call call = parseCall(findGroup(COMPONENT, alarm).orElseThrow(), alarm);
      Promise.PROGRESS.require(
          transientFailures.contains(new Subject(call, call.value())),
          () -> "a callback that has never succeeded counts as processed: " + alarm);
    }
  }
}
