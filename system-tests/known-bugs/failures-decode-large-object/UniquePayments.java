import io.sealflow.api.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;

/** Sends a payment to errors if its id occurred before. */
public final class UniquePayments implements Component {
  private final Codec<HashSet<Long>> codec =
      new Codec<>() {
        @Override
        public void write(HashSet<Long> ids, DataOutput output) throws IOException {
          output.writeInt(ids.size());
          for (long id : ids) {
            output.writeLong(id);
          }
        }

        @Override
        public HashSet<Long> read(DataInput input) throws IOException {
          HashSet<Long> ids = new HashSet<>();
          for (int remaining = input.readInt(); remaining > 0; remaining--) {
            ids.add(input.readLong());
          }
          if (ids.size() == 5000) {
            Files.write(decodeLog, new byte[1], StandardOpenOption.APPEND);
          }
          return ids;
        }
      };

  private Path decodeLog;
  private boolean isReadOnly;
  private InputField paymentId;
  private ObjectSlot<HashSet<Long>> seenIds;
  private Output counts;
  private OutputField paymentCount;

  @Override
  public void configure(Configuration configuration) {
    decodeLog = Path.of((String) configuration.getParameters().get("decode_log"));
    isReadOnly = configuration.getLongParameter("is_read_only", 0) == 1;
    paymentId = configuration.getInput("events").getField("payment_id");
    seenIds = configuration.declareObject(codec);
    counts = configuration.getOutput("counts");
    paymentCount = counts.getField("payment_count");
  }

  @Override
  public void onRecord(Row row, State state) {
    HashSet<Long> ids = state.getObject(seenIds);
    if (ids == null) {
      ids = new HashSet<>();
      state.setObject(seenIds, ids);
    }
    long id = row.getLong(paymentId);
    if (isReadOnly ? ids.contains(id) : ids.remove(id)) {
      throw new IllegalArgumentException("payment_id is a duplicate");
    }
    ids.add(id);
  }

  @Override
  public void onClose(State state) {
    counts.setLong(paymentCount, state.getObject(seenIds).size()).emit();
  }
}
