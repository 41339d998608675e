package io.sealflow.gateway.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.GroupElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.OptionElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kotlin.ranges.IntRange;
import org.jspecify.annotations.Nullable;

/**
 * Converts the text of one Protobuf file to a descriptor with unresolved type names. It omits what
 * does not affect the encoding, such as custom options and services, so that those cannot fail.
 */
final class ProtoText {
  /** Wire's parser refuses this statement. The other statements are those of proto3. */
  private static final Pattern EDITION =
      Pattern.compile("(?m)^\\s*edition\\s*=\\s*[\"'](\\w+)[\"']\\s*;");

  private ProtoText() {}

  static FileDescriptorProto parseFile(String path, String text) {
    Matcher edition = EDITION.matcher(text);
    String editionName = edition.find() ? edition.group(1) : null;
    ProtoFileElement element =
        ProtoParser.Companion.parse(
            Location.get(path), edition.replaceFirst("syntax = \"proto3\";"));
    var file = FileDescriptorProto.newBuilder().setName(path);
    if (editionName != null) {
      file.setSyntax("editions").setEdition(Edition.valueOf("EDITION_" + editionName));
      file.getOptionsBuilder().setFeatures(readFeatures(element.getOptions()));
    } else if (element.getSyntax() == Syntax.PROTO_3) {
      file.setSyntax("proto3");
    }
    if (element.getPackageName() != null) {
      file.setPackage(element.getPackageName());
    }
    for (String imported : element.getPublicImports()) {
      file.addPublicDependency(file.getDependencyCount()).addDependency(imported);
    }
    file.addAllDependency(element.getImports()).addAllDependency(element.getWeakImports());
    for (TypeElement type : element.getTypes()) {
      if (type instanceof MessageElement message) {
        file.addMessageType(convertMessage(message));
      } else {
        file.addEnumType(convertEnum((EnumElement) type));
      }
    }
    return file.build();
  }

  /** The declared messages come first, because a value names its type by their indexes. */
  private static DescriptorProto convertMessage(MessageElement element) {
    var message = DescriptorProto.newBuilder().setName(element.getName());
    for (OptionElement option : element.getOptions()) {
      // Registries also store a map as a repeated field of such an entry type.
      if (option.getName().equals("map_entry")) {
        message.getOptionsBuilder().setMapEntry(Boolean.parseBoolean(option.getValue().toString()));
      }
    }
    for (TypeElement type : element.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        message.addNestedType(convertMessage(nested));
      } else {
        message.addEnumType(convertEnum((EnumElement) type));
      }
    }
    element.getFields().forEach(field -> addField(message, field));
    element.getGroups().forEach(group -> addGroup(message, group));
    for (OneOfElement oneOf : element.getOneOfs()) {
      int index = message.getOneofDeclCount();
      message.addOneofDeclBuilder().setName(oneOf.getName());
      oneOf.getFields().forEach(field -> addField(message, field).setOneofIndex(index));
      oneOf.getGroups().forEach(group -> addGroup(message, group).setOneofIndex(index));
    }
    element.getReserveds().forEach(reserved -> addReservedRanges(message, reserved.getValues()));
    return message.build();
  }

  private static void addReservedRanges(DescriptorProto.Builder message, List<?> values) {
    for (Object value : values) {
      if (value instanceof IntRange range) {
        message.addReservedRangeBuilder().setStart(range.getFirst()).setEnd(range.getLast() + 1);
      } else if (value instanceof Integer number) {
        message.addReservedRangeBuilder().setStart(number).setEnd(number + 1);
      }
    }
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement element) {
    var field = addField(message, element.getName(), element.getTag(), element.getLabel());
    ProtoType type = ProtoType.get(element.getType());
    if (type.isMap()) {
      var entry = message.addNestedTypeBuilder().setName("MapEntry_" + element.getName());
      entry.getOptionsBuilder().setMapEntry(true);
      setType(addField(entry, "key", 1, null), Objects.requireNonNull(type.getKeyType()));
      setType(addField(entry, "value", 2, null), Objects.requireNonNull(type.getValueType()));
      field.setLabel(Label.LABEL_REPEATED).setTypeName(entry.getName());
    } else {
      setType(field, type);
    }
    String defaultValue = element.getDefaultValue();
    if (defaultValue != null) {
      field.setDefaultValue(
          field.getType() == FieldDescriptorProto.Type.TYPE_BYTES
              ? TextFormat.escapeBytes(ByteString.copyFrom(defaultValue, ISO_8859_1))
              : defaultValue);
    }
    FeatureSet features = readFeatures(element.getOptions());
    if (!features.getAllFields().isEmpty()) {
      field.getOptionsBuilder().setFeatures(features);
    }
    return field;
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, int number, Field.@Nullable Label label) {
    var field = message.addFieldBuilder().setName(name).setNumber(number);
    // Every optional field tracks its presence, so the flag is also right in proto2.
    return switch (label) {
      case REPEATED -> field.setLabel(Label.LABEL_REPEATED);
      case REQUIRED -> field.setLabel(Label.LABEL_REQUIRED);
      case OPTIONAL -> field.setLabel(Label.LABEL_OPTIONAL).setProto3Optional(true);
      case null, default -> field.setLabel(Label.LABEL_OPTIONAL);
    };
  }

  private static FieldDescriptorProto.Builder addGroup(
      DescriptorProto.Builder message, GroupElement group) {
    var type = message.addNestedTypeBuilder().setName(group.getName());
    group.getFields().forEach(field -> addField(type, field));
    return addField(
            message, group.getName().toLowerCase(Locale.ROOT), group.getTag(), group.getLabel())
        .setType(FieldDescriptorProto.Type.TYPE_GROUP)
        .setTypeName(group.getName());
  }

  private static void setType(FieldDescriptorProto.Builder field, ProtoType type) {
    if (type.isScalar()) {
      field.setType(
          FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)));
    } else {
      field.setTypeName(type.toString());
    }
  }

  private static EnumDescriptorProto convertEnum(EnumElement element) {
    var type = EnumDescriptorProto.newBuilder().setName(element.getName());
    element
        .getConstants()
        .forEach(
            constant ->
                type.addValueBuilder().setName(constant.getName()).setNumber(constant.getTag()));
    return type.build();
  }

  /** Returns the features of an edition that decide how a field is decoded. */
  private static FeatureSet readFeatures(List<OptionElement> options) {
    FeatureSet.Builder features = FeatureSet.newBuilder();
    for (OptionElement option : options) {
      if (option.getName().equals("features") && option.getValue() instanceof Map<?, ?> values) {
        values.forEach((name, value) -> setFeature(features, "features." + name, value));
      } else if (option.getName().equals("features")
          && option.getValue() instanceof OptionElement nested) {
        setFeature(features, "features." + nested.getName(), nested.getValue());
      } else {
        setFeature(features, option.getName(), option.getValue());
      }
    }
    return features.build();
  }

  private static void setFeature(FeatureSet.Builder features, String name, Object value) {
    Object constant =
        value instanceof OptionElement.OptionPrimitive primitive ? primitive.getValue() : value;
    if (name.equals("features.field_presence")) {
      features.setFieldPresence(FeatureSet.FieldPresence.valueOf(constant.toString()));
    } else if (name.equals("features.message_encoding")) {
      features.setMessageEncoding(FeatureSet.MessageEncoding.valueOf(constant.toString()));
    }
  }
}
