package io.sealflow.model.load;

import io.sealflow.model.RuleVersion;
import java.util.Map;

/**
 * Everything that defines a pipeline, apart from custom classes.
 *
 * @param fileName the name that error messages use
 * @param tables the CSV files of the lookups, by the file name in the pipeline
 */
public record PipelineFiles(
    String fileName, String text, Map<String, byte[]> tables, RuleVersion rules) {
  /** Creates files to which the current rules apply. */
  public PipelineFiles(String fileName, String text, Map<String, byte[]> tables) {
    this(fileName, text, tables, RuleVersion.CURRENT);
  }
}
