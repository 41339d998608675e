package io.sealflow.gateway.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.sealflow.gateway.format.ValueTarget;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads Protobuf values. An absent field is null if the schema tracks its presence, and otherwise
 * has its default. An enum is its name, and bytes are Base64.
 */
final class ProtobufTranscoder implements Transcoder {
  private static final Set<String> JSON_TYPES =
      Set.of("google.protobuf.Struct", "google.protobuf.Value", "google.protobuf.ListValue");

  private static final Pattern DECIMAL_TEXT =
      Pattern.compile("[+-]?[0-9]{1,40}(\\.[0-9]{0,40})?([eE][+-]?[0-9]{1,2})?");

  private final FileDescriptor file;

  ProtobufTranscoder(SchemaRegistry.StoredSchema stored) {
    file = ProtoFiles.compileSchema(stored);
  }

  @Override
  public void writeJson(byte[] value, int offset, ValueTarget target, JsonGenerator json)
      throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(value, offset, value.length - offset);
    writeMessage(DynamicMessage.parseFrom(readMessageType(input), input), target, json);
  }

  /** The value starts with the path of its type in the file; an empty one names the first. */
  private Descriptor readMessageType(CodedInputStream input) throws IOException {
    int indexCount = input.readSInt32();
    Descriptor type = file.getMessageTypes().get(indexCount == 0 ? 0 : input.readSInt32());
    for (int depth = 1; depth < indexCount; depth++) {
      type = type.getNestedTypes().get(input.readSInt32());
    }
    return type;
  }

  private static void writeMessage(Message message, ValueTarget target, JsonGenerator json)
      throws IOException {
    String typeName = message.getDescriptorForType().getFullName();
    if (typeName.equals("google.protobuf.Timestamp")) {
      json.writeString(
          Instant.ofEpochSecond((Long) getField(message, 1), (Integer) getField(message, 2))
              .toString());
    } else if (typeName.equals("confluent.type.Decimal")) {
      ByteString digits = (ByteString) getField(message, 1);
      BigInteger unscaled =
          digits.isEmpty() ? BigInteger.ZERO : new BigInteger(digits.toByteArray());
      Transcoder.writeDecimal(
          new BigDecimal(unscaled, (Integer) getField(message, 3)), target, json);
    } else if (typeName.equals("google.type.Decimal")
        && target.expectsInteger()
        && getField(message, 1) instanceof String text
        && DECIMAL_TEXT.matcher(text).matches()) {
      Transcoder.writeDecimal(new BigDecimal(text), target, json);
    } else if (message
            .getDescriptorForType()
            .getFile()
            .getName()
            .equals("google/protobuf/wrappers.proto")
        || typeName.equals("google.type.Decimal")) {
      writeValue(
          message.getDescriptorForType().findFieldByNumber(1), getField(message, 1), target, json);
    } else if (!target.isRead() && JSON_TYPES.contains(typeName)) {
      writeUnreadJson(message, json);
    } else {
      checkDeclaredMembers(message, target);
      json.writeStartObject();
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        json.writeFieldName(field.getName());
        writeField(message, field, target.getMember(field.getName()), json);
      }
      json.writeEndObject();
    }
  }

  /** Omits the wrappers, so that the parser finds a key that has the name of an absent field. */
  private static void writeUnreadJson(Message message, JsonGenerator json) throws IOException {
    FieldDescriptor field = message.getAllFields().keySet().stream().findFirst().orElse(null);
    if (field == null || field.getName().equals("null_value")) {
      json.writeNull();
    } else {
      writeField(message, field, ValueTarget.NONE, json);
    }
  }

  /** Throws if {@code target} expects the contents of a Struct or an Any as its members. */
  private static void checkDeclaredMembers(Message message, ValueTarget target)
      throws UnsupportedValueException {
    Descriptor type = message.getDescriptorForType();
    boolean isWrapper =
        JSON_TYPES.contains(type.getFullName()) || type.getFullName().equals("google.protobuf.Any");
    if (!isWrapper || message.getAllFields().isEmpty()) {
      return;
    }
    List<String> names = type.getFields().stream().map(FieldDescriptor::getName).toList();
    String field = target.findFieldOutside(names);
    if (field != null) {
      throw new UnsupportedValueException(
          "field '%s': its path enters a %s, of which it can read only the declared members %s"
              .formatted(field, type.getFullName(), names));
    }
  }

  private static String formatKey(Message entry) {
    Object key = getField(entry, 1);
    return switch (entry.getDescriptorForType().findFieldByNumber(1).getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) key);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) key);
      default -> key.toString();
    };
  }

  private static void writeField(
      Message message, FieldDescriptor field, ValueTarget target, JsonGenerator json)
      throws IOException {
    if (field.isMapField()) {
      // Of the entries with one key, Protobuf keeps the last.
      Map<String, Message> entries = new LinkedHashMap<>();
      for (Object entry : (List<?>) message.getField(field)) {
        entries.put(formatKey((Message) entry), (Message) entry);
      }
      json.writeStartObject();
      for (Map.Entry<String, Message> entry : entries.entrySet()) {
        String key = entry.getKey();
        json.writeFieldName(key);
        writeValue(
            field.getMessageType().findFieldByNumber(2),
            getField(entry.getValue(), 2),
            target.getMember(key),
            json);
      }
      json.writeEndObject();
    } else if (field.isRepeated()) {
      json.writeStartArray();
      for (Object element : (List<?>) message.getField(field)) {
        writeValue(field, element, ValueTarget.NONE, json);
      }
      json.writeEndArray();
    } else if (field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field)) {
      json.writeNull();
    } else {
      writeValue(field, message.getField(field), target, json);
    }
  }

  private static void writeValue(
      FieldDescriptor field, Object value, ValueTarget target, JsonGenerator json)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> writeMessage((Message) value, target, json);
      case UINT32, FIXED32 -> json.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> json.writeNumber(Long.toUnsignedString((Long) value));
      case BYTES -> Transcoder.writeBytes(((ByteString) value).toByteArray(), target, json);
      case FLOAT, DOUBLE -> Transcoder.writeFloat((Number) value, target, json);
      case ENUM -> {
        EnumValueDescriptor constant = (EnumValueDescriptor) value;
        json.writeString(
            constant.getIndex() < 0 ? String.valueOf(constant.getNumber()) : constant.getName());
      }
      default -> json.writeObject(value);
    }
  }

  private static Object getField(Message message, int number) {
    return message.getField(message.getDescriptorForType().findFieldByNumber(number));
  }
}
