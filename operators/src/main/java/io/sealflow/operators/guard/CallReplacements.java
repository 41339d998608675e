package io.sealflow.operators.guard;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Methods whose calls and references {@link PortableInstrumentation} replaces. */
interface CallReplacements {
  /** Returns the writer of the code that replaces a call with a given opcode, or null. */
  @Nullable BiConsumer<CodeBuilder, Opcode> findReplacement(MemberRefEntry method);
}
