package io.sealflow.verifier;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replaces the JDK methods that read the system clock by reads of the {@link SimulatedClock}. */
final class ClockCalls {
  private static final ClassDesc SIMULATED_CLOCK = ClassDesc.of(SimulatedClock.class.getName());
  private static final ClassDesc CLOCK = ClassDesc.of("java.time.Clock");
  private static final MethodTypeDesc RETURNS_LONG = MethodTypeDesc.of(ConstantDescs.CD_long);

  private ClockCalls() {}

  /** Returns the writer of the code that replaces a call, or null if it reads no clock. */
  static @Nullable Consumer<CodeBuilder> findReplacement(
      ClassDesc owner, String name, MethodTypeDesc type) {
    String method = owner.packageName() + "." + owner.displayName() + "." + name;
    if (method.startsWith("java.time.")
        && name.equals("now")
        && !type.parameterList().contains(CLOCK)) {
      return code ->
          code.invokestatic(SIMULATED_CLOCK, "getClock", type.changeReturnType(CLOCK))
              .invokestatic(owner, name, MethodTypeDesc.of(type.returnType(), CLOCK));
    }
    return switch (method) {
      case "java.lang.System.currentTimeMillis" -> ClockCalls::loadMillis;
      case "java.lang.System.nanoTime" ->
          code -> code.invokestatic(SIMULATED_CLOCK, "getNanos", RETURNS_LONG);
      case "java.time.Clock.system",
          "java.time.Clock.systemUTC",
          "java.time.Clock.systemDefaultZone",
          "java.time.Clock.tickMillis",
          "java.time.Clock.tickSeconds",
          "java.time.Clock.tickMinutes",
          "java.time.InstantSource.system" ->
          code -> code.invokestatic(SIMULATED_CLOCK, "getClock", type.changeReturnType(CLOCK));
      case "java.util.Date.<init>" ->
          type.parameterCount() > 0
              ? null
              : code ->
                  loadMillis(code)
                      .invokespecial(
                          owner, name, type.insertParameterTypes(0, ConstantDescs.CD_long));
      case "java.util.Calendar.getInstance", "java.util.GregorianCalendar.getInstance" ->
          code -> setCalendarTime(code.invokestatic(owner, name, type).dup());
      case "java.util.GregorianCalendar.<init>" ->
          type.parameterList().contains(ConstantDescs.CD_int)
              ? null
              : code ->
                  setCalendarTime(duplicateReceiver(code, type).invokespecial(owner, name, type));
      default -> null;
    };
  }

  private static CodeBuilder loadMillis(CodeBuilder code) {
    return code.invokestatic(SIMULATED_CLOCK, "getMillis", RETURNS_LONG);
  }

  /** Consumes the calendar on the stack. */
  private static void setCalendarTime(CodeBuilder code) {
    loadMillis(code)
        .invokevirtual(
            ClassDesc.of("java.util.Calendar"),
            "setTimeInMillis",
            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_long));
  }

  /**
   * Duplicates the object below the arguments, which are all references, of a call of {@code type}.
   */
  private static CodeBuilder duplicateReceiver(CodeBuilder code, MethodTypeDesc type) {
    List<Integer> slots =
        type.parameterList().stream().map(_ -> code.allocateLocal(TypeKind.REFERENCE)).toList();
    slots.reversed().forEach(code::astore);
    code.dup();
    slots.forEach(code::aload);
    return code;
  }
}
