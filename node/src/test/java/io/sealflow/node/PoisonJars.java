package io.sealflow.node;

import static io.sealflow.node.PoisonFixture.REMAINING_FAILURES;
import static io.sealflow.node.PoisonFixture.isPoison;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.node.PoisonFixture.Placement;
import io.sealflow.operators.guard.AbortPoints;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The releases of the custom component of {@link PoisonFixture}. */
final class PoisonJars {
  static final int CORRECTED_RELEASE = 3;
  static final int UNREADABLE_RELEASE = 4;
  static final int UNWRITABLE_RELEASE = 5;

  /** Writes another encoding, and reads only that. */
  static final int REENCODING_RELEASE = 6;

  static final int DUAL_ENCODING_RELEASE = 7;

  /** Emits nothing. */
  static final int SILENT_RELEASE = 8;

  /** Fails on the record with {@link #FIRST_BULK_ID}. */
  static final int EARLY_FAILING_RELEASE = 9;

  /** Their codecs throw an undeclared checked exception, a plain error, or ask for a huge array. */
  static final int CHECKED_READ_RELEASE = 10;

  static final int CHECKED_WRITE_RELEASE = 11;
  static final int ERROR_READ_RELEASE = 12;
  static final int HUGE_READ_RELEASE = 13;

  /** Their codecs never return. */
  static final int LOOPING_READ_RELEASE = 14;

  static final int LOOPING_WRITE_RELEASE = 15;

  /** Fails on the third record of a partition, unless its id is odd. */
  static final int STATE_DEPENDENT_RELEASE = 20;

  /** Fails on an even id that follows an odd one in its partition. */
  static final int ORDER_DEPENDENT_RELEASE = 21;

  /** Emits each id {@link #BURST_ROW_COUNT} times, and fails on a poison record. */
  static final int BURST_RELEASE = 0;

  private static final int BURST_ROW_COUNT = 10;

  /** Emits each id {@link #LARGE_BURST_ROW_COUNT} times. */
  static final int LARGE_BURST_RELEASE = 30;

  static final int LARGE_BURST_ROW_COUNT = 2000;

  static final long FIRST_BULK_ID = -100_000;

  private PoisonJars() {}

  /**
   * Emits each id with its number in the partition, or under FOLD only the last number. KEYED_FOLD
   * sums the releases that have processed the records.
   */
  public abstract static class Counter implements Component {
    private final int release;
    private InputField id;
    private LongSlot count;
    private ObjectSlot<Long> lastId;
    private Output out;
    private Placement placement;

    /** Releases from {@link #CORRECTED_RELEASE} on do not fail. */
    protected Counter(int release) {
      this.release = release;
    }

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      placement = Placement.valueOf((String) configuration.getParameters().get("placement"));
      count = placement == Placement.NONE ? null : configuration.declareLong();
      lastId = count == null ? null : configuration.declareObject(new IdCodec(release));
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (release == SILENT_RELEASE) {
        return;
      }
      if (release == EARLY_FAILING_RELEASE && row.getLong(id) == FIRST_BULK_ID) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      if (isPoison(row.getLong(id))
          && release < CORRECTED_RELEASE
          && REMAINING_FAILURES.getAndDecrement() > 0) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      if (release == ORDER_DEPENDENT_RELEASE && isEvenAfterOdd(row, state)) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      for (int index = 0; index < getRowsPerRecord(); index++) {
        countRecord(row, state);
      }
    }

    private int getRowsPerRecord() {
      return switch (release) {
        case BURST_RELEASE -> BURST_ROW_COUNT;
        case LARGE_BURST_RELEASE -> LARGE_BURST_ROW_COUNT;
        default -> 1;
      };
    }

    private boolean isEvenAfterOdd(Row row, State state) {
      return row.getLong(id) % 2 == 0 && !state.isNew() && state.getObject(lastId) % 2 == 1;
    }

    private void countRecord(Row row, State state) {
      if (count != null) {
        state.setLong(count, state.getLong(count) + getIncrement());
        state.setObject(lastId, row.getLong(id));
      }
      if (release == STATE_DEPENDENT_RELEASE
          && state.getLong(count) == 3
          && row.getLong(id) % 2 == 0) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      if (placement != Placement.FOLD && placement != Placement.KEYED_FOLD) {
        emitRow(placement == Placement.CONFLUENT ? 0 : row.getLong(id), state);
      }
    }

    @Override
    public void onClose(State state) {
      emitRow(0, state);
    }

    private int getIncrement() {
      return placement == Placement.KEYED_FOLD && release < STATE_DEPENDENT_RELEASE ? release : 1;
    }

    private void emitRow(long rowId, State state) {
      out.setLong(out.getField("release"), rowId < 0 ? 0 : Math.min(release, CORRECTED_RELEASE));
      out.setLong(out.getField("id"), rowId);
      out.setLong(out.getField("number"), count == null ? 0 : state.getLong(count)).emit();
    }
  }

  private record IdCodec(int release) implements Codec<Long> {
    @Override
    public void write(Long value, DataOutput output) throws IOException {
      if (release == UNWRITABLE_RELEASE) {
        throw new IllegalStateException("cannot write an id");
      }
      if (release == CHECKED_WRITE_RELEASE) {
        throwUndeclared(new CloneNotSupportedException("cannot write an id"));
      }
      if (release == LOOPING_WRITE_RELEASE) {
        loopUntilAborted();
      }
      output.writeBoolean(release == REENCODING_RELEASE);
      output.writeLong(value);
    }

    @Override
    public Long read(DataInput input) throws IOException {
      switch (release) {
        case CHECKED_READ_RELEASE -> throwUndeclared(new ClassNotFoundException("an id"));
        case ERROR_READ_RELEASE -> throw new Error("cannot read an id");
        case HUGE_READ_RELEASE -> throw new OutOfMemoryError("no array can hold an id");
        case LOOPING_READ_RELEASE -> loopUntilAborted();
        default -> {}
      }
      boolean hasOwnEncoding = input.readBoolean() == (release == REENCODING_RELEASE);
      if (release == UNREADABLE_RELEASE || (!hasOwnEncoding && release != DUAL_ENCODING_RELEASE)) {
        throw new IOException("cannot read an id");
      }
      return input.readLong();
    }
  }

  /** Polls as the instrumented classes of a jar do. */
  private static void loopUntilAborted() {
    while (true) {
      AbortPoints.poll();
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUndeclared(Throwable failure) throws T {
    throw (T) failure;
  }

  /** Returns a jar whose class {@code example.Subject} is {@code Counter(release)}. */
  static byte[] createJar(int release) {
    return createJar(Counter.class, release);
  }

  static byte[] createJar(Class<?> superclass, int release) {
    ClassDesc parent = ClassDesc.of(superclass.getName());
    Consumer<CodeBuilder> constructor =
        code ->
            code.aload(0)
                .loadConstant(release)
                .invokespecial(parent, INIT_NAME, MethodTypeDesc.of(CD_void, CD_int))
                .return_();
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      ZipEntry entry = new ZipEntry("example/Subject.class");
      // Equal releases must give equal bytes.
      entry.setTime(0);
      zip.putNextEntry(entry);
      zip.write(
          ClassFile.of()
              .build(
                  ClassDesc.of("example.Subject"),
                  type ->
                      type.withFlags(ClassFile.ACC_PUBLIC)
                          .withSuperclass(parent)
                          .withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, constructor)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return jar.toByteArray();
  }
}
