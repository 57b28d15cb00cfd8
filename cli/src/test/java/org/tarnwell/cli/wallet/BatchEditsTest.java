package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

/** In the rows of these cases, a space separates rows, and A, B and C stand for addresses. */
class BatchEditsTest {
  private static final PublicKey KEY = PublicKey.parseHex("58" + "66".repeat(31));
  private static final String RESULT_HEADER = "batch_id,address,amount,memo,status ";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "x,A,5,m,unknown | C,1,m B,5,m | 3",
        "x,A,5,m,unknown x,A,7,n,unknown | A,5,m A,8,n | 3",
        "x,A,5,m,unknown x,A,5,m,unknown | A,5,m B,5,m | 3",
        "x,A,5,m,unknown x,B,5,m,unknown | B,5,m B,5,m | 3",
        "x,A,5,'=m,unknown | B,5,=m | 2"
      },
      quoteCharacter = '`')
  void refusesRowThatReplacesAnUnknownOne(String results, String rows, int line) {
    assertThatThrownBy(() -> compareFiles(RESULT_HEADER + results, rows))
        .isInstanceOf(CommandException.class)
        .hasMessageContainingAll("f.csv:" + line + ": ", "as unknown", expandRows("address=A"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "x,A,5,m,unknown x,B,5,m,completed | B,5,m A,5,m",
        "x,A,5,m,completed | A,5,m B,5,m",
        "x,A,5,m,completed x,B,5,m,completed | B,5,m",
        "x,A,5,m,completed x,B,5,m,refunded | A,5,m C,5,m",
        "x,A,5,m,completed x,B,7,m,rejected | B,6,m"
      })
  void allowsReorderedAddedRemovedAndCorrectedRows(String results, String rows) {
    assertThatCode(() -> compareFiles(RESULT_HEADER + results, rows)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {",", ";", "\t"})
  void readsResultFileThatASpreadsheetSaved(String delimiter) {
    String results = "\uFEFF" + RESULT_HEADER + "x,\"A\",5,m,unknown\r";
    assertThatThrownBy(() -> compareFiles(results.replace(",", delimiter), "B,5,m"))
        .hasMessageContaining("as unknown");
  }

  @Test
  void namesResultFileThatLacksAColumn() {
    assertThatThrownBy(() -> compareFiles("batch_id,address x,A", "A,5,m"))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("--results");
  }

  @Test
  void allowsUnchangedRowsOfAnInterruptedRun() throws IOException {
    BatchFile batch =
        parseRows("A,5,\"100\" A,5,=1 B,6,\"a,\"\"b\" B,6,\"a\nb\" C,7,Zoe\u0308 C,7,");
    Path resultFile = directory.resolve("results.csv");
    new BatchResults(resultFile, directory, new UUID(0, 0), batch).writeUnknownResults();
    assertThatCode(() -> BatchEdits.refuseReplacedRows(Path.of("f.csv"), batch, resultFile))
        .doesNotThrowAnyException();
  }

  private void compareFiles(String results, String rows) throws IOException {
    Path resultFile = Files.writeString(directory.resolve("results.csv"), expandRows(results));
    BatchEdits.refuseReplacedRows(Path.of("f.csv"), parseRows(rows), resultFile);
  }

  private static BatchFile parseRows(String rows) throws IOException {
    return BatchFile.parseBatch(
        new CsvTable("f.csv", expandRows("address,amount,memo " + rows + " "), BatchFile.LAYOUT));
  }

  private static String expandRows(String rows) {
    return rows.replace(' ', '\n')
        .replace("A", new Address(0, KEY).toString())
        .replace("B", new Address(1, KEY).toString())
        .replace("C", new Address(2, KEY).toString());
  }
}
