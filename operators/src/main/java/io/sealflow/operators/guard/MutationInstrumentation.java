package io.sealflow.operators.guard;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;

/** Calls {@link MutationTracker} before each instruction that may change an existing object. */
final class MutationInstrumentation implements CodeTransform {
  private static final ClassDesc TRACKER = ClassDesc.of(MutationTracker.class.getName());
  private static final MethodTypeDesc OBJECT_CONSUMER =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);

  private final ClassModel model;
  private final CallEffects effects;

  /** Whether the top of the stack is a function whose mutations are tracked. A label resets it. */
  private boolean hasTrackedFunction;

  MutationInstrumentation(ClassModel model, ClassLoader source) {
    this.model = model;
    effects = new CallEffects(source);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    instrumentElement(code, element);
    if (!(element instanceof LineNumber)) {
      hasTrackedFunction =
          element instanceof InvokeDynamicInstruction call
              && CallEffects.createsTrackedFunction(call, model);
    }
  }

  private void instrumentElement(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call) {
      instrumentCall(code, call);
      return;
    }
    if (element instanceof ArrayStoreInstruction store && store.opcode() == Opcode.AASTORE) {
      passOperand(code, 2, "recordWrite");
    } else if (isMutation(element)) {
      addMutation(code);
    }
    code.with(element);
    if (element instanceof NewReferenceArrayInstruction) {
      passOperand(code, 0, "recordAllocation");
    }
  }

  private boolean isMutation(CodeElement element) {
    return switch (element) {
      case ArrayStoreInstruction _ -> true;
      case FieldInstruction field ->
          field.opcode() == Opcode.PUTSTATIC
              || (field.opcode() == Opcode.PUTFIELD && !isOwnFinalField(field));
      case InvokeDynamicInstruction call -> !CallEffects.isReadOnly(call);
      default -> false;
    };
  }

  /** Only the constructor of a new object assigns such a field. */
  private boolean isOwnFinalField(FieldInstruction access) {
    return access.owner().asSymbol().equals(model.thisClass().asSymbol())
        && model.fields().stream()
            .anyMatch(
                field ->
                    field.fieldName().equalsString(access.name().stringValue())
                        && field.fieldType().equalsString(access.type().stringValue())
                        && field.flags().has(AccessFlag.FINAL));
  }

  private void instrumentCall(CodeBuilder code, InvokeInstruction call) {
    int depth =
        call.typeSymbol().parameterList().stream()
            .mapToInt(type -> TypeKind.from(type).slotSize())
            .sum();
    CallEffects.Effect effect = effects.findEffect(call, hasTrackedFunction);
    switch (effect) {
      case NONE -> {}
      case QUERY, NEW_ITERATOR -> passOperand(code, depth, "recordQuery");
      case LOOKUP -> passOperand(code, depth, "recordLookup");
      case ITERATION, NEW_STREAM -> passOperand(code, depth, "recordWrite");
      case UPDATE -> passOperand(code, depth, "beginUpdate");
      case UNKNOWN -> addMutation(code);
    }
    code.with(call);
    if (effect == CallEffects.Effect.NEW_ITERATOR || effect == CallEffects.Effect.NEW_STREAM) {
      passOperand(code, 0, "recordAllocation");
    } else if (effect == CallEffects.Effect.UPDATE) {
      code.dup().invokestatic(TRACKER, "endUpdate", MethodTypeDesc.ofDescriptor("(Z)V"));
    }
  }

  /** Calls {@code method} with a copy of the reference that is below {@code depth} stack slots. */
  private static void passOperand(CodeBuilder code, int depth, String method) {
    switch (depth) {
      case 0 -> code.dup();
      case 1 -> code.dup2().pop();
      case 2 -> code.dup2_x1().pop2().dup_x2();
      default -> {
        addMutation(code);
        return;
      }
    }
    code.invokestatic(TRACKER, method, OBJECT_CONSUMER);
  }

  private static void addMutation(CodeBuilder code) {
    code.invokestatic(TRACKER, "recordMutation", ConstantDescs.MTD_void);
  }
}
