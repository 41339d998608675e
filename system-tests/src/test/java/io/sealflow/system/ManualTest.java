package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The links and the command lines of the manual refer to things that exist. */
class ManualTest {
  private static final Path PROJECT = Path.of("..");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?m)(?:^ *|`|bin/)sealflow ([a-z]+(?: [a-z][a-z-]*(?![^ `\n]))?)([^`\n#|]*)");
  private static final Pattern OPTION = Pattern.compile("--[a-z][a-z-]*");

  static List<Path> listPages() throws IOException {
    try (Stream<Path> pages = Files.walk(PROJECT.resolve("docs"))) {
      return Stream.concat(
              Stream.of("README.md", "CHANGELOG.md").map(PROJECT::resolve),
              pages.filter(page -> page.toString().endsWith(".md")).sorted())
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void linksResolve(Path page) throws IOException {
    for (MatchResult link : findMatches(LINK, Files.readString(page))) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      assertThat(target).as("a link in %s", page).exists();
      if (link.group(2) != null) {
        assertThat(listAnchors(target))
            .as("the anchors of %s, for a link in %s", target, page)
            .contains(link.group(2));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void commandsHaveTheOptionsThatTheyAreShownWith(Path page) throws IOException {
    for (MatchResult command : findMatches(COMMAND, Files.readString(page))) {
      String usage = getUsage(command.group(1));
      assertThat(usage)
          .as("%s in %s", command.group(), page)
          .startsWith("Usage: sealflow " + command.group(1).split(" ")[0]);
      assertThat(listOptions(usage))
          .as("%s in %s", command.group(), page)
          .containsAll(listOptions(command.group(2)));
    }
  }

  private static String getUsage(String command) {
    StringWriter usage = new StringWriter();
    Main.execute(new PrintWriter(usage), new PrintWriter(usage), (command + " --help").split(" "));
    return usage.toString();
  }

  private static List<String> listOptions(String text) {
    return findMatches(OPTION, text).stream().map(MatchResult::group).toList();
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return findMatches(HEADING, Files.readString(page)).stream()
        .map(
            heading ->
                heading
                    .group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .replace(' ', '-'))
        .toList();
  }

  private static List<MatchResult> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().toList();
  }
}
