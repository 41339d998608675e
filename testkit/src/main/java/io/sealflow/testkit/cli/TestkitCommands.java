package io.sealflow.testkit.cli;

import io.sealflow.cli.CommandCatalog;
import java.util.List;

/** The subcommands that generate load and verify the results. */
public final class TestkitCommands implements CommandCatalog {
  @Override
  public List<String> getCommandNames() {
    return List.of("demo", "generate", "bench", "check", "simulate");
  }
}
