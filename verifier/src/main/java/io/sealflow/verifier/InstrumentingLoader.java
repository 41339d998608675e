package io.sealflow.verifier;

import io.sealflow.model.RuleVersion;
import io.sealflow.operators.guard.AbortInstrumentation;
import io.sealflow.operators.guard.AbortPoints;
import io.sealflow.operators.guard.PortableInstrumentation;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.net.URL;
import java.util.Enumeration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
          AbortPoints.class.getPackageName() + ".");

  private final ClassLoader source;
  private final Set<Object> constants = new LinkedHashSet<>();
  private int bridgeCount;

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
  public @Nullable URL getResource(String name) {
    return source.getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return source.getResources(name);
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
          AbortInstrumentation.instrumentClass(
              PortableInstrumentation.instrumentClass(
                  input.readAllBytes(), source, RuleVersion.CURRENT),
              source,
              this::rewriteElement);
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
    if (element instanceof InvokeDynamicInstruction call) {
      code.invokedynamic(
          DynamicCallSiteDesc.of(
              call.bootstrapMethod(),
              call.name().stringValue(),
              call.typeSymbol(),
              call.bootstrapArgs().stream()
                  .map(this::rewriteMethodReference)
                  .toArray(ConstantDesc[]::new)));
      return;
    }
    Consumer<CodeBuilder> replacement =
        element instanceof InvokeInstruction call
            ? ClockCalls.findReplacement(
                call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol())
            : null;
    if (replacement == null) {
      code.with(element);
    } else {
      replacement.accept(code);
    }
  }

  /** Returns {@code argument}, or for a reference to a clock method, one to a generated bridge. */
  private ConstantDesc rewriteMethodReference(ConstantDesc argument) {
    if (!(argument instanceof DirectMethodHandleDesc method)) {
      return argument;
    }
    boolean isConstructor = method.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR;
    MethodTypeDesc type = method.invocationType();
    Consumer<CodeBuilder> replacement =
        ClockCalls.findReplacement(
            method.owner(),
            method.methodName(),
            isConstructor ? type.changeReturnType(ConstantDescs.CD_void) : type);
    if (replacement == null) {
      return argument;
    }
    Consumer<CodeBuilder> body =
        code -> {
          if (isConstructor) {
            code.new_(method.owner()).dup();
          }
          // Every parameter of a clock method is a reference.
          IntStream.range(0, type.parameterCount()).forEach(code::aload);
          replacement.accept(code);
          code.return_(TypeKind.from(type.returnType()));
        };
    ClassDesc bridge = ClassDesc.of("io.sealflow.verifier.ClockBridge" + bridgeCount++);
    byte[] bytes =
        ClassFile.of()
            .build(
                bridge,
                builder ->
                    builder.withMethodBody(
                        "readClock", type, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC, body));
    defineClass(null, bytes, 0, bytes.length);
    return MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, bridge, "readClock", type);
  }
}
