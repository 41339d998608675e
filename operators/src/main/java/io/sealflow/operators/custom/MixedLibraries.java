package io.sealflow.operators.custom;

import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.guard.PortableCalls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the classes of the runtime's libraries that link to classes of a component's jars, as
 * jackson-databind does if the jars hold only jackson-annotations.
 */
final class MixedLibraries {
  private MixedLibraries() {}

  /** Returns the files of such classes that {@code startFiles} use, directly or not. */
  static SortedSet<String> findLinkedFiles(ComponentJars loader, Collection<String> startFiles) {
    SortedSet<String> linkedFiles = new TreeSet<>();
    Set<String> visitedFiles = new HashSet<>(startFiles);
    Deque<String> pendingFiles = new ArrayDeque<>(startFiles);
    while (!pendingFiles.isEmpty()) {
      String fileName = pendingFiles.remove();
      boolean isCopied = loader.copiesRuntimeClass(fileName);
      if (isCopied || loader.precedesRuntime(fileName)) {
        List<String> usedFiles =
            PortableCalls.findUsedClassFiles(readFile(loader, fileName)).toList();
        usedFiles.stream().filter(visitedFiles::add).forEach(pendingFiles::add);
        if (isCopied && usedFiles.stream().anyMatch(loader::precedesRuntime)) {
          linkedFiles.add(fileName);
        }
      }
    }
    return linkedFiles;
  }

  /** Refuses the class in {@code fileName} if such a link names a member that the jars lack. */
  static void requireResolvableLinks(ComponentJars loader, String fileName) {
    for (String linkedFile : findLinkedFiles(loader, List.of(fileName))) {
      for (var entry : ClassFile.of().parse(readFile(loader, linkedFile)).constantPool()) {
        if (entry instanceof MemberRefEntry member
            && loader.replacesLibraryClass(member.owner().asInternalName() + ".class")
            && !hasMember(loader, member.owner().asInternalName(), member)) {
          throw new InvalidComponentException(
              "%s uses Sealflow's library %s, which needs %s.%s, but the jars hold a version without it; add a matching version of that library to the jars"
                  .formatted(
                      fileName,
                      RuntimeLibraries.findArtifact(loader.getResource(linkedFile)),
                      member.owner().asInternalName().replace('/', '.'),
                      member.name()));
        }
      }
    }
  }

  private static boolean hasMember(ClassLoader loader, String className, MemberRefEntry member) {
    if (loader.getResource(className + ".class") == null) {
      return false;
    }
    ClassModel model = ClassFile.of().parse(readFile(loader, className + ".class"));
    String signature = member.name().stringValue() + member.type().stringValue();
    return Stream.concat(
                model.fields().stream().map(field -> field.fieldName() + "" + field.fieldType()),
                model.methods().stream()
                    .map(method -> method.methodName() + "" + method.methodType()))
            .anyMatch(signature::equals)
        || Stream.concat(model.superclass().stream(), model.interfaces().stream())
            .anyMatch(supertype -> hasMember(loader, supertype.asInternalName(), member));
  }

  static byte[] readFile(ClassLoader loader, String fileName) {
    try (InputStream input = loader.getResourceAsStream(fileName)) {
      return Objects.requireNonNull(input, fileName).readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
