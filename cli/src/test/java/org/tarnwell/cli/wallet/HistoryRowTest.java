package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

class HistoryRowTest {
  private static HistoryRow createRow(String memo) {
    return createRow(EntryType.CREDIT, null, memo);
  }

  private static HistoryRow createRow(EntryType type, Address counterparty, String memo) {
    return HistoryRow.createRow(
        new Result.WalletEntry(
            PublicKey.parseHex("1a".repeat(32)),
            1,
            Hash.ZERO,
            2,
            type,
            3,
            0,
            3,
            new UUID(0, 0),
            counterparty,
            0,
            memo));
  }

  private static String readMemo(String memo) throws IOException {
    try (CSVParser parser = CSVParser.parse(createRow(memo).formatCsv(), CSVFormat.RFC4180)) {
      List<CSVRecord> rows = parser.getRecords();
      assertThat(rows).hasSize(1);
      assertThat(rows.getFirst()).hasSameSizeAs(HistoryRow.CSV_HEADER.split(","));
      return rows.getFirst().get(List.of(HistoryRow.CSV_HEADER.split(",")).indexOf("memo"));
    }
  }

  record Vectors(List<Case> cases) {}

  record Case(String memo, String cell) {}

  @TestFactory
  Stream<DynamicTest> exportsTheSharedMemos() throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "exported-memos.json");
    return DynamicTest.stream(
        Json.readValue(Vectors.class, Files.readAllBytes(file)).cases.stream(),
        testCase -> "memo=" + testCase.cell,
        testCase -> assertThat(readMemo(testCase.memo)).isEqualTo(testCase.cell));
  }

  @Test
  void counterpartyIsAWalletAddressOnlyForAWallet() {
    Address address = KeyFile.generateKey(1).getAddress();
    assertThat(createRow(EntryType.DEBIT, address, "").counterparty()).isEqualTo("" + address);
    for (EntryType type : List.of(EntryType.DEPOSIT, EntryType.WITHDRAWAL)) {
      assertThat(createRow(type, address, "").formatCsv())
          .contains(new AccountAddress(address.key()).toString());
    }
    assertThat(createRow(EntryType.RECOVERY_KEY_SET, address, "").counterparty())
        .isEqualTo(address.key().toString());
  }

  @Test
  void controlCharactersNeverReachTheTerminal() {
    assertThat(createRow("a\033[2J\n\u202e").formatText()).endsWith("a\\u001b[2J\\u000a\\u202e");
  }
}
