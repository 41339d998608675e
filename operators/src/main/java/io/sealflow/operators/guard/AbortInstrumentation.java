package io.sealflow.operators.guard;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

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
      Map.ofEntries(
          Map.entry("java/util/regex/Pattern.matcher/1", "createMatcher"),
          Map.entry("java/util/regex/Matcher.reset/1", "resetMatcher"),
          Map.entry("java/util/regex/Pattern.matches/2", "matchPattern"),
          Map.entry("java/util/regex/Pattern.asPredicate/0", "createFindPredicate"),
          Map.entry("java/util/regex/Pattern.asMatchPredicate/0", "createMatchPredicate"),
          Map.entry("java/util/regex/Pattern.split/1", "splitText"),
          Map.entry("java/util/regex/Pattern.split/2", "splitText"),
          Map.entry("java/util/regex/Pattern.splitWithDelimiters/2", "splitWithDelimiters"),
          Map.entry("java/util/regex/Pattern.splitAsStream/1", "splitAsStream"),
          Map.entry("java/lang/String.matches/1", "matchString"),
          Map.entry("java/lang/String.replaceAll/2", "replaceAll"),
          Map.entry("java/lang/String.replaceFirst/2", "replaceFirst"),
          Map.entry("java/lang/String.split/1", "splitText"),
          Map.entry("java/lang/String.split/2", "splitText"),
          Map.entry("java/lang/String.splitWithDelimiters/2", "splitWithDelimiters"));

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
      return addPolls(classFile, classBytes, source, firstTransform.andThen(tracking));
    } catch (IllegalArgumentException _) {
      // A method near the size limit may still have space for the polls.
      MutationTracker.recordUntrackedClass();
    }
    try {
      return addPolls(classFile, classBytes, source, firstTransform);
    } catch (IllegalArgumentException _) {
      return classBytes;
    }
  }

  private static byte[] addPolls(
      ClassFile classFile, byte[] classBytes, ClassLoader source, CodeTransform firstTransform) {
    CodeTransform transform =
        firstTransform.andThen(CodeTransform.ofStateful(AbortInstrumentation::new));
    byte[] pollingBytes =
        classFile.transformClass(
            classFile.parse(classBytes), ClassTransform.transformingMethodBodies(transform));
    return PortableInstrumentation.replaceCalls(
        pollingBytes, source, AbortInstrumentation::findRegexReplacement, "sealflow$regex$");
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
    code.with(element);
  }

  private static void addPoll(CodeBuilder code) {
    code.invokestatic(ABORT_POINTS, "poll", ConstantDescs.MTD_void);
  }

  /** Returns null if {@code method} does not start a match. */
  private static @Nullable BiConsumer<CodeBuilder, Opcode> findRegexReplacement(
      MemberRefEntry method) {
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(method.type().stringValue());
    String replacement =
        REGEX_REPLACEMENTS.get(
            method.owner().asInternalName() + "." + method.name() + "/" + type.parameterCount());
    if (replacement == null) {
      return null;
    }
    return (code, opcode) ->
        code.invokestatic(
            ABORT_POINTS,
            replacement,
            opcode == Opcode.INVOKESTATIC
                ? type
                : type.insertParameterTypes(0, method.owner().asSymbol()));
  }
}
