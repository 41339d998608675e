import io.sealflow.api.*;
import java.io.*;

/** Sums amount in a long slot and in a stored array, and throws if the sum becomes negative. */
public final class Sums implements Component {
  private InputField amount;
  private LongSlot slotTotal;
  private ObjectSlot<long[]> objectTotal;
  private Output totals;
  private OutputField slotField;
  private OutputField objectField;
  private boolean copiesObject;

  @Override
  public void configure(Configuration configuration) {
    amount = configuration.getInput("payments").getField("amount");
    slotTotal = configuration.declareLong();
    objectTotal = configuration.declareObject(new ArrayCodec());
    totals = configuration.getOutput("totals");
    slotField = totals.getField("slot_total");
    objectField = totals.getField("object_total");
    copiesObject = configuration.getLongParameter("copies_object", 0) == 1;
  }

  @Override
  public void onRecord(Row row, State state) {
    long[] stored = state.getObject(objectTotal);
    long[] total = stored == null ? new long[1] : copiesObject ? stored.clone() : stored;
    total[0] += row.getLong(amount);
    state.setLong(slotTotal, state.getLong(slotTotal) + row.getLong(amount));
    if (state.getLong(slotTotal) < 0) {
      throw new IllegalStateException("the total is negative");
    }
    state.setObject(objectTotal, total);
  }

  @Override
  public void onClose(State state) {
    totals.setLong(slotField, state.getLong(slotTotal)).setLong(objectField, state.getObject(objectTotal)[0]).emit();
  }

  private static final class ArrayCodec implements Codec<long[]> {
    @Override
    public void write(long[] value, DataOutput output) throws IOException {
      output.writeLong(value[0]);
      output.write(new byte[20_000]);
    }

    @Override
    public long[] read(DataInput input) throws IOException {
      long[] value = {input.readLong()};
      input.readFully(new byte[20_000]);
      return value;
    }
  }
}
