package io.sealflow.operators.guard;

import io.sealflow.model.RuleVersion;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.charset.Charset;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The JDK methods whose results depend on the platform, and their replacements. The patterns match
 * the owner's internal name, a dot, the method's name and its parameter descriptors.
 */
public final class PortableCalls {
  private static final ClassDesc DEFAULTS = ClassDesc.of(PortableDefaults.class.getName());
  private static final Pattern INEXACT_MATH =
      compilePatterns(
          "java/lang/Math.(a?(sin|cos|tan)h?|atan2|exp|expm1|log|log10|log1p|pow|cbrt|hypot):D+");
  private static final Pattern DEFAULT_GETTER =
      compilePatterns(
          "java/util/(Locale|TimeZone).getDefault:.*",
          "java/time/ZoneId.systemDefault:",
          "java/time/ZoneOffset.systemDefault:",
          "java/nio/charset/Charset.defaultCharset:",
          "java/lang/Thread.getContextClassLoader:");
  private static final Pattern DEFAULT_SETTER =
      compilePatterns("java/util/(Locale|(Simple)?TimeZone).setDefault:.*");
  private static final Pattern ZONE_LOOKUP =
      compilePatterns(
          "java/time/(ZoneId|zone/ZoneRulesProvider).getAvailableZoneIds:",
          "java/util/(Simple)?TimeZone.(getTimeZone|getAvailableIDs|availableIDs):.*");
  private static final Pattern ZONED_CLASS =
      compilePatterns(
          "java/time/(ZoneId|ZonedDateTime|format/DateTimeFormatter\\w*|zone/\\w+).class");
  private static final Pattern TIME_ZONE_CLASS =
      compilePatterns("java/util/(Simple)?TimeZone.class");
  private static final Pattern LOCALIZED_CLASS =
      compilePatterns(
          "java/(text|sql|time/format|lang/reflect)/\\w+.class",
          "java/util/(Date|\\w*Calendar|Scanner|Formatter|Locale|Currency|ResourceBundle).class",
          "java/(time/Clock|io/Print(Stream|Writer)).class");
  private static final Pattern STRING_FORMAT =
      compilePatterns("java/lang/String.(format:Ljava/lang/String;|formatted:).*");

  /** The methods of {@link OrderedCollections} that have the type of the replaced one. */
  private static final Map<String, Pattern> ORDERED_COPIES =
      Map.of(
          "createSet", compilePatterns("java/util/Set.of:\\[Ljava/lang/Object;"),
          "copySet", compilePatterns("java/util/Set.copyOf:.*"),
          "createMapOfEntries", compilePatterns("java/util/Map.ofEntries:.*"),
          "copyMap", compilePatterns("java/util/Map.copyOf:.*"),
          "toUnmodifiableSet", compilePatterns("java/util/stream/Collectors.toUnmodifiableSet:"),
          "toUnmodifiableMap", compilePatterns("java/util/stream/Collectors.toUnmodifiableMap:.*"));

  private static final Pattern UNORDERED_FACTORY =
      compilePatterns(
          "java/util/Set.of:(Ljava/lang/Object;){2,}", "java/util/Map.of:(Ljava/lang/Object;){4,}");

  /** Methods with an overload that takes the default as a last parameter, by its type. */
  private static final Map<Class<?>, Pattern> OVERLOADS =
      Map.of(
          Locale.class,
          compilePatterns(
              "java/lang/String.to(Lower|Upper)Case:",
              "java/time/format/DateTimeFormatter.ofPattern:Ljava/lang/String;",
              "java/time/format/DateTimeFormatterBuilder.toFormatter:",
              "java/text/(NumberFormat|DecimalFormat|\\w+Symbols|Collator|BreakIterator).get(Number|Integer|Currency|Percent|Word|Line|Character|Sentence)?Instance:",
              "java/text/(\\w+Symbols.<init>:|MessageFormat.<init>:Ljava/lang/String;)",
              "java/util/Formatter.<init>:(Ljava/lang/Appendable;)?"),
          Charset.class,
          compilePatterns(
              "java/lang/String.(getBytes:|<init>:\\[B(II)?)",
              "java/(io/InputStreamReader|util/Scanner).<init>:Ljava/io/InputStream;",
              "java/io/OutputStreamWriter.<init>:Ljava/io/OutputStream;"),
          DecimalFormatSymbols.class,
          compilePatterns("java/text/DecimalFormat.<init>:Ljava/lang/String;"),
          ClassLoader.class,
          compilePatterns("java/util/ServiceLoader.load:Ljava/lang/Class;"));

