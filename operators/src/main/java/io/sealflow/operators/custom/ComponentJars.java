package io.sealflow.operators.custom;

import io.sealflow.api.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.guard.AbortInstrumentation;
import io.sealflow.operators.guard.PortableCalls;
import io.sealflow.operators.guard.PortableInstrumentation;
import io.sealflow.operators.guard.ProcessDefaults;
import io.sealflow.operators.guard.StoredZoneRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.jar.JarFile;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** Loads custom components and their resources from jars that are held in memory. */
public final class ComponentJars extends ClassLoader implements StoredZoneRules.Owner {
  /** The runtime and the instrumented classes must share the classes in these directories. */
  private static final List<String> SHARED_DIRECTORIES =
      List.of("io/sealflow/api/", "io/sealflow/operators/guard/");

  private static final String SERVICE_DIRECTORY = "META-INF/services/";
  private static final String ZONE_RULES_FILE = "META-INF/sealflow/zone-rules";

  /** Where the libraries are searched that the runtime has, and the release of the rules lacked. */
  private enum LaterLibraries {
    HIDDEN,
    AFTER_JARS,
    BEFORE_JARS
  }

  /** The contents of each file, in the order of the jars that have it. */
  private final Map<String, List<byte[]>> entries;

  /** Before V4 the runtime's classes precede those of the jars, and no call is rewritten. */
  private final RuleVersion rules;

  private final LaterLibraries laterLibraries;

  /** The loaders of the same jars for other rules. */
  private final Map<RuleVersion, ComponentJars> variants = new ConcurrentHashMap<>();

  /** The result of {@link #replacesAnyLibraryClass}, once it is known. */
  private volatile @Nullable Boolean hasLibraryClass;

  /** Read before the first class is defined. */
  private volatile @Nullable StoredZoneRules zoneRules;

  private ComponentJars(
      Map<String, List<byte[]>> entries, RuleVersion rules, LaterLibraries laterLibraries) {
    super("sealflow-components", ComponentJars.class.getClassLoader());
    this.entries = entries;
    this.rules = rules;
    this.laterLibraries = laterLibraries;
  }

  /**
   * Returns a loader that searches the JDK and the API, {@code jars} in order, then the runtime.
   */
  public static ClassLoader createClassLoader(List<byte[]> jars) {
    return readJars(jars);
  }

  /** Corrected jars may be built for a later release than their plan, and use its libraries. */
  public static ClassLoader createCorrectionLoader(List<byte[]> jars) {
    return new ComponentJars(
        readJars(jars).entries, RuleVersion.CURRENT, LaterLibraries.AFTER_JARS);
  }

  /**
   * Returns a loader of the same jars that shares no class, and so no static field, with {@code
   * classLoader}. Any other kind of loader is returned as it is.
   */
  public static ClassLoader copyLoader(ClassLoader classLoader) {
    return classLoader instanceof ComponentJars loader
        ? new ComponentJars(loader.entries, loader.rules, loader.laterLibraries)
        : classLoader;
  }

  /** Returns a loader that lets earlier rules see all of the runtime's libraries, as 0.4.0 did. */
  public static ClassLoader addLaterLibraries(ClassLoader classLoader) {
    return classLoader instanceof ComponentJars loader
        ? new ComponentJars(loader.entries, loader.rules, LaterLibraries.BEFORE_JARS)
        : classLoader;
  }

  /**
   * Returns whether {@link #addLaterLibraries} replaces a class of the jars under {@code rules}.
   */
  public static boolean holdsLaterLibrary(ClassLoader classLoader, RuleVersion rules) {
    return !rules.isAtLeast(RuntimeLibraries.LATEST_RULES)
        && classLoader instanceof ComponentJars loader
        && loader
            .getClassFiles()
            .map(file -> loader.getParent().getResource(file.getKey()))
            .anyMatch(resource -> RuntimeLibraries.isAddedAfter(resource, rules));
  }

  /** Appends a jar with this JDK's time zone rules, if {@code jars} need them and have none. */
  public static List<byte[]> addZoneRules(List<byte[]> jars) {
    ComponentJars loader = readJars(jars);
    boolean usesTimeZones = loader.hasClass(PortableCalls::usesTimeZones);
    return loader.findFile(ZONE_RULES_FILE) == null
            && (usesTimeZones || loader.hasClass(PortableCalls::usesZoneIds))
        ? addZoneRules(jars, StoredZoneRules.readLocalRules(usesTimeZones))
        : jars;
  }

