package io.sealflow.testkit.simulation;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.util.List;

/** A custom component that digests a key's records, and emits the digest when the key is idle. */
@SuppressWarnings("NullAway.Init") // configure assigns the handles.
public final class IdleSessions implements Component {
  private static final long IDLE_MILLIS = 150;

  /** Makes a list of three elements take several pages. */
  private static final String ID_PADDING = " ".repeat(700);

  private InputField eventId;
  private InputField eventTime;
  private LongSlot digest;
  private ListSlot<String> pendingIds;
  private Output sessions;

  @Override
  public void configure(Configuration configuration) {
    configuration.enableTimers();
    eventId = configuration.getInput("events").getField("event_id");
    eventTime = configuration.getInput("events").getField("event_time");
    digest = configuration.declareLong();
    pendingIds = configuration.declareList("pending ids", Codec.STRING);
    sessions = configuration.getOutput("sessions");
  }

  @Override
  public void onRecord(Row row, State state) {
    state.getList(pendingIds).add(ID_PADDING + row.getLong(eventId));
    state.setTimer(row.getLong(eventTime) + IDLE_MILLIS);
  }

  /** An even digest starts a chain of timers, which a record may interrupt. */
  @Override
  public void onTimer(long timeMillis, State state) {
    long value = state.getLong(digest);
    for (List<String> ids = state.getList(pendingIds); !ids.isEmpty(); ) {
      value = 31 * value + Long.parseLong(ids.removeFirst().strip());
    }
    sessions.setLong(sessions.getField("digest"), value).emit();
    if (value % 2 == 0 && value != 0) {
      state.setLong(digest, value / 2);
      state.setTimer(timeMillis + IDLE_MILLIS);
    } else {
      state.clear();
    }
  }
}
