package io.sealflow.verifier;

import io.sealflow.operators.guard.AbortInstrumentation;
import io.sealflow.operators.guard.AbortPoints;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Loads private copies of a component's classes that read the {@link SimulatedClock}, so that even
 * a read of the date changes between two runs. It also collects the constants of their code, which
 * are the values that generated inputs must hit or cross.
 */
final class InstrumentingLoader extends ClassLoader {
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "io.sealflow.api.",
          "org.slf4j.",
          SimulatedClock.class.getName(),
          AbortPoints.class.getName());
  private static final ClassDesc SIMULATED_CLOCK = ClassDesc.of(SimulatedClock.class.getName());
  private static final ClassDesc CLOCK = ClassDesc.of("java.time.Clock");
  private static final MethodTypeDesc RETURNS_LONG = MethodTypeDesc.of(ConstantDescs.CD_long);

  private final ClassLoader source;
  private final Set<Object> constants = new LinkedHashSet<>();

  InstrumentingLoader(ClassLoader source) {
    super("sealflow-verify", getPlatformClassLoader());
    this.source = source;
  }

  /** Returns the Long, Double and String constants of the classes loaded so far. */
  List<Object> getConstants() {
    return List.copyOf(constants);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    return source.getResourceAsStream(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (SHARED_PREFIXES.stream().anyMatch(name::startsWith)) {
      return source.loadClass(name);
    }
    try (InputStream input = source.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          AbortInstrumentation.instrumentClass(input.readAllBytes(), source, this::rewriteElement);
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private void rewriteElement(CodeBuilder code, CodeElement element) {
    if (element instanceof ConstantInstruction instruction) {
      switch (instruction.constantValue()) {
        case Integer value -> constants.add(value.longValue());
        case Long value -> constants.add(value);
        case Double value -> constants.add(value);
        case String value -> constants.add(value);
        default -> {}
      }
    } else if (element instanceof LookupSwitchInstruction instruction) {
      instruction.cases().forEach(each -> constants.add((long) each.caseValue()));
    }
    if (!(element instanceof InvokeInstruction call && rewriteClockCall(code, call))) {
      code.with(element);
    }
  }

  /** Returns false, and writes nothing, if {@code call} does not read the system clock. */
  private static boolean rewriteClockCall(CodeBuilder code, InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    MethodTypeDesc type = call.typeSymbol();
    String method = owner + "." + name;
    if (method.equals("java/lang/System.currentTimeMillis")) {
      code.invokestatic(SIMULATED_CLOCK, "getMillis", RETURNS_LONG);
    } else if (method.equals("java/lang/System.nanoTime")) {
      code.invokestatic(SIMULATED_CLOCK, "getNanos", RETURNS_LONG);
    } else if (method.startsWith("java/time/Clock.system")) {
      code.invokestatic(SIMULATED_CLOCK, "getClock", type);
    } else if (owner.startsWith("java/time/")
        && name.equals("now")
        && !type.parameterList().contains(CLOCK)) {
      code.invokestatic(SIMULATED_CLOCK, "getClock", type.changeReturnType(CLOCK))
          .invokestatic(call.owner().asSymbol(), name, MethodTypeDesc.of(type.returnType(), CLOCK));
    } else if (method.equals("java/util/Date.<init>") && type.parameterCount() == 0) {
      code.invokestatic(SIMULATED_CLOCK, "getMillis", RETURNS_LONG)
          .invokespecial(
              call.owner().asSymbol(), name, type.insertParameterTypes(0, ConstantDescs.CD_long));
    } else {
      return false;
    }
    return true;
  }
}