  /** Returns whether both lists have the same jars, apart from that of {@link #addZoneRules}. */
  public static boolean areEqualApartFromZoneRules(List<byte[]> first, List<byte[]> second) {
    return Arrays.deepEquals(omitZoneRules(first).toArray(), omitZoneRules(second).toArray());
  }

  private static List<byte[]> omitZoneRules(List<byte[]> jars) {
    return !jars.isEmpty()
            && readJars(List.of(jars.getLast())).entries.keySet().equals(Set.of(ZONE_RULES_FILE))
        ? jars.subList(0, jars.size() - 1)
        : jars;
  }

  static List<byte[]> addZoneRules(List<byte[]> jars, StoredZoneRules rules) {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      ZipEntry entry = new ZipEntry(ZONE_RULES_FILE);
      // Equal rules must give equal bytes.
      entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
      zip.putNextEntry(entry);
      zip.write(rules.encode());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Stream.concat(jars.stream(), Stream.of(jar.toByteArray())).toList();
  }

  /**
   * Returns whether {@code nextJars} have the files of {@code jars}, and otherwise only further
   * classes that replace none of the runtime's.
   */
  public static boolean retainsCode(List<byte[]> jars, List<byte[]> nextJars) {
    ComponentJars files = readJars(jars);
    ComponentJars nextFiles = readJars(nextJars);
    return Stream.concat(
            files.entries.keySet().stream(),
            nextFiles.entries.keySet().stream()
                .filter(name -> !name.endsWith(".class") || nextFiles.replacesLibraryClass(name))
                .filter(name -> !name.equals(ZONE_RULES_FILE)))
        .filter(name -> !name.endsWith("/") && !name.equals(JarFile.MANIFEST_NAME))
        .allMatch(
            name ->
                Arrays.deepEquals(files.getVisibleCopies(name), nextFiles.getVisibleCopies(name)));
  }

  /** Only the first copy of a class is loaded, but {@link #getResources} returns every copy. */
  private Object[] getVisibleCopies(String name) {
    List<byte[]> copies = entries.getOrDefault(name, List.of());
    return copies.stream().limit(name.endsWith(".class") ? 1 : copies.size()).toArray();
  }

  /** Refuses a component that uses a library of the runtime which cannot link to its jars. */
  public static void requireCompatibleLibraries(String className, ClassLoader classLoader) {
    if (classLoader instanceof ComponentJars loader && loader.replacesAnyLibraryClass()) {
      MixedLibraries.requireResolvableLinks(loader, getClassFileName(className));
    }
  }

  /**
   * Returns whether {@code jars} can compute other results by the current rules than by {@code
   * rules}.
   */
  public static boolean hasCorrectedResults(List<byte[]> jars, RuleVersion rules) {
    ComponentJars loader = readJars(jars);
    List<String> fileNames = loader.getClassFiles().map(Map.Entry::getKey).toList();
    if (rules.isAtLeast(RuleVersion.V5)) {
      return false;
    } else if (loader.hasClass(PortableCalls::mayReadProcessDefaults)
        || loader.hasClass(bytes -> PortableCalls.hasCorrectedCall(bytes, rules))) {
      return true;
    } else if (!rules.isAtLeast(RuleVersion.V4)) {
      return fileNames.stream().anyMatch(name -> loader.getParent().getResource(name) != null)
          || loader.hasClass(PortableCalls::usesZoneIds);
    }
    return loader.replacesAnyLibraryClass()
        && !MixedLibraries.findLinkedFiles(loader, fileNames).isEmpty();
  }

  /**
   * Refuses a component whose own code has a call that no rewriting makes portable. Libraries are
   * exempt, because most have such calls in code that never runs.
   */
  public static void requirePortableCalls(String className, ClassLoader classLoader) {
    if (!(classLoader instanceof ComponentJars loader)) {
      return;
    }
    for (String fileName : loader.findOwnClassFiles(getClassFileName(className))) {
      byte[] bytes = Objects.requireNonNull(loader.findFile(fileName));
      List<String> calls = PortableCalls.findUnportableCalls(bytes).distinct().sorted().toList();
      if (!calls.isEmpty()) {
        throw new InvalidComponentException(
            "%s of the component %s calls %s, which read each machine's time zone or locale; use java.time, or pass a locale"
                .formatted(fileName, className, calls));
      }
    }
  }

