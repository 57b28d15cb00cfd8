package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.client.Payment;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Address;

class BatchFileTest {
  /** In a case's text, the at sign stands for address. */
  record Vectors(Address address, List<Case> cases) {}

  record Case(
      String name, String text, @Nullable List<ExpectedRow> rows, @Nullable ExpectedError error) {}

  record ExpectedRow(int line, long amount, String memo) {}

  record ExpectedError(int line, String cause) {}

  private static Vectors readVectors() throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "batch-files.json");
    return Json.readValue(Vectors.class, Files.readAllBytes(file));
  }

  private static BatchFile parseTemplate(String template, Address address) throws IOException {
    return BatchFile.parseBatch(
        new CsvTable("f.csv", template.replace("@", address.toString()), BatchFile.LAYOUT));
  }

  @TestFactory
  Stream<DynamicTest> parsesTheSharedCases() throws IOException {
    Vectors vectors = readVectors();
    return DynamicTest.stream(
        vectors.cases.stream(), Case::name, testCase -> checkCase(testCase, vectors.address));
  }

  private static void checkCase(Case testCase, Address address) throws IOException {
    if (testCase.error != null) {
      assertThatThrownBy(() -> parseTemplate(testCase.text, address))
          .isInstanceOf(CommandException.class)
          .hasMessageContainingAll("f.csv:" + testCase.error.line + ": ", testCase.error.cause);
      return;
    }
    assertThat(parseTemplate(testCase.text, address).rows())
        .isEqualTo(
            testCase.rows.stream()
                .map(row -> new BatchFile.Row(row.line, new Payment(address, row.amount, row.memo)))
                .toList());
  }

  /** The expected id is the output of release 0.2's dry run. */
  @Test
  void implicitIdIsThatOfTheEarlierReleaseInAnyRowOrder() throws IOException {
    Address address = readVectors().address;
    for (String rows : List.of("@,100,Zoë\n@,7,\n", "@,7,\n@,100,Zoe\u0308\n")) {
      assertThat(parseTemplate("address,amount,memo\n" + rows, address).listImplicitIds())
          .singleElement()
          .hasToString("75c6e06d-3d9d-3880-8cbc-33730a50e01c");
    }
  }

  @Test
  void reportsMissingFileAsMissing(@TempDir Path directory) {
    assertThatThrownBy(() -> CsvTable.readTable(directory.resolve("absent.csv"), BatchFile.LAYOUT))
        .isInstanceOf(NoSuchFileException.class);
  }
}
