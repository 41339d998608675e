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
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;

/**
 * Reads Protobuf values. An absent field is null if the schema tracks its presence, and otherwise
 * has its default. An enum is its name, and bytes are Base64.
 */
final class ProtobufTranscoder implements Transcoder {
  private final FileDescriptor file;

  ProtobufTranscoder(SchemaRegistry.StoredSchema stored) {
    file = ProtoFiles.compileSchema(stored);
  }

  @Override
  public void writeJson(byte[] value, int offset, JsonGenerator json) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(value, offset, value.length - offset);
    writeMessage(DynamicMessage.parseFrom(readMessageType(input), input), json);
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

  private static void writeMessage(Message message, JsonGenerator json) throws IOException {
    String typeName = message.getDescriptorForType().getFullName();
    if (typeName.equals("google.protobuf.Timestamp")) {
      json.writeString(
          Instant.ofEpochSecond((Long) getField(message, 1), (Integer) getField(message, 2))
              .toString());
    } else if (typeName.equals("confluent.type.Decimal")) {
      ByteString digits = (ByteString) getField(message, 1);
      BigInteger unscaled =
          digits.isEmpty() ? BigInteger.ZERO : new BigInteger(digits.toByteArray());
      Transcoder.writeDecimal(new BigDecimal(unscaled, (Integer) getField(message, 3)), json);
    } else if (message
            .getDescriptorForType()
            .getFile()
            .getName()
            .equals("google/protobuf/wrappers.proto")
        || typeName.equals("google.type.Decimal")) {
      writeValue(message.getDescriptorForType().findFieldByNumber(1), getField(message, 1), json);
    } else {
      json.writeStartObject();
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        json.writeFieldName(field.getName());
        writeField(message, field, json);
      }
      json.writeEndObject();
    }
  }

  private static void writeField(Message message, FieldDescriptor field, JsonGenerator json)
      throws IOException {
    if (field.isMapField()) {
      json.writeStartObject();
      for (Object entry : (List<?>) message.getField(field)) {
        json.writeFieldName(getField((Message) entry, 1).toString());
        writeValue(field.getMessageType().findFieldByNumber(2), getField((Message) entry, 2), json);
      }
      json.writeEndObject();
    } else if (field.isRepeated()) {
      json.writeStartArray();
      for (Object element : (List<?>) message.getField(field)) {
        writeValue(field, element, json);
      }
      json.writeEndArray();
    } else if (field.hasPresence() && !field.hasDefaultValue() && !message.hasField(field)) {
      json.writeNull();
    } else {
      writeValue(field, message.getField(field), json);
    }
  }

  private static void writeValue(FieldDescriptor field, Object value, JsonGenerator json)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> writeMessage((Message) value, json);
      case UINT32, FIXED32 -> json.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> json.writeNumber(Long.toUnsignedString((Long) value));
      case BYTES -> json.writeBinary(((ByteString) value).toByteArray());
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
