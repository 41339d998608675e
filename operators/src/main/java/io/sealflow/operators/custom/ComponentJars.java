package io.sealflow.operators.custom;

import io.sealflow.api.Component;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.guard.AbortInstrumentation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.CodeTransform;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Loads custom components and their resources from jars that are held in memory. */
public final class ComponentJars extends ClassLoader {
  private final Map<String, byte[]> entries = new HashMap<>();

  private ComponentJars() {
    super("sealflow-components", ComponentJars.class.getClassLoader());
  }

  /** Returns a loader that searches the runtime's classes first, then {@code jars} in order. */
  public static ClassLoader createClassLoader(List<byte[]> jars) {
    return readJars(jars);
  }

  /**
   * Returns whether {@code nextJars} have the files of {@code jars}, and otherwise only further
   * classes.
   */
  public static boolean retainsCode(List<byte[]> jars, List<byte[]> nextJars) {
    Map<String, byte[]> files = readJars(jars).entries;
    Map<String, byte[]> nextFiles = readJars(nextJars).entries;
    return Stream.concat(
            files.keySet().stream(),
            nextFiles.keySet().stream().filter(name -> !name.endsWith(".class")))
        .filter(name -> !name.endsWith("/") && !name.equals(JarFile.MANIFEST_NAME))
        .allMatch(name -> Arrays.equals(files.get(name), nextFiles.get(name)));
  }

  private static ComponentJars readJars(List<byte[]> jars) {
    ComponentJars loader = new ComponentJars();
    for (int index = 0; index < jars.size(); index++) {
      String name = "jar " + (index + 1) + " of " + jars.size();
      try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jars.get(index)))) {
        ZipEntry entry = zip.getNextEntry();
        if (entry == null) {
          throw new InvalidComponentException(name + " is empty or is not a jar file");
        }
        for (; entry != null; entry = zip.getNextEntry()) {
          loader.entries.putIfAbsent(entry.getName(), zip.readAllBytes());
        }
      } catch (IOException exception) {
        throw new InvalidComponentException(name + " is corrupt: " + exception, exception);
      }
    }
    return loader;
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
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] bytes = entries.get(name.replace('.', '/') + ".class");
    if (bytes == null) {
      throw new ClassNotFoundException(name);
    }
    bytes = AbortInstrumentation.instrumentClass(bytes, this, CodeTransform.ACCEPT_ALL);
    return defineClass(name, bytes, 0, bytes.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] bytes = entries.get(name);
    return bytes == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(bytes);
  }
}
