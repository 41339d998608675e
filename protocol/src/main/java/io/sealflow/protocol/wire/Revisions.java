package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.lang.reflect.AnnotatedElement;
import java.util.List;
import java.util.regex.Pattern;

/** Applies {@link SinceRevision} to encodings and to their layouts. */
final class Revisions {
  /** An innermost part of a layout that exists from a level on. */
  private static final Pattern LATER_PART = Pattern.compile("\\{(\\d+) ([^{}]*)}");

  private Revisions() {}

  /** Returns the first level that can write {@code element}. */
  static int getFirstLevel(AnnotatedElement element) {
    SinceRevision since = element.getAnnotation(SinceRevision.class);
    return Math.max(WireWriter.BASE_REVISION, since == null ? 0 : since.value());
  }

  /**
   * Checks a message, constant or permitted type. A format without a level takes any, because its
   * values have arrived in a message or leave in one.
   */
  static void requireLevel(int firstLevel, Object subject, WireWriter writer) {
    if (firstLevel > writer.getRevision() && writer.hasRevision()) {
      throw new FeatureLevelException(subject.toString(), firstLevel, writer.getRevision());
    }
  }

  static void writeLevel(WireWriter writer) {
    writer.writeByte(writer.getRevision());
  }

  static void readLevel(WireReader reader) {
    int level = reader.readByte();
    if (level < WireWriter.BASE_REVISION || level > SoftwareRelease.CURRENT.maxLevel()) {
      throw new WireFormatException(
          "the data has the feature level %d, which %s cannot read"
              .formatted(level, SoftwareRelease.CURRENT));
    }
    reader.setRevision(level);
  }

  /** Joins {@code layouts}, each of which exists from its entry in {@code firstLevels} on. */
  static String joinLayouts(List<String> layouts, int[] firstLevels, String separator) {
    StringBuilder joined = new StringBuilder();
    for (int index = 0; index < firstLevels.length; index++) {
      String part = (index == 0 ? "" : separator) + layouts.get(index);
      joined.append(
          firstLevels[index] > WireWriter.BASE_REVISION
              ? "{" + firstLevels[index] + " " + part + "}"
              : part);
    }
    return joined.toString();
  }

  static String selectLayout(String layout, int level) {
    String selected =
        LATER_PART
            .matcher(layout)
            .replaceAll(part -> Integer.parseInt(part.group(1)) <= level ? "$2" : "");
    return selected.equals(layout) ? layout : selectLayout(selected, level);
  }
}
