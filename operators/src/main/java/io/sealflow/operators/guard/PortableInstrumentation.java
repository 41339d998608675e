package io.sealflow.operators.guard;

import io.sealflow.model.RuleVersion;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Applies {@link CallReplacements} to the calls and method references of one class. */
public final class PortableInstrumentation {
  private static final int BRIDGE_FLAGS =
      ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;

  private final ClassModel model;
  private final CallReplacements replacements;
  private final String bridgePrefix;
  private final List<Consumer<ClassBuilder>> bridges = new ArrayList<>();

  private PortableInstrumentation(
      ClassModel model, CallReplacements replacements, String bridgePrefix) {
    this.model = model;
    this.replacements = replacements;
    this.bridgePrefix = bridgePrefix;
  }

  /**
   * Applies the {@link PortableCalls} of {@code rules}.
   *
   * @param source supplies the class files of the types that the class uses
   */
  public static byte[] instrumentClass(byte[] classBytes, ClassLoader source, RuleVersion rules) {
    return replaceCalls(
        classBytes, source, PortableCalls.getReplacements(rules), "sealflow$portable$");
  }

  static byte[] replaceCalls(
      byte[] classBytes, ClassLoader source, CallReplacements replacements, String bridgePrefix) {
    if (PortableCalls.getMethods(classBytes)
        .allMatch(method -> replacements.findReplacement(method) == null)) {
      return classBytes;
    }
    // A library may name an absent optional dependency, whose code then never runs.
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing(source)
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))
            .cached();
    ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
    var rewriter =
        new PortableInstrumentation(classFile.parse(classBytes), replacements, bridgePrefix);
    return classFile.transformClass(
        rewriter.model,
        new ClassTransform() {
          @Override
          public void accept(ClassBuilder builder, ClassElement element) {
            if (element instanceof MethodModel method) {
              builder.transformMethod(
                  method, MethodTransform.transformingCode(rewriter.createTransform(method)));
            } else {
              builder.with(element);
            }
          }

          @Override
          public void atEnd(ClassBuilder builder) {
            rewriter.bridges.forEach(bridge -> bridge.accept(builder));
          }
        });
  }

  private CodeTransform createTransform(MethodModel method) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        if (method.methodName().equalsString("$deserializeLambda$")) {
          ClassDesc lambda = ClassDesc.of(SerializedLambda.class.getName());
          code.aload(0)
              .loadConstant(model.thisClass().asSymbol())
              .invokestatic(
                  ClassDesc.of(SerializedBridges.class.getName()),
                  "restoreTarget",
                  MethodTypeDesc.of(lambda, lambda, ConstantDescs.CD_Class))
              .astore(0);
        }
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        rewriteElement(code, element);
      }
    };
  }

  private void rewriteElement(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call) {
      findReplacement(call.method())
          .ifPresentOrElse(writer -> writer.accept(code, call.opcode()), () -> code.with(call));
    } else if (element instanceof InvokeDynamicInstruction call) {
      ConstantDesc[] arguments =
          call.invokedynamic().bootstrap().arguments().stream()
              .map(this::rewriteArgument)
              .toArray(ConstantDesc[]::new);
      code.invokedynamic(call.invokedynamic().asSymbol().withArgs(arguments));
    } else {
      code.with(element);
    }
  }

  /** Turns a reference to a replaced method into one to a new static method of this class. */
  private ConstantDesc rewriteArgument(LoadableConstantEntry argument) {
    return argument instanceof MethodHandleEntry handle
        ? findReplacement(handle.reference())
            .map(writer -> addBridge(handle, writer))
            .orElseGet(handle::asSymbol)
        : argument.constantValue();
  }

  private Optional<BiConsumer<CodeBuilder, Opcode>> findReplacement(MemberRefEntry member) {
    return member instanceof FieldRefEntry
        ? Optional.empty()
        : Optional.ofNullable(replacements.findReplacement(member));
  }

  private ConstantDesc addBridge(MethodHandleEntry handle, BiConsumer<CodeBuilder, Opcode> writer) {
    MethodTypeDesc type = handle.asSymbol().invocationType();
    Opcode opcode =
        switch (handle.asSymbol().kind()) {
          case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
          case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
          default -> Opcode.INVOKEVIRTUAL;
        };
    Consumer<CodeBuilder> body =
        code -> {
          if (opcode == Opcode.INVOKESPECIAL) {
            code.new_(type.returnType()).dup();
          }
          for (int index = 0; index < type.parameterCount(); index++) {
            code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
          }
          writer.accept(code, opcode);
          code.return_(TypeKind.from(type.returnType()));
        };
    String name = bridgePrefix + bridges.size() + SerializedBridges.encodeTarget(handle);
    bridges.add(builder -> builder.withMethodBody(name, type, BRIDGE_FLAGS, body));
    Kind kind = model.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC;
    return MethodHandleDesc.ofMethod(kind, model.thisClass().asSymbol(), name, type);
  }
}
