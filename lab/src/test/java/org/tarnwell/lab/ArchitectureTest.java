package org.tarnwell.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.protocol.crypto.Domain;

/** Rules about the production classes of all modules. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("org.tarnwell");

  private static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
      Map.of(
          "protocol", List.of(),
          "ledger", List.of("protocol"),
          "settlement", List.of("protocol"),
          "client", List.of("protocol"),
          "replication", List.of("protocol", "ledger", "settlement"),
          "server", List.of("protocol", "ledger", "settlement", "replication", "client"),
          "cli", List.of("protocol", "ledger", "settlement", "replication", "client", "server"));

  /** Matches the full names of members that use threads, clocks, I/O or ambient randomness. */
  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Thread|Runtime|Process|ProcessBuilder|ProcessHandle)[.$].*",
              "java\\.util\\.(Timer|Date|Calendar)\\..*",
              "java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoin\\w*|ThreadLocalRandom|\\w+\\.\\w+Async|locks)\\b.*",
              ".*\\.(parallel|parallelStream)\\(\\)",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode|exit)\\(.*",
              "java\\.time\\.(Clock\\.|InstantSource\\.|\\w+\\.now\\().*",
              "java\\.(net\\.\\w*(Socket|Address|URL)\\w*|net\\.http|nio\\.channels|nio\\.file|io\\.\\w*File\\w*)\\..*",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.lang\\.(Strict)?Math\\.random\\(\\)"));

  @Test
  void modulesDependOnlyOnEarlierModules() {
    ALLOWED_DEPENDENCIES.forEach(
        (module, allowed) -> {
          String[] packages =
              Stream.concat(Stream.of(module), allowed.stream())
                  .map(ArchitectureTest::getPackagePattern)
                  .toArray(String[]::new);
          noClasses()
              .that()
              .resideInAPackage(getPackagePattern(module))
              .should()
              .dependOnClassesThat(
                  JavaClass.Predicates.resideInAPackage("org.tarnwell..")
                      .and(JavaClass.Predicates.resideOutsideOfPackages(packages)))
              .check(CLASSES);
        });
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("org.tarnwell.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void replicationPackagesDependOnlyOnEarlierOnes() {
    List<String> packages =
        Stream.of(
                "message",
                "host",
                "storage",
                "chain",
                "context",
                "log",
                "consensus",
                "witness",
                "channel",
                "repair",
                "call",
                "sync",
                "detection",
                "failover",
                "takeover",
                "replica")
            .map(name -> getPackagePattern("replication." + name))
            .toList();
    for (int index = 1; index < packages.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index - 1))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(index, packages.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void stateMachinesAreDeterministic() {
    for (String module : List.of("ledger", "settlement", "replication")) {
      createDeterminismRule(getPackagePattern(module)).check(CLASSES);
    }
  }

  @Test
  void determinismRuleDetectsViolations() {
    class Violations {
      long readAmbientState() {
        return System.nanoTime()
            + new Random().nextLong()
            + Thread.activeCount()
            + Path.of("a").getNameCount()
            + new Random(1).nextLong();
      }
    }
    assertThat(
            createDeterminismRule("org.tarnwell..")
                .evaluate(new ClassFileImporter().importClasses(Violations.class))
                .getFailureReport()
                .getDetails())
        .hasSize(5);
  }

  @Test
  void hashDomainsAreUniqueAndInRange() {
    Map<Integer, List<String>> typesByDomain =
        CLASSES.stream()
            .filter(type -> type.isAnnotatedWith(Domain.class))
            .collect(
                Collectors.groupingBy(
                    type -> type.getAnnotationOfType(Domain.class).value(),
                    Collectors.mapping(JavaClass::getName, Collectors.toList())));
    assertThat(typesByDomain)
        .isNotEmpty()
        .allSatisfy(
            (domain, types) -> {
              assertThat(domain).isBetween(1, 255);
              assertThat(types).as("types with domain=%d", domain).hasSize(1);
            });
  }

  private static ArchRule createDeterminismRule(String packagePattern) {
    DescribedPredicate<JavaAccess<?>> isNondeterministic =
        DescribedPredicate.describe(
            "the target uses threads, clocks, sockets, files or ambient randomness",
            access -> NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).matches());
    return noClasses()
        .that()
        .resideInAPackage(packagePattern)
        .should()
        .accessTargetWhere(isNondeterministic);
  }

  private static String getPackagePattern(String module) {
    return "org.tarnwell." + module + "..";
  }
}
