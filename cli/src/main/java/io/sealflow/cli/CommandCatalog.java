package io.sealflow.cli;

import java.util.List;

/**
 * A {@link java.util.ServiceLoader} service that adds subcommands. Subcommand {@code name} is the
 * class {@code NameCommand} in the package of the implementation.
 */
public interface CommandCatalog {
  List<String> getCommandNames();
}
