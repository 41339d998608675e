package io.sealflow.testkit.simulation;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * A custom component for each way of taking input, which its parameter {@code style} selects. Each
 * callback first asks the simulation of its thread whether to fail.
 */
@SuppressWarnings("NullAway.Init") // configure assigns the handles.
public abstract class FallibleComponent implements Component {
  /** Decides about callbacks. */
  interface Hook {
    /**
     * Throws if the callback fails. {@code token} is that of the record, or of the timer's last.
     */
    void checkCallback(Call call, long token, int release);
  }

  /**
   * A callback. A row of {@code errors} names it by {@code value}: its record's token, or its
   * timer's key.
   *
   * @param timerMillis the time of a timer, which that row omits; otherwise 0
   */
  record Call(String component, boolean isTimer, long value, long timerMillis) {
    Call withoutTime() {
      return new Call(component, isTimer, value, 0);
    }
  }

  static final ThreadLocal<Hook> HOOK = new ThreadLocal<>();

  private static final String CLASS_NAME = "simulation.Fallible";
  private static final long TIMER_DELAY_MILLIS = 50;

  private final int release;
  private final Map<Input, InputField> tokens = new HashMap<>();
  private String style;
  private InputField key;
  private InputField time;
  private LongSlot digest;
  private LongSlot lastToken;
  private LongSlot lastKey;
  private Output out;

  protected FallibleComponent(int release) {
    this.release = release;
  }

  @Override
  public void configure(Configuration configuration) {
    style = String.valueOf(configuration.getParameters().get("style"));
    configuration.getInputs().forEach(input -> tokens.put(input, input.getField("token")));
    out = configuration.getOutput("out");
    if (!style.equals("stateless")) {
      digest = configuration.declareLong();
    }
    if (style.equals("timed")) {
      configuration.enableTimers();
      key = configuration.getInput("events").getField("key");
      time = configuration.getInput("events").getField("event_time");
      lastToken = configuration.declareLong();
      lastKey = configuration.declareLong();
    }
  }

  @Override
  public void onRecord(Row row, State state) {
    long token = row.getLong(Objects.requireNonNull(tokens.get(row.getInput())));
    boolean isQuery = row.getInput().getName().equals("queries");
    HOOK.get().checkCallback(new Call(style, false, token, 0), token, release);
    switch (isQuery ? "query" : style) {
      case "stateless" -> emitValue(token, release);
      case "query" -> emitValue(token + state.getLong(digest), release);
      case "confluent" -> emitValue(updateDigest(state, 1, 1), release);
      case "folded", "queried" -> updateDigest(state, 1, token);
      // A corrected jar must reproduce the rest of a step or cut, so it cannot emit its release.
      default -> emitValue(updateDigest(state, 31, token), 0);
    }
    if (style.equals("timed")) {
      state.setLong(lastToken, token);
      state.setLong(lastKey, row.getLong(key));
      state.setTimer(row.getLong(time) + TIMER_DELAY_MILLIS);
    }
  }

  @Override
  public void onTimer(long timeMillis, State state) {
    HOOK.get()
        .checkCallback(
            new Call(style, true, state.getLong(lastKey), timeMillis),
            state.getLong(lastToken),
            release);
    emitValue(updateDigest(state, 31, timeMillis), 0);
  }

  @Override
  public void onClose(State state) {
    emitValue(state.getLong(digest), 0);
  }

  private long updateDigest(State state, long factor, long addend) {
    state.setLong(digest, factor * state.getLong(digest) + addend);
    return state.getLong(digest);
  }

  private void emitValue(long value, int emittedRelease) {
    out.setLong(out.getField("value"), value)
        .setLong(out.getField("release"), emittedRelease)
        .emit();
  }

  /** Returns a jar whose class {@link #CLASS_NAME} is this component with {@code release}. */
  static byte[] createJar(int release) {
    ClassDesc parent = ClassDesc.of(FallibleComponent.class.getName());
    MethodTypeDesc parentConstructor = MethodTypeDesc.ofDescriptor("(I)V");
    Consumer<ClassBuilder> builder =
        type ->
            type.withSuperclass(parent)
                .withMethodBody(
                    ConstantDescs.INIT_NAME,
                    ConstantDescs.MTD_void,
                    ClassFile.ACC_PUBLIC,
                    code ->
                        code.aload(0)
                            .loadConstant(release)
                            .invokespecial(parent, ConstantDescs.INIT_NAME, parentConstructor)
                            .return_());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
      ZipEntry entry = new ZipEntry(CLASS_NAME.replace('.', '/') + ".class");
      entry.setTime(0);
      jar.putNextEntry(entry);
      jar.write(ClassFile.of().build(ClassDesc.of(CLASS_NAME), builder));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }
}
