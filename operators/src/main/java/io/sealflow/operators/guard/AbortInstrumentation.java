package io.sealflow.operators.guard;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Makes a class of a component abortable. It polls {@link AbortPoints} at the start of each method
 * and before each backward branch, so that no loop or recursion runs without polling.
 */
public final class AbortInstrumentation implements CodeTransform {
  private static final ClassDesc ABORT_POINTS = ClassDesc.of(AbortPoints.class.getName());

  /**
   * The methods of {@link AbortPoints} by the owner, name and parameter count that they replace.
   */
  private static final Map<String, String> REGEX_REPLACEMENTS =
      Map.of(
          "java/util/regex/Pattern.matcher/1", "createMatcher",
          "java/util/regex/Matcher.reset/1", "resetMatcher",
          "java/util/regex/Pattern.matches/2", "matchPattern",
          "java/lang/String.matches/1", "matchString",
          "java/lang/String.replaceAll/2", "replaceAll",
          "java/lang/String.replaceFirst/2", "replaceFirst");

  private final Set<Label> earlierLabels = new HashSet<>();

  private AbortInstrumentation() {}

  /**
   * Returns {@code classBytes} with polls and {@link MutationInstrumentation}, after {@code
   * firstTransform}. Returns them unchanged if they cannot be transformed, as when a library class
   * names an absent optional dependency.
   *
   * @param source supplies the class files of the types that the class uses
   */
  public static byte[] instrumentClass(
      byte[] classBytes, ClassLoader source, CodeTransform firstTransform) {
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(source)
                    .orElse(ClassHierarchyResolver.defaultResolver())
                    .cached()));
    try {
      CodeTransform tracking = new MutationInstrumentation(classFile.parse(classBytes), source);
      return addPolls(classFile, classBytes, firstTransform.andThen(tracking));
    } catch (IllegalArgumentException _) {
      // A method near the size limit may still have space for the polls.
      MutationTracker.recordUntrackedClass();
    }
    try {
      return addPolls(classFile, classBytes, firstTransform);
    } catch (IllegalArgumentException _) {
      return classBytes;
    }
  }

  private static byte[] addPolls(
      ClassFile classFile, byte[] classBytes, CodeTransform firstTransform) {
    CodeTransform transform =
        firstTransform.andThen(CodeTransform.ofStateful(AbortInstrumentation::new));
    return classFile.transformClass(
        classFile.parse(classBytes), ClassTransform.transformingMethodBodies(transform));
  }

  @Override
  public void atStart(CodeBuilder code) {
    addPoll(code);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof LabelTarget target) {
      earlierLabels.add(target.label());
    } else if (element instanceof BranchInstruction branch
        && earlierLabels.contains(branch.target())) {
      addPoll(code);
    }
    if (!(element instanceof InvokeInstruction call && replaceRegexCall(code, call))) {
      code.with(element);
    }
  }

  private static void addPoll(CodeBuilder code) {
    code.invokestatic(ABORT_POINTS, "poll", ConstantDescs.MTD_void);
  }

  /** Returns false, and writes nothing, if {@code call} does not start a match. */
  private static boolean replaceRegexCall(CodeBuilder code, InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol();
    String replacement =
        REGEX_REPLACEMENTS.get(
            call.owner().asInternalName() + "." + call.name() + "/" + type.parameterCount());
    if (replacement == null) {
      return false;
    }
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    code.invokestatic(
        ABORT_POINTS,
        replacement,
        isStatic ? type : type.insertParameterTypes(0, call.owner().asSymbol()));
    return true;
  }
}
