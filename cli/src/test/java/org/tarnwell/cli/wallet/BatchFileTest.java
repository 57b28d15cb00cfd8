package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.client.KeyFile;

class BatchFileTest {
  private static final String FIRST = KeyFile.generateKey(0).getAddress().toString();
  private static final String SECOND = KeyFile.generateKey(1).getAddress().toString();
  private static final String CLEAN = "address,amount,memo\nA1,100,Zoë\nA2,7,2027-0042\n";

  private static BatchFile parseTemplate(String template) throws IOException {
    return BatchFile.parseBatch(
        new CsvTable(
            "f.csv", template.replace("A1", FIRST).replace("A2", SECOND), BatchFile.LAYOUT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "address,amount,memo\nA2,7,2027-0042\nA1,100,Zoë\n",
        "address,amount,memo\nA1,100,Zoe\u0308\nA2,7,2027-0042",
        "\uFEFFReference;Amount;Name;To\r\n\"Zoë\";100;x;A1\r\n2027-0042;7;y;A2\r\n"
      })
  void anotherFormOfTheSameRowsIsTheSameBatch(String template) throws IOException {
    assertThat(parseTemplate(template).listPayments())
        .containsExactlyInAnyOrderElementsOf(parseTemplate(CLEAN).listPayments());
    assertThat(parseTemplate(template).deriveBatchId())
        .isEqualTo(parseTemplate(CLEAN).deriveBatchId());
  }

  @Test
  void anotherMemoOrAmountIsAnotherBatch() throws IOException {
    assertThat(
            List.of(
                parseTemplate(CLEAN),
                parseTemplate(CLEAN.replace("100", "101")),
                parseTemplate(CLEAN.replace("0042", "0043"))))
        .extracting(BatchFile::deriveBatchId)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"A1,0,x", "A1,1,250", "A1,5,Zo\uFFFD", "A1,5,a,b", "A1,5,MEMO"})
  void namesTheLineOfAnInvalidRow(String row) {
    assertThatThrownBy(() -> parseTemplate(CLEAN + row.replace("MEMO", "m".repeat(129)) + "\n"))
        .hasMessageContaining("f.csv:4: ");
  }

  @Test
  void reportsMissingFileAsMissing(@TempDir Path directory) {
    assertThatThrownBy(() -> CsvTable.readTable(directory.resolve("absent.csv"), BatchFile.LAYOUT))
        .isInstanceOf(NoSuchFileException.class);
  }
}
