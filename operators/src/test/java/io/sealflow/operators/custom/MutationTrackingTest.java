package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Component.Custom;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.testing.ComponentHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutationTrackingTest {
  private static final String SOURCE =
      """
      import io.sealflow.api.*;
      import java.io.*;
      import java.util.*;
      import java.util.function.*;

      public class Subject implements Component, Codec<Subject.Data> {
        record Key(long id) {}
        static class Ids extends ArrayList<Long> {}
        static class Data {
          boolean isDecoded;
          long total;
          long[] numbers = {1};
          char[] characters = {'a'};
          Object[] objects = {1};
          Set<Object> set = new HashSet<>(Set.of(1L));
          Map<Long, Long> map = new TreeMap<>(Map.of(1L, 1L));
          Map<Long, Long> cache = new LinkedHashMap<>(4, 1, true);
          Iterator<Object> cursor = set.iterator();
          Ids ids = new Ids();
          boolean hasKey(long id) { return set.contains(new Key(id)); }
          void addOne() { total++; }
        }
        ObjectSlot<Data> slot;
        InputField name;
        Output out;

        public void configure(Configuration configuration) {
          slot = configuration.declareObject(this);
          name = configuration.getInput("events").getField("name");
          out = configuration.getOutput("out");
        }
        public void onRecord(Row row, State state) {
          if (state.isNew()) state.setObject(slot, new Data());
          Data data = state.getObject(slot);
          if (row.getString(name).equals("fail")) {
            %s;
            state.getObject(slot);
            throw new IllegalArgumentException("name=" + row.getString(name));
          }
          out.setLong(out.getField("decoded"), data.isDecoded ? 1 : 0).emit();
        }
        public void write(Data data, DataOutput output) {}
        public Data read(DataInput input) {
          Data data = new Data();
          data.isDecoded = true;
          return data;
        }
      }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data.set.contains(data.numbers[0])",
        "data.hasKey(1)",
        "data.set.stream().anyMatch(id -> (Long) id == data.total)",
        "data.map.values().stream().mapToLong(Long::longValue).filter(id -> id > 0).limit(2).sum()",
        "data.set.stream().findFirst().isPresent()",
        "data.set.add(1L)",
        "data.map.getOrDefault(1L, 2L)",
        "for (var entry : data.map.entrySet()) entry.getValue()",
        "String.format(\"%d\", data.set.size())"
      })
  void failureAfterReadsDecodesNothing(String statement) throws IOException {
    assertThat(isDecodedAfterFailure(statement)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "data.total++",
        "data.addOne()",
        "data.set.stream().forEach(id -> data.total++)",
        "data.map.values().stream().anyMatch(data.set::remove)",
        "data.map.values().stream().anyMatch(data.total == 0 ? data.set::remove : id -> true)",
        "data.map.entrySet().stream().forEach(entry -> entry.setValue(2L))",
        "data.set.stream().parallel().anyMatch(id -> true)",
        "data.numbers[0]++",
        "data.objects[0] = new Object[1]",
        "data.set.add(2L); data.set.add(1L)",
        "data.ids.add(2L)",
        "data.cache.get(1L)",
        "data.cursor.next()",
        "Arrays.fill(data.numbers, 2)",
        "\"b\".getChars(0, 1, data.characters, 0)",
        "Runnable action = data.set::clear; action.run()",
        "Supplier<Object> action = data.cursor::next; action.get()",
        "Objects.requireNonNullElseGet(null, data.cursor::next)",
        "for (var entry : data.map.entrySet()) entry.setValue(2L)",
        "var iterator = data.set.iterator(); iterator.next(); iterator.remove()"
      })
  void failureAfterAMutationRestoresTheObject(String statement) throws IOException {
    assertThat(isDecodedAfterFailure(statement)).isTrue();
  }

  private boolean isDecodedAfterFailure(String statement) throws IOException {
    Custom definition =
        (Custom)
            Fixtures.loadComponent(
                """
                {type: custom, class: Subject, inputs: {events: events}, outputs: {out: {decoded: int64}},
                paths: [{from: events, to: out, label: OW, gate: [key]}]}""");
    OperatorFactory factory =
        CustomFactory.load(
            definition, ComponentJars.createClassLoader(List.of(compileJar(statement))));
    ComponentHarness harness =
        new ComponentHarness(
            definition.signature(),
            output -> factory.createOperator(OperatorOptions.DEFAULT, output));
    for (String name : List.of("first", "fail", "last")) {
      harness.sendRecord("events", Map.of("key", 1, "name", name));
    }
    assertThat(harness.getErrors()).hasSize(1);
    return Long.valueOf(1).equals(harness.getOutput("out").get(1).get("decoded"));
  }

  private byte[] compileJar(String statement) throws IOException {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    Path source = Files.writeString(classes.resolve("Subject.java"), SOURCE.formatted(statement));
    Path jar = directory.resolve("subject.jar");
    runTool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
    runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    return Files.readAllBytes(jar);
  }

  static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
