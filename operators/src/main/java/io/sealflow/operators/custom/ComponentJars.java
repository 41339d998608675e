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

  /** The contents of each file, in the order of the jars that have it. */
  private final Map<String, List<byte[]>> entries;

  /** The loader for rules before V4, which prefers the runtime's classes; null if this is it. */
  private final @Nullable ComponentJars legacyLoader;

  /** Read before the first class is defined. */
  private volatile @Nullable StoredZoneRules zoneRules;

  private ComponentJars(Map<String, List<byte[]>> entries, @Nullable ComponentJars legacyLoader) {
    super("sealflow-components", ComponentJars.class.getClassLoader());
    this.entries = entries;
    this.legacyLoader = legacyLoader;
  }

  /**
   * Returns a loader that searches the JDK and the API, {@code jars} in order, then the runtime.
   */
  public static ClassLoader createClassLoader(List<byte[]> jars) {
    return readJars(jars);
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
   * classes.
   */
  public static boolean retainsCode(List<byte[]> jars, List<byte[]> nextJars) {
    ComponentJars files = readJars(jars);
    ComponentJars nextFiles = readJars(nextJars);
    return Stream.concat(
            files.entries.keySet().stream(),
            nextFiles.entries.keySet().stream()
                .filter(name -> !name.endsWith(".class") && !name.equals(ZONE_RULES_FILE)))
        .filter(name -> !name.endsWith("/") && !name.equals(JarFile.MANIFEST_NAME))
        .allMatch(name -> Arrays.equals(files.findFile(name), nextFiles.findFile(name)));
  }

  /** Returns whether {@code jars} can compute other results by V4 than by earlier rules. */
  public static boolean hasCorrectedResults(List<byte[]> jars) {
    ComponentJars loader = readJars(jars);
    return loader
        .getClassFiles()
        .anyMatch(
            file ->
                loader.getParent().getResource(file.getKey()) != null
                    || PortableCalls.hasReplacedCall(file.getValue().getFirst())
                    || PortableCalls.usesZoneIds(file.getValue().getFirst()));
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
    return !rules.isAtLeast(RuleVersion.V4) && classLoader instanceof ComponentJars loader
        ? Objects.requireNonNullElse(loader.legacyLoader, loader)
        : classLoader;
  }

  /** Returns the defaults that the classes of {@code classLoader} need, or null if any will do. */
  static @Nullable ProcessDefaults getDefaults(ClassLoader classLoader) {
    if (!(classLoader instanceof ComponentJars loader)) {
      return null;
    }
    return loader.hasCurrentRules() ? ProcessDefaults.PORTABLE : ProcessDefaults.MACHINE;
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
    return new ComponentJars(entries, new ComponentJars(entries, null));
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
    if (!precedesRuntime(getClassFileName(name))) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] bytes = findFile(getClassFileName(name));
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    if (hasCurrentRules()) {
      installZoneRules();
      bytes = PortableInstrumentation.instrumentClass(bytes, this);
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
    return precedesRuntime(name) ? createUrls(name).getFirst() : super.getResource(name);
  }

  /** The runtime's providers of a service do not implement the jars' copy of its interface. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    boolean isOwnService =
        name.startsWith(SERVICE_DIRECTORY)
            && precedesRuntime(getClassFileName(name.substring(SERVICE_DIRECTORY.length())));
    return isOwnService || precedesRuntime(name)
        ? Collections.enumeration(createUrls(name))
        : super.getResources(name);
  }

  private List<URL> createUrls(String name) {
    List<byte[]> copies = entries.getOrDefault(name, List.of());
    return IntStream.range(0, copies.size())
        .mapToObj(index -> JarResource.createUrl(name, index, copies.get(index)))
        .toList();
  }

  private boolean hasCurrentRules() {
    return legacyLoader != null;
  }

  private boolean precedesRuntime(String fileName) {
    return hasCurrentRules()
        && entries.containsKey(fileName)
        && SHARED_DIRECTORIES.stream().noneMatch(fileName::startsWith)
        && getPlatformClassLoader().getResource(fileName) == null;
  }

  private Stream<Map.Entry<String, List<byte[]>>> getClassFiles() {
    return entries.entrySet().stream()
        .filter(file -> file.getKey().endsWith(".class") && !file.getKey().startsWith("META-INF/"))
        .filter(file -> precedesRuntime(file.getKey()));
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
