package io.sealflow.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.sealflow.protocol.env.DurableFiles;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.sealflow");

  @Test
  void modulesHaveNoCycle() {
    slices().matching("io.sealflow.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("io.sealflow.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void analyzerKnowsNothingOfTheRuntime() {
    checkIndependence(new String[] {"api", "model", "analyzer"}, "operators", "planner", "engine");
    // The package protocol.batch is in the module columnar. The client's API fixes its name.
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns("api", "model", "analyzer"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.sealflow.protocol..")
                .and(resideOutsideOfPackages("io.sealflow.protocol.batch")))
        .check(CLASSES);
  }

  @Test
  void runtimeTakesItsCoordinationFromTheTopologyAlone() {
    checkIndependence(
        new String[] {
          "columnar", "protocol", "logclient", "storage", "store", "controller", "worker", "client"
        },
        "model",
        "analyzer",
        "planner",
        "engine",
        "operators");
  }

  @Test
  void engineExecutesThePlanWithoutAnalyzingOrPlanning() {
    checkIndependence(new String[] {"plan", "engine"}, "analyzer", "planner", "migration");
  }

  @Test
  void oracleSharesNoCodeWithTheOperators() {
    checkIndependence(new String[] {"testkit.oracle"}, "operators", "planner", "engine", "worker");
  }

  @Test
  void stateMachinesUseOnlyTheInjectedEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPatterns(
                "columnar", "protocol", "logclient", "storage", "store", "controller", "worker"))
        .and()
        .resideOutsideOfPackage("io.sealflow.controller.ratis..")
        .and()
        .doNotBelongToAnyOf(DurableFiles.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(DurableFiles.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\.nio\\.file\\.Files|java\\.net\\..*Socket.*|io\\.netty\\..*")
        .check(CLASSES);
  }

  private static void checkIndependence(String[] packages, String... forbiddenPackages) {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(packages))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns(forbiddenPackages))
        .check(CLASSES);
  }

  private static String[] toPatterns(String... packages) {
    return Arrays.stream(packages).map(name -> "io.sealflow." + name + "..").toArray(String[]::new);
  }
}
