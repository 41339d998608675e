package io.sealflow.cli;

import java.util.List;

/** The subcommands that analyze, run and operate pipelines. */
public final class ProductCommands implements CommandCatalog {
  @Override
  public List<String> getCommandNames() {
    return List.of(
        "analyze",
        "verify",
        "run",
        "cluster",
        "node",
        "credentials",
        "deploy",
        "produce",
        "consume",
        "get",
        "explain",
        "dashboard",
        "producers",
        "seal",
        "kafka");
  }
}
