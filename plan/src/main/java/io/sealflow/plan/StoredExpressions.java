package io.sealflow.plan;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.expression.Expression;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prepares the expressions and parameters of an earlier pipeline file for a stored plan. */
public final class StoredExpressions {
  private static final ObjectMapper MAPPER = PlanJson.createMapper();

  private StoredExpressions() {}

  /**
   * Returns {@code expression} resolved against {@code schema}, or null if that lacks one of its
   * fields or a plan cannot store it.
   */
  public static @Nullable Expression resolveFields(Expression expression, Schema schema) {
    try {
      JsonNode json =
          MAPPER.readTree(MAPPER.writerFor(Expression.class).writeValueAsString(expression));
      // JSON has no number for NaN or infinity.
      if (!MAPPER.treeToValue(json, Expression.class).equals(expression)) {
        return null;
      }
      for (JsonNode reference : json.findParents("index")) {
        Field field = MAPPER.treeToValue(reference.get("field"), Field.class);
        int index = schema.indexOf(field.name());
        if (index < 0 || schema.getField(index).type() != field.type()) {
          return null;
        }
        ((ObjectNode) reference)
            .put("index", index)
            .set("field", MAPPER.valueToTree(schema.getField(index)));
      }
      return MAPPER.treeToValue(json, Expression.class);
    } catch (JacksonException exception) {
      throw new IllegalStateException(
          "the expression " + expression + " cannot be stored", exception);
    }
  }

  /** Returns whether a plan returns {@code parameters} unchanged. */
  public static boolean canStoreParameters(Map<String, Object> parameters) {
    try {
      return MAPPER.readValue(MAPPER.writeValueAsString(parameters), Map.class).equals(parameters);
    } catch (JacksonException exception) {
      return false;
    }
  }
}
