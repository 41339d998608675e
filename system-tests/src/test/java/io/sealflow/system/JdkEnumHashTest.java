package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.cli.Main;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every process iterates a hash set of the JDK's enum constants in the same order. */
class JdkEnumHashTest {
  private static final String PIPELINE =
      """
      pipeline: enums
      sources:
        events: {fields: {id: int64}}
      components:
        orders:
          type: custom
          class: io.sealflow.system.JdkEnumHashTest$EnumOrders
          inputs: {events: events}
          outputs: {out: {text: string}}
          paths: [{from: events, to: out, label: CR}]
      sinks: [orders.out]
      """;
  private static final String EXPECTED_TEXT =
      EnumOrders.streamConstants().map(Arrays::toString).collect(Collectors.joining());

  @TempDir Path directory;

  /** Emits the order of a hash set of each enum. */
  public static final class EnumOrders implements Component {
    private Output output;
    private OutputField text;

    static Stream<Object[]> streamConstants() {
      return Stream.of(
          DayOfWeek.values(),
          Month.values(),
          ChronoUnit.values(),
          ChronoField.values(),
          TimeUnit.values(),
          RoundingMode.values());
    }

    static String formatOrders() {
      return streamConstants()
          .map(constants -> new HashSet<>(List.of(constants)).toString())
          .collect(Collectors.joining());
    }

    @Override
    public void configure(Configuration configuration) {
      output = configuration.getOutput("out");
      text = output.getField("text");
    }

    @Override
    public void onRecord(Row row, State state) {
      output.setString(text, formatOrders()).emit();
    }
  }

  @Test
  void nodesEmitTheOrderOfDeclaration() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var pipeline = new DeployedPipeline(cluster, PIPELINE, 1)) {
      pipeline.waitForResult(pipeline.openProducers("events", 1).getFirst().send(List.of(1L)));

      assertThat(pipeline.readDrained("orders.out")).containsExactly(List.of(EXPECTED_TEXT));
    }
  }

  /** Runs a command, and prints the orders when that ends the process. */
  public static final class CommandWithOrders {
    private CommandWithOrders() {}

    public static void main(String[] arguments) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> System.out.println(EnumOrders.formatOrders())));
      Main.main(arguments);
    }
  }

  @Test
  void commandsHaveTheOrderOfDeclaration() throws Exception {
    try (ChildProcess command =
        ChildProcess.startJava(directory, CommandWithOrders.class.getName(), "--help")) {
      assertThat(command.waitForExit().output()).contains(EXPECTED_TEXT);
    }
  }
}