  /** Methods that read the default locale or time zone, and have no replacement. */
  private static final Pattern UNPORTABLE =
      compilePatterns(
          "java/text/(Simple)?DateFormat.(<init>|get\\w*Instance):.*",
          "java/text/(DecimalFormat.<init>:|MessageFormat.format:Ljava/lang/String;.*)",
          "java/util/(Gregorian)?Calendar.(<init>|getInstance):(?!Ljava/util/TimeZone;Ljava/util/Locale;).*",
          "java/util/GregorianCalendar.from:.*",
          "java/(util/Date|sql/(Date|Time|Timestamp)).(<init>:I.*|(toString|valueOf|toLocal\\w+|[gs]et(Year|Month|Date|Day|Hours|Minutes)):.*)");

  private PortableCalls() {}

  /** Returns the methods in {@code classBytes} that depend on the platform even after rewriting. */
  public static Stream<String> findUnportableCalls(byte[] classBytes) {
    return getConstants(classBytes, MethodRefEntry.class)
        .filter(method -> matchesMethod(UNPORTABLE, method))
        .map(method -> method.owner().asInternalName().replace('/', '.') + "." + method.name());
  }

  /** Returns the file names of the classes to which {@code classBytes} refers. */
  public static Stream<String> findUsedClassFiles(byte[] classBytes) {
    return getConstants(classBytes, ClassEntry.class).map(used -> used.asInternalName() + ".class");
  }

  /** Returns whether {@code classBytes} can obtain a named zone of {@code java.time}. */
  public static boolean usesZoneIds(byte[] classBytes) {
    return findUsedClassFiles(classBytes).anyMatch(ZONED_CLASS.asMatchPredicate());
  }

  /** Returns whether the JDK may read the {@link ProcessDefaults} for {@code classBytes}. */
  public static boolean mayReadProcessDefaults(byte[] classBytes) {
    return findUsedClassFiles(classBytes).anyMatch(LOCALIZED_CLASS.asMatchPredicate())
        || getMethods(classBytes).anyMatch(method -> matchesMethod(STRING_FORMAT, method));
  }

  public static boolean usesTimeZones(byte[] classBytes) {
    return findUsedClassFiles(classBytes).anyMatch(TIME_ZONE_CLASS.asMatchPredicate());
  }

  /**
   * Returns whether the current rules replace a call in {@code classBytes} that {@code rules} keep.
   */
  public static boolean hasCorrectedCall(byte[] classBytes, RuleVersion rules) {
    CallReplacements current = getReplacements(RuleVersion.CURRENT);
    CallReplacements earlier = getReplacements(rules);
    return getMethods(classBytes)
        .anyMatch(
            method ->
                current.findReplacement(method) != null && earlier.findReplacement(method) == null);
  }

  static CallReplacements getReplacements(RuleVersion rules) {
    return method -> {
      var added = rules.isAtLeast(RuleVersion.V5) ? findReplacementSinceV5(method) : null;
      return added == null && rules.isAtLeast(RuleVersion.V4) ? findReplacement(method) : added;
    };
  }

  static Stream<MemberRefEntry> getMethods(byte[] classBytes) {
    return getConstants(classBytes, MemberRefEntry.class)
        .filter(member -> !(member instanceof FieldRefEntry));
  }

