package io.sealflow.model.load;

import io.sealflow.api.Schema;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Position;
import io.sealflow.model.Signature;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a component that can be read without the schemas of its inputs.
 *
 * @param inputs maps each input's name to the name of its stream
 * @param declaredOutputs a custom component's outputs; empty for a built-in
 * @param annotatedPaths the paths that a custom component's class declares
 */
record ComponentDefinition(
    String name,
    Position position,
    ComponentType type,
    Node.Mapping section,
    Map<String, Node.Scalar> inputs,
    List<Signature.Output> declaredOutputs,
    List<ComponentPath> annotatedPaths) {

  static ComponentDefinition read(
      Node.Entry entry, ValueReader values, CustomClassResolver resolver) {
    Node.Mapping section = entry.value().asMapping(entry.key().text());
    ComponentType type = section.require("type").asEnum("type", ComponentType.class);
    section.checkKeys(type.getKeys(), values.errors());
    if (type == ComponentType.CUSTOM) {
      return readCustom(entry.key(), section, values, resolver);
    }
    return new ComponentDefinition(
        entry.key().text(),
        entry.key().position(),
        type,
        section,
        readBuiltInInputs(type, section, values.errors()),
        List.of(),
        List.of());
  }

  private static Map<String, Node.Scalar> readBuiltInInputs(
      ComponentType type, Node.Mapping section, ErrorCollector errors) {
    Map<String, Node.Scalar> inputs = new LinkedHashMap<>();
    switch (type) {
      case UNION -> {
        for (Node item : section.require("inputs").asList("inputs")) {
          inputs.put("input" + (inputs.size() + 1), item.asScalar("inputs"));
        }
        requireEntries(inputs, section, "inputs");
      }
      case JOIN -> {
        Node.Mapping sides = section.require("inputs").asMapping("inputs");
        sides.checkKeys(List.of("left", "right"), errors);
        inputs.put("left", sides.require("left").asScalar("left"));
        inputs.put("right", sides.require("right").asScalar("right"));
      }
      default -> {
        Node stream = type == ComponentType.LOOKUP ? section.find("stream") : null;
        inputs.put(stream == null ? "input" : "left", section.require("input").asScalar("input"));
        if (stream != null) {
          inputs.put("right", stream.asScalar("stream"));
        }
      }
    }
    return inputs;
  }

  private static ComponentDefinition readCustom(
      Node.Scalar name, Node.Mapping section, ValueReader values, CustomClassResolver resolver) {
    CustomClassResolver.Declaration declaration = resolveDeclaration(section, resolver);
    Map<String, Node.Scalar> inputs = new LinkedHashMap<>();
    Node inputsNode = section.find("inputs");
    if (inputsNode == null) {
      declaration
          .inputs()
          .forEach(
              (input, stream) ->
                  inputs.put(input, new Node.Scalar(name.position(), stream, true, -1)));
    } else {
      inputsNode
          .asMapping("inputs")
          .entries()
          .forEach(
              (input, entry) ->
                  inputs.put(ValueReader.readName(entry.key()), entry.value().asScalar(input)));
    }
    Map<String, Schema> schemas = new LinkedHashMap<>();
    Node outputsNode = section.find("outputs");
    if (outputsNode == null) {
      schemas.putAll(declaration.outputs());
    } else {
      outputsNode
          .asMapping("outputs")
          .entries()
          .forEach(
              (output, entry) ->
                  schemas.put(
                      ValueReader.readName(entry.key()), values.readSchema(entry.value(), output)));
    }
    requireEntries(inputs, section, "inputs");
    requireEntries(schemas, section, "outputs");
    List<Signature.Output> outputs =
        schemas.entrySet().stream()
            .map(
                output ->
                    new Signature.Output(
                        output.getKey(), name.text() + "." + output.getKey(), output.getValue()))
            .toList();
    return new ComponentDefinition(
        name.text(),
        name.position(),
        ComponentType.CUSTOM,
        section,
        inputs,
        outputs,
        declaration.paths());
  }

  private static CustomClassResolver.Declaration resolveDeclaration(
      Node.Mapping section, CustomClassResolver resolver) {
    Node className = section.find("class");
    if (className == null
        || section.entries().keySet().containsAll(List.of("inputs", "outputs", "paths"))) {
      return CustomClassResolver.NONE.resolveClass("");
    }
    try {
      return resolver.resolveClass(className.asScalar("class").text());
    } catch (IllegalArgumentException exception) {
      throw ErrorCode.INVALID_CLASS.createException(
          className.position(), String.valueOf(exception.getMessage()));
    }
  }

  private static void requireEntries(Map<String, ?> entries, Node.Mapping section, String key) {
    if (entries.isEmpty()) {
      throw createMissingEntries(section, key);
    }
  }

  static LoadException createMissingEntries(Node.Mapping section, String key) {
    String hint =
        section.find("class") == null
            ? ""
            : "; declare it here, or with annotations on the class and pass --jar";
    return ErrorCode.MISSING_KEY.createException(
        section.position(), "'" + key + "' needs at least one entry" + hint);
  }
}
