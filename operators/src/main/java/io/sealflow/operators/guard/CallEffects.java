package io.sealflow.operators.guard;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Classifies the calls of component code by what they can change outside instrumented code. It
 * assumes that the JDK's {@code equals}, {@code hashCode}, {@code toString} and comparisons are
 * read-only.
 */
final class CallEffects {
  enum Effect {
    /** The method is read-only, is instrumented itself, or is covered by the undo log. */
    NONE,
    /** See {@link MutationTracker#recordQuery}. */
    QUERY,
    /** See {@link MutationTracker#recordLookup}. */
    LOOKUP,
    /** A query that returns a new iterator or sequential stream. */
    NEW_ITERATOR,
    /** On such an iterator, the method changes only the receiver. */
    ITERATION,
    /** An {@link #ITERATION} that returns a new stream. */
    NEW_STREAM,
    /** See {@link MutationTracker#beginUpdate}. */
    UPDATE,
    UNKNOWN
  }

  private static final Pattern API_TYPE =
      Pattern.compile("Lio/sealflow/api/(Row|Values|State|Output);");
  private static final Pattern IMMUTABLE_TYPE =
      Pattern.compile(
          "Ljava/lang/(String|Long|Integer|Short|Byte|Double|Float|Boolean|Character|Math|StrictMath);"
              + "|Ljava/util/(Objects|UUID|Locale|Optional(Int|Long|Double)?);|Ljava/time/(Instant|Duration);");
  private static final Pattern READ_ONLY_PARAMETER =
      Pattern.compile(".|\\[?Ljava/lang/(Object|CharSequence);|" + IMMUTABLE_TYPE.pattern());
  private static final Pattern READ_ONLY_CONSTRUCTOR =
      Pattern.compile("Ljava/(lang|util|io)/(Object|Record|\\w*Exception|\\w*Error);");
  private static final Pattern READ_ONLY_BOOTSTRAP =
      Pattern.compile(
          "Ljava/lang/(invoke/(StringConcatFactory|LambdaMetafactory)|runtime/(ObjectMethods|SwitchBootstraps));");
  private static final Pattern QUERY_NAME =
      Pattern.compile(
          "size|length|isEmpty|contains(Key|Value)?|indexOf|lastIndexOf|charAt|cardinality"
              + "|get(First|Last|Key|Value)|peek(First|Last)?|keySet|values|entrySet|toString"
              + "|(first|last|floor|ceiling|lower|higher)(Key|Entry)?");
  private static final Pattern STREAM_TYPE =
      Pattern.compile("Ljava/util/stream/(Int|Long|Double)?Stream;");
  private static final Pattern STREAM_OPERATION_NAME =
      Pattern.compile(
          "filter|map(To(Int|Long|Double|Obj))?|boxed|distinct|sorted|limit|skip|(any|all|none)Match"
              + "|count|sum|average|min|max|find(First|Any)|forEach|toList");

  private final ClassLoader source;
  private final Map<String, Optional<ClassModel>> classesByName = new HashMap<>();

  /** {@code source} must instrument each class that its parent lacks. */
  CallEffects(ClassLoader source) {
    this.source = source;
  }

  static boolean isReadOnly(InvokeDynamicInstruction call) {
    return matchesType(READ_ONLY_BOOTSTRAP, call.bootstrapMethod().owner());
  }

  /** Returns whether {@code call} creates a function that is instrumented or read-only. */
  static boolean createsTrackedFunction(InvokeDynamicInstruction call, ClassModel caller) {
    if (!call.bootstrapMethod().owner().equals(ClassDesc.of(LambdaMetafactory.class.getName()))
        || !(call.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target)) {
      return false;
    }
    if (matchesType(IMMUTABLE_TYPE, target.owner())) {
      return hasReadOnlyParameters(target.invocationType());
    }
    return target.owner().equals(caller.thisClass().asSymbol())
        && caller.methods().stream()
            .anyMatch(
                method ->
                    method.methodName().equalsString(target.methodName())
                        && method.methodType().equalsString(target.lookupDescriptor())
                        && method.flags().has(AccessFlag.PRIVATE)
                        && method.code().isPresent());
  }