  private static @Nullable BiConsumer<CodeBuilder, Opcode> findReplacementSinceV5(
      MemberRefEntry method) {
    ClassDesc owner = ClassDesc.of(OrderedCollections.class.getName());
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(method.type().stringValue());
    if (matchesMethod(DEFAULT_SETTER, method)) {
      // A changed default would reach other components, and outlast the jar until a restart.
      return (code, _) -> type.parameterList().forEach(_ -> code.pop());
    }
    for (var copy : ORDERED_COPIES.entrySet()) {
      if (matchesMethod(copy.getValue(), method)) {
        return (code, _) -> code.invokestatic(owner, copy.getKey(), type);
      }
    }
    if (!matchesMethod(UNORDERED_FACTORY, method)) {
      return null;
    }
    return (code, _) -> {
      code.loadConstant(type.parameterCount()).anewarray(ConstantDescs.CD_Object);
      for (int index = type.parameterCount() - 1; index >= 0; index--) {
        // Moves the argument below the array into it.
        code.dup_x1().swap().loadConstant(index).swap().aastore();
      }
      code.invokestatic(
          owner,
          "create" + type.returnType().displayName(),
          MethodTypeDesc.of(type.returnType(), ConstantDescs.CD_Object.arrayType()));
    };
  }

  private static @Nullable BiConsumer<CodeBuilder, Opcode> findReplacement(MemberRefEntry method) {
    String name = method.name().stringValue();
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(method.type().stringValue());
    if (matchesMethod(INEXACT_MATH, method)) {
      return (code, _) -> code.invokestatic(ClassDesc.of("java.lang.StrictMath"), name, type);
    }
    if (matchesMethod(ZONE_LOOKUP, method)) {
      return (code, _) ->
          code.invokestatic(DEFAULTS, "getCallerClass", MethodTypeDesc.of(ConstantDescs.CD_Class))
              .invokestatic(
                  ClassDesc.of(PortableZones.class.getName()),
                  name,
                  type.insertParameterTypes(type.parameterCount(), ConstantDescs.CD_Class));
    }
    if (matchesMethod(STRING_FORMAT, method)) {
      String descriptor = "(Ljava/lang/String;[Ljava/lang/Object;)Ljava/lang/String;";
      return (code, _) ->
          code.invokestatic(DEFAULTS, "formatString", MethodTypeDesc.ofDescriptor(descriptor));
    }
    if (matchesMethod(DEFAULT_GETTER, method)) {
      return (code, opcode) -> {
        if (opcode != Opcode.INVOKESTATIC || type.parameterCount() == 1) {
          code.pop();
        }
        loadDefault(code, type.returnType());
      };
    }
    for (var overload : OVERLOADS.entrySet()) {
      if (matchesMethod(overload.getValue(), method)) {
        ClassDesc parameter = ClassDesc.of(overload.getKey().getName());
        MethodTypeDesc extended = type.insertParameterTypes(type.parameterCount(), parameter);
        return (code, opcode) -> {
          loadDefault(code, parameter);
          code.invoke(opcode, method.owner().asSymbol(), name, extended, false);
        };
      }
    }
    return null;
  }

  private static void loadDefault(CodeBuilder code, ClassDesc type) {
    code.invokestatic(DEFAULTS, "get" + type.displayName(), MethodTypeDesc.of(type));
  }

  private static <T extends PoolEntry> Stream<T> getConstants(byte[] classBytes, Class<T> type) {
    try {
      return StreamSupport.stream(
              ClassFile.of().parse(classBytes).constantPool().spliterator(), false)
          .filter(type::isInstance)
          .map(type::cast);
    } catch (IllegalArgumentException _) {
      // The JVM refuses such a class file with a better message, if it is ever loaded.
      return Stream.empty();
    }
  }

  private static boolean matchesMethod(Pattern pattern, MemberRefEntry method) {
    String type = method.type().stringValue();
    String parameters = type.substring(1, type.indexOf(')'));
    return pattern
        .matcher(method.owner().asInternalName() + "." + method.name() + ":" + parameters)
        .matches();
  }

  private static Pattern compilePatterns(String... alternatives) {
    return Pattern.compile(String.join("|", alternatives));
  }
}
