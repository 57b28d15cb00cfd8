package org.tarnwell.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.cli.operator.CustomerFile.Customer;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

class CustomerFileTest {
  private static final String FIRST = createKey(1);
  private static final String SECOND = createKey(2);

  private static String createKey(int number) {
    byte[] seed = new byte[32];
    seed[0] = (byte) number;
    return Ed25519.SCHEME.deriveKeyPair(seed).getPublicKey().toString();
  }

  private static List<Customer> parseTemplate(String template) throws IOException {
    return CustomerFile.parseCustomers(
        new CsvTable(
            "f.csv",
            template
                .replace("A1", new Address(0, PublicKey.parseHex(FIRST)).toString())
                .replace("A2", new Address(0, PublicKey.parseHex(SECOND)).toString())
                .replace("K1", FIRST)
                .replace("K2", SECOND)
                .replace("U1", FIRST.toUpperCase(Locale.ROOT)),
            CustomerFile.LAYOUT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "public_key,balance\nK1,100\nK2,0\n",
        "public_key,balance\r\nK1,100\r\nK2,0\r\n",
        "address,balance\nA1,100\nA2,0\n",
        "address,balance\nA1,100\nA2,0",
        "balance,address\n100,A1\n0,A2",
        "address,balance,note\nA1,100,\"250\"\nA2,0,\n",
        "address,balance,number\nA1,100,\"250\"\nA2,0,1000\n",
        "address;balance;note\nA1;100;250\nA2;0;\n",
        "\uFEFFpublic_key,balance\nK1,100\nK2,0\n",
        "\"Public Key\";\"Balance\"\n\"U1\";\"100\"\n\"K2\";\"0\"\n",
        "balance\tname\tpublic-key\n100\tA, B\tK1\n0\t\tK2\n",
        "sep=;\npublic_key;balance\nK1;100\nK2;0\n",
        "Customers,,\n\npublic_key, balance,\n K1 , 100\u00a0,\n,,\n\nK2,0,\n",
        "name,public_key,balance\n\"two\nlines\",K1,100\nx,K2,0\n"
      })
  void readsSpreadsheetExportsLikeTheCleanFile(String template) throws IOException {
    assertThat(parseTemplate(template))
        .extracting(customer -> customer.key().toString(), Customer::balance)
        .containsExactly(tuple(FIRST, 100L), tuple(SECOND, 0L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "K2,1.234",
        "K2,\"1,234\"",
        "K2,1,234",
        "K2,1E+3",
        "K2,-5",
        "K2,",
        "K2",
        "K2,9223372036854775808",
        "K1,100",
        "Total,100",
        ",100",
        "K20,100",
        "0000000000000000000000000000000000000000000000000000000000000000,100",
        "0200000000000000000000000000000000000000000000000000000000000000,100",
        "K2,\"100",
        "K2,\"\nK1,5\""
      })
  void namesTheLineOfAnInvalidRow(String row) {
    assertThatThrownBy(() -> parseTemplate("public_key,balance\n\nK1,100\n" + row + "\n"))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("f.csv:4: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "K1,100\n",
        "K1,100\npublic_key,balance\nK2,5\n",
        "public_key,balance,balance\nK1,1,2\n",
        "public_key,balance\n"
      })
  void refusesFileWithoutUsableHeaderOrRows(String template) {
    assertThatThrownBy(() -> parseTemplate(template))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "public_key,balance,note\nK1,100,text\nK2,1,250\n",
        "public_key,balance,note\nK1,100\nK2,12,50\n",
        "public_key,balance,number,note\nK1,900,4711\nK2,1,250,17\n",
        "public_key,balance,note\nK1,100,\nK2,1,250.00,\n",
        "public_key,balance,note\n\nK2,1,250\n",
        "address,name,number,balance,note\nA1,Ann,17,100,\nA2,Doe, Jo,18,0,\n",
        "address,balance,number\nA1,100,C17\nA2,18\n",
        "address,name,number,balance,note\nA1,Ann,17,100,\nA2,Doe,Jo,18,-5\n",
        "address,name,balance,number\nA1,Ann,100,17\nA2,0,18\n"
      })
  void refusesBalanceThatMayBeSplitOrShifted(String template) {
    assertThatThrownBy(() -> parseTemplate(template))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("f.csv:3: ");
  }

  @Test
  void namesOnlyTheRowWithAnAdditionalCell() {
    assertThatThrownBy(
            () ->
                parseTemplate(
                    "address,name,number,balance,note\nA1,Ann,17,100,\nA2,Doe,Jo,18,0,\n"))
        .hasMessageContaining("f.csv:3: ")
        .hasMessageNotContaining("f.csv:2: ");
  }

  @Test
  void refusesEveryChangedCharacterOfAnAddress() {
    String address = new Address(0, PublicKey.parseHex(FIRST)).toString();
    for (int index = 0; index < address.length(); index++) {
      StringBuilder mistyped = new StringBuilder(address);
      mistyped.setCharAt(index, address.charAt(index) == 'q' ? 'p' : 'q');
      assertThatThrownBy(() -> parseTemplate("address,balance\n" + mistyped + ",100\n"))
          .hasMessageContaining("f.csv:2: ");
    }
  }

  @Test
  void namesTheEncodingAsTheCauseForUtf16() {
    byte[] bytes = ("public_key,balance\n" + FIRST + ",100\n").getBytes(StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> parseTemplate(new String(bytes, StandardCharsets.UTF_8)))
        .hasMessageContainingAll("f.csv:1: ", "UTF-16");
  }

  @Test
  void mutatedFilesAreParsedOrRefusedWithCommandException() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String alphabet = "\",;\t\r\n 0-.\0\uFEFF";
    int refusedCount = 0;
    for (int iteration = 0; iteration < 3000; iteration++) {
      StringBuilder text = new StringBuilder("public_key,balance\nK1,100\nK2,7\n");
      for (int edit = random.nextInt(1, 4); edit > 0; edit--) {
        text.insert(
            random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        assertThat(parseTemplate(text.toString())).as(text.toString()).hasSize(2);
      } catch (CommandException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 2999);
  }
}
