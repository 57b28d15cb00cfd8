package org.tarnwell.cli.wallet;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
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
        text -> text + ",,Total,700\n");
  }

  @ParameterizedTest
  @MethodSource("listEdits")
  void editedFileStillBelongsToItsPayer(UnaryOperator<String> editText) throws Exception {
    Path file = directory.resolve("results.csv");
    createResults(file, payer).writeUnknownResults();
    Files.writeString(file, editText.apply(Files.readString(file)));

    assertThatCode(createResults(file, payer)::requireOwnFile).doesNotThrowAnyException();
    assertThatThrownBy(createResults(file, recipient)::requireOwnFile)
        .hasMessageContaining("holds the results of the wallet " + payer);
  }

  private BatchResults createResults(Path file, Address wallet) {
    BatchFile batch =
        new BatchFile(List.of(new BatchFile.Row(2, new Payment(recipient, 700, "salary"))));
    return new BatchResults(file, directory, wallet, new UUID(1, 2), batch);
  }

  private static Address createAddress() {
    return KeyFile.generateKey(0).getAddress();
  }
}
