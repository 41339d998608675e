package io.sealflow.analyzer.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.model.SealTerm;
import io.sealflow.model.load.PipelineLoader;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SealDelaysTest {
  @Test
  void delayIsThatOfTheRecordThatWaitsLongest() {
    Random random = new Random(1);
    for (int count = 0; count < 200; count++) {
      int markMillis = random.nextInt(1, 9);
      Analysis analysis =
          Analyzer.analyze(
              PipelineLoader.loadText(
                  """
          pipeline: test
          sources:
            events: {fields: {time: timestamp}, derived: {mark: "window(time, '%dms')", first: "window(time + %d, '%dms')"}, seal: [mark]}
          components:
            firsts: {type: deduplicate, input: events, by: [first]}
            seconds: {type: map, input: firsts, add: {second: "window(%s - %d, '%dms')"}}
            counts: {type: aggregate, input: seconds, by: [second], compute: {row_count: count(*)}}
          sinks: [counts]
          """
                      .formatted(
                          markMillis,
                          random.nextInt(20),
                          random.nextInt(1, 16),
                          random.nextBoolean() ? "first" : "time",
                          random.nextInt(20),
                          random.nextInt(1, 16))));

      for (SealTerm term : analysis.getComponent("counts").partitionTerms()) {
        SealTerm.TimeField field = term.getTimeField("second");
        long expected =
            LongStream.range(0, 8 * 15 * 15)
                .map(
                    time ->
                        Math.ceilDiv(field.findClosingTime(field.window().apply(time)), markMillis)
                                * markMillis
                            - time)
                .max()
                .orElseThrow();
        assertThat(new SealDelays(analysis.pipeline()).getDelayMillis(term))
            .as(term.toString())
            .isEqualTo(expected);
      }
    }
  }
}
