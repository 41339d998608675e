package io.sealflow.plan;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps the records of a plan to JSON. The types of a sealed interface are tagged with their simple
 * names. Components and their outputs are names, which a reader resolves in the {@link Pipeline}
 * that is its attribute {@code Pipeline.class}.
 */
final class PlanJson {
  private PlanJson() {}

  static ObjectMapper createMapper() {
    SimpleModule references = new SimpleModule();
    addReference(references, Component.class, Component::getName, Pipeline::getComponent);
    addReference(references, Signature.Output.class, Signature.Output::stream, PlanJson::getOutput);
    return JsonMapper.builder()
        .annotationIntrospector(new SealedTypes())
        .addModule(references)
        .visibility(PropertyAccessor.GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .defaultPropertyInclusion(JsonInclude.Value.construct(Include.NON_NULL, Include.ALWAYS))
        .enable(DeserializationFeature.USE_LONG_FOR_INTS)
        .build();
  }

  private static Signature.Output getOutput(Pipeline pipeline, String stream) {
    return pipeline.components().stream()
        .flatMap(component -> component.getOutputs().stream())
        .filter(output -> output.stream().equals(stream))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no stream '" + stream + "'"));
  }

  private static <T> void addReference(
      SimpleModule module,
      Class<T> type,
      Function<T, String> getName,
      BiFunction<Pipeline, String, T> resolveName) {
    module.addSerializer(
        type,
        new JsonSerializer<>() {
          @Override
          public void serialize(T value, JsonGenerator json, SerializerProvider provider)
              throws IOException {
            json.writeString(getName.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Pipeline pipeline = (Pipeline) context.getAttribute(Pipeline.class);
            return resolveName.apply(pipeline, json.getText());
          }
        });
  }

  private static final class SealedTypes extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated element) {
      return isTagged(element)
          ? JsonTypeInfo.Value.construct(
              JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.PROPERTY, "@type", null, false, true)
          : null;
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated element) {
      return isTagged(element)
          ? Arrays.stream(element.getRawType().getPermittedSubclasses())
              .map(NamedType::new)
              .toList()
          : null;
    }

    private static boolean isTagged(Annotated element) {
      Class<?> type = element.getRawType();
      return element instanceof AnnotatedClass
          && type.isInterface()
          && type.isSealed()
          && type != Component.class;
    }
  }
}