  /** With {@code hasTrackedFunction}, the last operand is from {@link #createsTrackedFunction}. */
  Effect findEffect(InvokeInstruction call, boolean hasTrackedFunction) {
    if (isReadOnlyForAnyReceiver(call) || isInstrumented(call.owner().asInternalName(), call)) {
      return Effect.NONE;
    }
    if (call.opcode() == Opcode.INVOKESTATIC || call.opcode() == Opcode.INVOKESPECIAL) {
      return Effect.UNKNOWN;
    }
    return matchesType(STREAM_TYPE, call.owner().asSymbol())
        ? findStreamEffect(call, hasTrackedFunction)
        : findCollectionEffect(call);
  }

  /** Any other function, such as {@code set::remove}, would run without instrumentation. */
  private static Effect findStreamEffect(InvokeInstruction call, boolean hasTrackedFunction) {
    List<ClassDesc> parameters = call.typeSymbol().parameterList();
    boolean hasTrackedArguments =
        (parameters.size() == 1 && hasTrackedFunction)
            || parameters.stream().allMatch(ClassDesc::isPrimitive);
    if (!hasTrackedArguments
        || !STREAM_OPERATION_NAME.matcher(call.name().stringValue()).matches()) {
      return Effect.UNKNOWN;
    }
    return matchesType(STREAM_TYPE, call.typeSymbol().returnType())
        ? Effect.NEW_STREAM
        : Effect.ITERATION;
  }

  private static Effect findCollectionEffect(InvokeInstruction call) {
    String name = call.name().stringValue();
    return switch (name) {
      case "stream" ->
          matchesType(STREAM_TYPE, call.typeSymbol().returnType())
              ? Effect.NEW_ITERATOR
              : Effect.UNKNOWN;
      case "get", "getOrDefault" -> Effect.LOOKUP;
      case "hasNext", "next" -> Effect.ITERATION;
      case "add", "remove" ->
          call.type().equalsString("(Ljava/lang/Object;)Z") ? Effect.UPDATE : Effect.UNKNOWN;
      case "iterator" ->
          call.type().equalsString("()Ljava/util/Iterator;") ? Effect.NEW_ITERATOR : Effect.UNKNOWN;
      default -> QUERY_NAME.matcher(name).matches() ? Effect.QUERY : Effect.UNKNOWN;
    };
  }

  private static boolean isReadOnlyForAnyReceiver(InvokeInstruction call) {
    ClassDesc owner = call.owner().asSymbol();
    if (matchesType(IMMUTABLE_TYPE, owner)) {
      return hasReadOnlyParameters(call.typeSymbol());
    }
    return matchesType(API_TYPE, owner)
        || owner.equals(ClassDesc.of(PortableDefaults.class.getName()))
        || (call.name().equalsString("<init>") && matchesType(READ_ONLY_CONSTRUCTOR, owner));
  }

  /**
   * An override of a class's method is in the same jars. An interface's method may instead be
   * implemented by the JDK, through a superclass or a method reference.
   */
  private boolean isInstrumented(String className, InvokeInstruction call) {
    if (call.opcode() == Opcode.INVOKEINTERFACE) {
      return false;
    }
    ClassModel model = classesByName.computeIfAbsent(className, this::parseClass).orElse(null);
    if (model == null) {
      return false;
    }
    for (MethodModel method : model.methods()) {
      if (method.methodName().equalsString(call.name().stringValue())
          && method.methodType().equalsString(call.type().stringValue())) {
        return method.code().isPresent();
      }
    }
    return model
        .superclass()
        .filter(type -> isInstrumented(type.asInternalName(), call))
        .isPresent();
  }

  private Optional<ClassModel> parseClass(String className) {
    String resource = className + ".class";
    ClassLoader parent = source.getParent();
    if (parent == null || parent.getResource(resource) != null) {
      return Optional.empty();
    }
    try (InputStream input = source.getResourceAsStream(resource)) {
      return input == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(input.readAllBytes()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static boolean hasReadOnlyParameters(MethodTypeDesc method) {
    return method.parameterList().stream().allMatch(type -> matchesType(READ_ONLY_PARAMETER, type));
  }

  private static boolean matchesType(Pattern pattern, ClassDesc type) {
    return pattern.matcher(type.descriptorString()).matches();
  }
}
