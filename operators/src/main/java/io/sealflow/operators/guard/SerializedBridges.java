package io.sealflow.operators.guard;

import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.invoke.SerializedLambda;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * Lets a serializable method reference survive its replacement by a bridge. The class's own code
 * accepts only the original method when it is deserialized, so the bridge's name holds that.
 */
public final class SerializedBridges {
  private static final String SEPARATOR = "$sealflow$target$";

  private SerializedBridges() {}

  /** Returns the end of the name of a bridge that replaces {@code target}. */
  static String encodeTarget(MethodHandleEntry target) {
    String description =
        String.join(
            " ",
            String.valueOf(target.kind()),
            target.reference().owner().asInternalName(),
            target.reference().name().stringValue(),
            target.reference().type().stringValue());
    return SEPARATOR + HexFormat.of().formatHex(description.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns {@code lambda} with the method that its bridge has replaced, if it names a bridge. */
  public static SerializedLambda restoreTarget(SerializedLambda lambda, Class<?> capturingClass) {
    String name = lambda.getImplMethodName();
    int index = name.indexOf(SEPARATOR);
    if (index < 0) {
      return lambda;
    }
    byte[] description = HexFormat.of().parseHex(name.substring(index + SEPARATOR.length()));
    String[] parts = new String(description, StandardCharsets.UTF_8).split(" ", -1);
    return new SerializedLambda(
        capturingClass,
        lambda.getFunctionalInterfaceClass(),
        lambda.getFunctionalInterfaceMethodName(),
        lambda.getFunctionalInterfaceMethodSignature(),
        Integer.parseInt(parts[0]),
        parts[1],
        parts[2],
        parts[3],
        lambda.getInstantiatedMethodType(),
        IntStream.range(0, lambda.getCapturedArgCount())
            .mapToObj(lambda::getCapturedArg)
            .toArray());
  }
}