  /**
   * Returns the classes in the package of {@code fileName}, and those that they use, directly or
   * not, among the packages with the same first two names.
   */
  private Set<String> findOwnClassFiles(String fileName) {
    String directory = getDirectory(fileName);
    String domain = directory.replaceFirst("^([^/]+/[^/]+/).*", "$1");
    Set<String> names = new TreeSet<>();
    Deque<String> pending = new ArrayDeque<>();
    getClassFiles()
        .map(Map.Entry::getKey)
        .filter(name -> getDirectory(name).equals(directory))
        .forEach(pending::add);
    while (!pending.isEmpty()) {
      String name = pending.remove();
      byte[] bytes = findFile(name);
      if (bytes != null && names.add(name) && !domain.isEmpty()) {
        PortableCalls.findUsedClassFiles(bytes)
            .filter(used -> used.startsWith(domain))
            .forEach(pending::add);
      }
    }
    return names;
  }

  /** Returns the variant of {@code classLoader} that reproduces the output of {@code rules}. */
  static ClassLoader selectLoader(ClassLoader classLoader, RuleVersion rules) {
    return classLoader instanceof ComponentJars loader && loader.rules != rules
        ? loader.variants.computeIfAbsent(
            rules, _ -> new ComponentJars(loader.entries, rules, loader.laterLibraries))
        : classLoader;
  }

  /** Returns the defaults that the classes of {@code classLoader} need, or null if any will do. */
  static @Nullable ProcessDefaults getDefaults(ClassLoader classLoader) {
    if (!(classLoader instanceof ComponentJars loader)) {
      return null;
    }
    return loader.rules.isAtLeast(RuleVersion.V5)
        ? ProcessDefaults.PORTABLE
        : ProcessDefaults.MACHINE;
  }

