package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Derives the encoding of a type from its declaration. Recursive types are not supported. */
public final class CodecFactory {
  private static final int MAX_PREALLOCATED_ELEMENTS = 1024;

  private static final CodecOverrides OVERRIDES =
      ServiceLoader.load(CodecOverrides.class, CodecFactory.class.getClassLoader())
          .findFirst()
          .orElseThrow();

  private static final Map<Class<?>, Object> ABSENT_VALUES =
      Map.of(
          boolean.class,
          false,
          int.class,
          0,
          long.class,
          0L,
          List.class,
          List.of(),
          Set.class,
          Set.of(),
          Map.class,
          Map.of());

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return OVERRIDES.selectCodec(type, () -> createCodec(type));
        }
      };

  private CodecFactory() {}

  public static Codec getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static Codec createCodec(Class<?> type) {
    Codec scalarCodec = ScalarCodecs.findCodec(type);
    if (scalarCodec != null) {
      return scalarCodec;
    } else if (type.isEnum()) {
      return createEnumCodec(type);
    } else if (type.isRecord()) {
      return createRecordCodec(type);
    } else if (type.isSealed()) {
      return createUnionCodec(type.getPermittedSubclasses());
    }
    throw new IllegalArgumentException("the type " + type.getName() + " has no wire encoding");
  }

  private static Codec createEnumCodec(Class<?> type) {
    Enum<?>[] constants = (Enum<?>[]) type.getEnumConstants();
    List<String> names = Arrays.stream(constants).map(Enum::name).toList();
    int[] firstLevels = new int[constants.length];
    for (Field field : type.getFields()) {
      if (field.isEnumConstant()) {
        firstLevels[names.indexOf(field.getName())] = Revisions.getFirstLevel(field);
      }
    }
    return Codec.<Enum<?>>of(
        Revisions.joinLayouts(names, firstLevels, "|"),
        (value, writer) -> {
          Revisions.requireLevel(firstLevels[value.ordinal()], value, writer);
          writer.writeUnsigned(value.ordinal());
        },
        reader -> constants[reader.readBounded(constants.length - 1)]);
  }

  private static Codec createRevisedCodec(RecordComponent component) {
    Codec codec = createComponentCodec(component.getAnnotatedType());
    SinceRevision since = component.getAnnotation(SinceRevision.class);
    if (since == null) {
      return codec;
    }
    int revision = since.value();
    Object absent = ABSENT_VALUES.get(component.getType());
    return new Codec(
        codec.layout(),
        (value, writer) -> {
          if (writer.getRevision() >= revision) {
            codec.write(value, writer);
          } else if (!since.isOptional() && !Objects.equals(value, absent)) {
            throw new FeatureLevelException(
                component.getDeclaringRecord().getSimpleName() + "." + component.getName(),
                revision,
                writer.getRevision());
          }
        },
        reader -> reader.getRevision() < revision ? absent : codec.read(reader));
  }

  private static Codec createComponentCodec(AnnotatedType type) {
    Codec codec =
        type instanceof AnnotatedParameterizedType parameterized
            ? createContainerCodec(parameterized)
            : getCodec((Class<?>) type.getType());
    if (!type.isAnnotationPresent(Nullable.class)) {
      return codec;
    }
    return new Codec(
        codec.layout() + "?",
        (value, writer) -> {
          writer.writeByte(value == null ? 0 : 1);
          if (value != null) {
            codec.write(value, writer);
          }
        },
        reader -> reader.readBounded(1) == 0 ? null : codec.read(reader));
  }

  private static Codec createContainerCodec(AnnotatedParameterizedType type) {
    Object rawType = ((ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
    if (rawType == List.class) {
      return createCollectionCodec(createComponentCodec(arguments[0]), ArrayList::new);
    } else if (rawType == Set.class) {
      return createCollectionCodec(createComponentCodec(arguments[0]), LinkedHashSet::new);
    } else if (rawType == Map.class) {
      return createMapCodec(createComponentCodec(arguments[0]), createComponentCodec(arguments[1]));
    }
    throw new IllegalArgumentException("the type " + type + " has no wire encoding");
  }

  private static Codec createCollectionCodec(
      Codec elementCodec, IntFunction<Collection<@Nullable Object>> constructor) {
    return Codec.<Collection<@Nullable Object>>of(
        "[" + elementCodec.layout() + "]",
        (elements, writer) -> {
          writer.writeUnsigned(elements.size());
          for (Object element : elements) {
            elementCodec.write(element, writer);
          }
        },
        reader -> {
          int count = reader.readCount();
          var elements = constructor.apply(Math.min(count, MAX_PREALLOCATED_ELEMENTS));
          for (int index = 0; index < count; index++) {
            elements.add(elementCodec.read(reader));
          }
          return elements;
        });
  }

  private static Codec createMapCodec(Codec keyCodec, Codec valueCodec) {
    return Codec.<Map<@Nullable Object, @Nullable Object>>of(
        "[" + keyCodec.layout() + ":" + valueCodec.layout() + "]",
        (map, writer) -> {
          writer.writeUnsigned(map.size());
          for (var entry : map.entrySet()) {
            keyCodec.write(entry.getKey(), writer);
            valueCodec.write(entry.getValue(), writer);
          }
        },
        reader -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            map.put(keyCodec.read(reader), valueCodec.read(reader));
          }
          return map;
        });
  }

  private static Codec createUnionCodec(Class<?>[] variants) {
    Codec[] codecs = Arrays.stream(variants).map(CodecFactory::getCodec).toArray(Codec[]::new);
    int[] firstLevels = getFirstLevels(variants);
    return new Codec(
        "<" + Revisions.joinLayouts(getLayouts(codecs), firstLevels, "|") + ">",
        (value, writer) -> {
          int tag = 0;
          while (!variants[tag].isInstance(value)) {
            tag++;
          }
          Revisions.requireLevel(firstLevels[tag], variants[tag], writer);
          writer.writeUnsigned(tag);
          codecs[tag].write(value, writer);
        },
        reader -> codecs[reader.readBounded(codecs.length - 1)].read(reader));
  }

  public static Codec createRecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Codec[] codecs = new Codec[components.length];
    Field[] fields = new Field[components.length];
    Constructor<?> constructor;
    try {
      for (int index = 0; index < components.length; index++) {
        codecs[index] = createRevisedCodec(components[index]);
        fields[index] = type.getDeclaredField(components[index].getName());
        fields[index].setAccessible(true);
      }
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot inspect the record " + type.getName(), exception);
    }
    return new Codec(
        "(" + Revisions.joinLayouts(getLayouts(codecs), getFirstLevels(components), ",") + ")",
        (value, writer) -> writeRecord(value, fields, codecs, writer),
        reader -> readRecord(constructor, codecs, reader));
  }

  private static int[] getFirstLevels(AnnotatedElement[] elements) {
    return Arrays.stream(elements).mapToInt(Revisions::getFirstLevel).toArray();
  }

  private static List<String> getLayouts(Codec[] codecs) {
    return Arrays.stream(codecs).map(Codec::layout).toList();
  }

  private static void writeRecord(
      @Nullable Object value, Field[] fields, Codec[] codecs, WireWriter writer) {
    for (int index = 0; index < fields.length; index++) {
      try {
        codecs[index].write(fields[index].get(value), writer);
      } catch (IllegalAccessException exception) {
        throw new IllegalStateException("cannot read " + fields[index], exception);
      }
    }
  }

  private static Object readRecord(Constructor<?> constructor, Codec[] codecs, WireReader reader) {
    @Nullable Object[] arguments = new Object[codecs.length];
    for (int index = 0; index < codecs.length; index++) {
      arguments[index] = codecs[index].read(reader);
    }
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException exception) {
      throw new WireFormatException(
          "invalid " + constructor.getName() + ": " + exception.getCause(), exception);
    }
  }
}
