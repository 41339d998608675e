package io.sealflow.testkit.plan;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.time.Duration;

/**
 * A record of the input "write" starts a chain of up to four timers, each of which emits its level,
 * unless a chain is pending and the record's {@code v} is odd. A record of another input emits the
 * current level.
 */
public final class Escalation implements Component {
  private static final long INTERVAL_MILLIS = 17;

  private InputField time;
  private InputField value;
  private LongSlot level;
  private Output output;
  private OutputField outputValue;

  @Override
  public void configure(Configuration configuration) {
    configuration.enableTimers();
    long expiryMillis = (Long) configuration.getParameters().get("expiry_ms");
    if (expiryMillis > 0) {
      configuration.setStateExpiry(Duration.ofMillis(expiryMillis));
    }
    time =
        configuration
            .getInput("write")
            .getField((String) configuration.getParameters().get("time"));
    value = configuration.getInput("write").getField("v");
    level = configuration.declareLong();
    output = configuration.getOutput("out");
    outputValue = output.getField("v");
  }

  @Override
  public void onRecord(Row row, State state) {
    if (!row.getInput().getName().equals("write")) {
      output.setLong(outputValue, state.getLong(level)).emit();
    } else if (state.isNew() || row.getLong(value) % 2 == 0) {
      state.setLong(level, Math.floorMod(row.getLong(value), 4));
      state.setTimer(row.getLong(time) + Math.floorMod(row.getLong(value), 13));
    }
  }

  @Override
  public void onTimer(long timeMillis, State state) {
    long current = state.getLong(level);
    output.setLong(outputValue, current).emit();
    if (current == 0) {
      state.clear();
    } else {
      state.setLong(level, current - 1);
      state.setTimer(timeMillis + INTERVAL_MILLIS);
    }
  }
}
