import java.nio.file.Path;
import java.util.List;

/**
 * A pipeline and its input, in four parts.
 *
 * @param checkpointedCalls precede the subscriptions' commits and a checkpoint of each replica
 * @param processedCalls have committed output, which no checkpoint of a crashed cluster covers
 * @param savedCalls are acknowledged, but a crashed cluster has not processed them
 * @param remainingCalls are sent by the release that opens the data
 */
record Scenario(
    Path pipelineFile,
    String memory,
    List<Input.Call> checkpointedCalls,
    List<Input.Call> processedCalls,
    List<Input.Call> savedCalls,
    List<Input.Call> remainingCalls) {
  /** Each poison record stops one shard of both components. */
  static final long STOPPED_SHARD_COUNT = 2;

  static Scenario createWithAllStageModes() {
    Input input = new Input();
    return new Scenario(
        Path.of("pipeline.yaml"),
        "256MiB",
        input.addLimits().addMinutes(50).addLimits().addReadings(90_000).addMinutes(45).takeCalls(),
        input.addReadings(900).addMinutes(45).takeCalls(),
        input.addReadings(900).addMinutes(12).takeCalls(),
        input.addMinutes(9).addLimits().addReadings(900).addMinutes(30).addFinalSeals().takeCalls());
  }

  /** The first poison record is skipped before the recording, and the second one after it. */
  static Scenario createWithPoisonRecords() {
    Input input = new Input();
    return new Scenario(
        Path.of("poisoned.yaml"),
        "256MiB",
        input.addEvents(300, 7).addPoisonRecord().addSkips(STOPPED_SHARD_COUNT).takeCalls(),
        input.addEvents(300, 7).addEventSeal().takeCalls(),
        input.addEvents(50, 7).addPoisonRecord().addEvents(50, 7).addEventSeal().takeCalls(),
        input.addSkips(STOPPED_SHARD_COUNT).addEvents(300, 7).addEnd("events").takeCalls());
  }

  /** Most accounts have no event after the checkpoints, so only stored state answers for them. */
  static Scenario createWithEventTimeRules() {
    Input input = new Input();
    return new Scenario(
        Path.of("event-time.yaml"),
        "256MiB",
        input.addEvents(4_000, 500).addEventSeal().addEvents(200, 500).takeCalls(),
        input.addEvents(1_500, 100).addEventSeal().takeCalls(),
        input.addEvents(500, 200).addEventSeal().addEvents(100, 200).takeCalls(),
        input.addEvents(2_000, 300).addEnd("events").takeCalls());
  }

  static Scenario createWithSpilledWindows() {
    Input input = new Input();
    return new Scenario(
        Path.of("spilled.yaml"),
        "192MiB",
        input.addEvents(150_000, 1_000).takeCalls(),
        input.addEventsOfOpenWindows(60).takeCalls(),
        input.addEventsOfOpenWindows(60).takeCalls(),
        input.addEventsOfOpenWindows(60).addEnd("events").addEnd("refunds").takeCalls());
  }
}
