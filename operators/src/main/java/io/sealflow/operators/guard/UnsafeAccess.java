package io.sealflow.operators.guard;

import java.lang.reflect.Field;

/** Reaches private fields of the JDK. Nodes run only on one feature release, which fixes them. */
final class UnsafeAccess {
  private final Class<?> type;
  private final Object unsafe;

  UnsafeAccess() throws ReflectiveOperationException {
    type = Class.forName("sun.misc.Unsafe");
    Field instance = type.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    unsafe = instance.get(null);
  }

  Object readStaticField(Field field) throws ReflectiveOperationException {
    return type.getMethod("getObject", Object.class, long.class)
        .invoke(
            unsafe,
            type.getMethod("staticFieldBase", Field.class).invoke(unsafe, field),
            type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, field));
  }

  /** Sets the int {@code field} of each of {@code objects} in which it is 0 to the index plus 1. */
  void numberObjects(Field field, Object[] objects) throws ReflectiveOperationException {
    Object offset = type.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
    var compareAndSet =
        type.getMethod("compareAndSwapInt", Object.class, long.class, int.class, int.class);
    for (int index = 0; index < objects.length; index++) {
      compareAndSet.invoke(unsafe, objects[index], offset, 0, index + 1);
    }
  }
}