  private static ComponentJars readJars(List<byte[]> jars) {
    Map<String, List<byte[]>> entries = new HashMap<>();
    for (int index = 0; index < jars.size(); index++) {
      String name = "jar " + (index + 1) + " of " + jars.size();
      try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jars.get(index)))) {
        ZipEntry entry = zip.getNextEntry();
        if (entry == null) {
          throw new InvalidComponentException(name + " is empty or is not a jar file");
        }
        for (; entry != null; entry = zip.getNextEntry()) {
          entries.computeIfAbsent(entry.getName(), _ -> new ArrayList<>()).add(zip.readAllBytes());
        }
      } catch (IOException exception) {
        throw new InvalidComponentException(name + " is corrupt: " + exception, exception);
      }
    }
    return new ComponentJars(entries, RuleVersion.CURRENT, LaterLibraries.HIDDEN);
  }

  /** Loads and initializes a class that implements {@link Component}. */
  static Class<? extends Component> loadComponentClass(String className, ClassLoader classLoader) {
    try {
      return Class.forName(className, true, classLoader).asSubclass(Component.class);
    } catch (ClassNotFoundException exception) {
      throw new InvalidComponentException(
          "class " + className + " was not found; pass its jar with --jar", exception);
    } catch (ClassCastException exception) {
      throw new InvalidComponentException(
          "class " + className + " does not implement io.sealflow.api.Component", exception);
    } catch (LinkageError error) {
      Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
      throw new InvalidComponentException(
          "class " + className + " cannot be loaded: " + cause, error);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String fileName = getClassFileName(name);
    if (!precedesRuntime(fileName) && !copiesRuntimeClass(fileName) && !hidesFile(fileName)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String fileName = getClassFileName(name);
    byte[] bytes =
        copiesRuntimeClass(fileName) ? MixedLibraries.readFile(this, fileName) : findFile(fileName);
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    if (hasCurrentRules()) {
      installZoneRules();
      bytes = PortableInstrumentation.instrumentClass(bytes, this, rules);
    }
    bytes = AbortInstrumentation.instrumentClass(bytes, this, CodeTransform.ACCEPT_ALL);
    return defineClass(name, bytes, 0, bytes.length);
  }

  private synchronized void installZoneRules() {
    byte[] bytes = findFile(ZONE_RULES_FILE);
    if (zoneRules == null && bytes != null) {
      zoneRules = StoredZoneRules.installRules(bytes);
    }
  }

  @Override
  public @Nullable StoredZoneRules getZoneRules() {
    return zoneRules;
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = hasCurrentRules() ? null : findFile(name);
    return bytes == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(bytes);
  }

  @Override
  public @Nullable URL getResource(String name) {
    if (precedesRuntime(name)) {
      return createUrls(name).getFirst();
    }
    return hidesFile(name) ? null : super.getResource(name);
  }

  /** The runtime's providers of a service do not implement the jars' copy of its interface. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    boolean isOwnService =
        name.startsWith(SERVICE_DIRECTORY)
            && precedesRuntime(getClassFileName(name.substring(SERVICE_DIRECTORY.length())));
    return Collections.enumeration(
        isOwnService || precedesRuntime(name)
            ? createUrls(name)
            : Collections.list(super.getResources(name)).stream().filter(this::isVisible).toList());
  }

  private List<URL> createUrls(String name) {
    List<byte[]> copies = entries.getOrDefault(name, List.of());
    return IntStream.range(0, copies.size())
        .mapToObj(index -> JarResource.createUrl(name, index, copies.get(index)))
        .toList();
  }

  private boolean hasCurrentRules() {
    return rules.isAtLeast(RuleVersion.V4);
  }

  private boolean isVisible(URL resource) {
    return laterLibraries != LaterLibraries.HIDDEN
        || !RuntimeLibraries.isAddedAfter(resource, rules);
  }

  /**
   * Returns whether the runtime has {@code name} only in libraries that this loader must not see.
   */
  private boolean hidesFile(String name) {
    if (rules.isAtLeast(RuntimeLibraries.LATEST_RULES)
        || laterLibraries == LaterLibraries.BEFORE_JARS
        || (laterLibraries == LaterLibraries.AFTER_JARS && !entries.containsKey(name))) {
      return false;
    }
    List<URL> copies = getParent().resources(name).toList();
    return !copies.isEmpty()
        && copies.stream().allMatch(copy -> RuntimeLibraries.isAddedAfter(copy, rules));
  }

  /**
   * Returns whether this loader defines its own copy of a library class that the jars lack, so that
   * the copy links to the classes of the jars. The runtime's logger is always shared.
   */
  boolean copiesRuntimeClass(String fileName) {
    return rules.isAtLeast(RuleVersion.V5)
        && !entries.containsKey(fileName)
        && !fileName.startsWith("org/slf4j/")
        && replacesAnyLibraryClass()
        && isLibraryFile(fileName);
  }

  boolean replacesLibraryClass(String fileName) {
    return isClassFile(fileName) && precedesRuntime(fileName) && isLibraryFile(fileName);
  }

  private boolean replacesAnyLibraryClass() {
    Boolean result = hasLibraryClass;
    if (result == null) {
      result = entries.keySet().stream().anyMatch(this::replacesLibraryClass);
      hasLibraryClass = result;
    }
    return result;
  }

  private boolean isLibraryFile(String fileName) {
    return RuntimeLibraries.findArtifact(getParent().getResource(fileName)) != null;
  }

  boolean precedesRuntime(String fileName) {
    return hasCurrentRules()
        && entries.containsKey(fileName)
        && SHARED_DIRECTORIES.stream().noneMatch(fileName::startsWith)
        && getPlatformClassLoader().getResource(fileName) == null;
  }

  private Stream<Map.Entry<String, List<byte[]>>> getClassFiles() {
    return entries.entrySet().stream()
        .filter(file -> isClassFile(file.getKey()) && precedesRuntime(file.getKey()));
  }

  private static boolean isClassFile(String name) {
    return name.endsWith(".class")
        && !name.startsWith("META-INF/")
        && !name.equals("module-info.class");
  }

  private boolean hasClass(Predicate<byte[]> predicate) {
    return getClassFiles().anyMatch(file -> predicate.test(file.getValue().getFirst()));
  }

  private byte @Nullable [] findFile(String name) {
    List<byte[]> copies = entries.get(name);
    return copies == null ? null : copies.getFirst();
  }

  private static String getClassFileName(String className) {
    return className.replace('.', '/') + ".class";
  }

  private static String getDirectory(String fileName) {
    return fileName.substring(0, fileName.lastIndexOf('/') + 1);
  }
}
