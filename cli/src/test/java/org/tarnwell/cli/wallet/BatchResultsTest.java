package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.Payment;
import org.tarnwell.protocol.wallet.Address;

class BatchResultsTest {
  private final Address payer = createAddress();
  private final Address recipient = createAddress();

  @TempDir Path directory;

  static List<UnaryOperator<String>> listEdits() {
    return List.of(
        text -> text,
        text -> "\uFEFF" + text.replace("\n", "\r\n"),
        text -> text.replace(',', ';'),
        text -> text.replace(',', '\t'),
        text -> text.replace(",", ", "),
        text -> text.replaceAll("[^,\n]+", "\"$0\""),
        text -> text.replace("\n", ",checked\n"),
        text -> text.replace("payer", "Payer wallet"),
        text -> text.replace("payer", "paid from"),
        text -> text.replace("payer", "paid from").replace("\n", ",checked\n"),
        text -> text.replace(",line,", ",line,taxpayer_id,").replace(",2,", ",2,DE123,"),
        text -> text.replaceFirst("salary", "\"January\nchecked\""),
        text -> text.replace("salary", "January\nchecked"),
        text -> text.replace("salary", "\"January\" checked"),
        text -> text.replaceFirst("salary", "\"January"),
        text -> text.replace("salary", "January, checked"),
        text -> text.replace(',', ' '),
        text -> text.replace(",", " | "),
        text -> text.replace("\"", "\"\"").replaceAll(".+", "\"$0\""),
        text -> text.replaceFirst("tw1\\w+\n", "\n"),
        text -> text.replace(",paid_earlier,payer", ""),
        text -> text.replace("\n", "," + createAddress() + ",checked\n"),
        text -> text.replace("payer", "from") + "checked by," + createAddress() + ",today\n",
        text -> selectColumns(text, 0, 1, 3, 4, 5, 6, 7, 8, 10, 11),
        text -> selectColumns(text, 0, 11, 2, 3),
        text -> selectColumns(text, 0, 11, 2, 3).replace("payer,address", "from,to"),
        text -> text + ",,Total,700\n");
  }

  @ParameterizedTest
  @MethodSource("listEdits")
  void editedFileStillBelongsToItsPayer(UnaryOperator<String> editText) throws Exception {
    Path file = directory.resolve("results.csv");
    createResults(file, payer).writeResults(null);
    Files.writeString(file, editText.apply(Files.readString(file)));

    assertThatCode(createResults(file, payer)::requireOwnFile).doesNotThrowAnyException();
    assertThatThrownBy(createResults(file, recipient)::requireOwnFile)
        .hasMessageContaining("holds the results of the wallet " + payer);
    assertThatThrownBy(createResults(file, createAddress())::requireOwnFile)
        .hasMessageContaining("holds the results of the wallet " + payer);
  }

  static List<UnaryOperator<String>> listEditsWithoutUniquePayer() {
    return List.of(
        text -> selectColumns(text, 0),
        text -> selectColumns(text, 0, 1, 2, 3),
        text -> selectColumns(text, 0, 1, 2).replace("address", "to"),
        text -> text.replaceAll("tw1\\w+\n", "\n"),
        text -> text.replace("payer", "from").replace("\n", "," + createAddress() + "\n"));
  }

  @ParameterizedTest
  @MethodSource("listEditsWithoutUniquePayer")
  void fileWithoutUniquePayerIsRefused(UnaryOperator<String> editText) throws Exception {
    Path file = directory.resolve("results.csv");
    createResults(file, payer).writeResults(null);
    Files.writeString(file, editText.apply(Files.readString(file)));

    for (Address wallet : List.of(payer, recipient, createAddress())) {
      assertThatThrownBy(createResults(file, wallet)::requireOwnFile)
          .hasMessageContaining("does not show which wallet");
    }
  }

  @Test
  void mergedFileOfTwoPayersIsRefusedForEach() throws Exception {
    Path file = directory.resolve("results.csv");
    Address otherPayer = createAddress();
    createResults(file, otherPayer).writeResults(null);
    String otherRows = Files.readString(file).replaceFirst(".*\n", "");
    createResults(file, payer).writeResults(null);
    Files.writeString(file, Files.readString(file) + otherRows);

    for (Address wallet : List.of(payer, otherPayer)) {
      assertThatThrownBy(createResults(file, wallet)::requireOwnFile)
          .hasMessageContaining("several wallets");
    }
  }

  @Test
  void headerOfRelease02NeedsNoPayer() throws Exception {
    Path file = directory.resolve("results.csv");
    createResults(file, payer).writeResults(null);
    String text =
        selectColumns(Files.readString(file), 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
            .replace("salary", createAddress().toString());
    for (String variant :
        List.of(text, "\uFEFF" + text.replace(',', ';').replace("\n", ";;\r\n"))) {
      Files.writeString(file, variant);
      assertThatCode(createResults(file, payer)::requireOwnFile).doesNotThrowAnyException();
    }
  }

  @Test
  void reservationRefusesAnotherPayerAndKeepsAnExistingFile() throws Exception {
    Path file = directory.resolve("results.csv");
    createResults(file, payer).reserveFile();
    String text = Files.readString(file).replace("unknown", "completed");
    Files.writeString(file, text);

    createResults(file, payer).reserveFile();
    assertThatThrownBy(createResults(file, createAddress())::reserveFile)
        .hasMessageContaining("holds the results of the wallet " + payer);
    assertThat(file).hasContent(text);
    assertThat(directory.toFile().list()).containsExactly("results.csv");
  }

  private static String selectColumns(String text, int... indexes) {
    return text.lines()
        .map(line -> line.split(",", -1))
        .map(cells -> Arrays.stream(indexes).mapToObj(index -> cells[index]).toList())
        .map(cells -> String.join(",", cells) + "\n")
        .collect(Collectors.joining());
  }

  private BatchResults createResults(Path file, Address wallet) {
    BatchFile batch =
        new BatchFile(
            List.of(
                new BatchFile.Row(2, new Payment(recipient, 700, "salary")),
                new BatchFile.Row(3, new Payment(recipient, 300, "salary"))));
    return new BatchResults(file, directory, wallet, new UUID(1, 2), batch);
  }

  private static Address createAddress() {
    return KeyFile.generateKey(0).getAddress();
  }
}
