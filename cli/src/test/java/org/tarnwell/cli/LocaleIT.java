package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;

/**
 * Runs the launcher in several locales. The scripts spell bytes in octal, whatever this JVM's is.
 */
class LocaleIT {
  private static final String PASSPHRASE = "sé€";
  private static final String PASSPHRASE_IN_BASH = "$'s\\303\\251\\342\\202\\254'";

  @TempDir static Path localeDirectory;
  @TempDir Path directory;

  @BeforeAll
  static void compileLocales() throws Exception {
    for (String charset : List.of("ISO-8859-1", "KOI8-R")) {
      CommandRun.runProcess(
              new ProcessBuilder(
                  "localedef", "-i", "en_US", "-f", charset, localeDirectory + "/en_US." + charset))
          .requireSuccess();
    }
  }

  private CommandRun runScript(String locale, String script) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash", "-ec", script, CommandRun.ROOT.resolve("bin/tarnwell").toString())
            .directory(directory.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("LANG", locale);
    builder.environment().put("LOCPATH", localeDirectory + ":/usr/lib/locale");
    return CommandRun.runProcess(builder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"C", "POSIX", "en_US.ISO-8859-1", "xx_XX.UTF-8"})
  void passphraseAndArgumentsAreUtf8(String locale) throws Exception {
    Path file = directory.resolve("wallet.key");
    KeyFile key = KeyFiles.createKeyFile(file, 0);
    CommandRun run =
        runScript(
                locale,
                "name=$'\\303\\251.key'; ln -s wallet.key \"$name\"; TARNWELL_NEW_PASSPHRASE="
                    + PASSPHRASE_IN_BASH
                    + " \"$0\" wallet passphrase --key \"$name\" >output; rm \"$name\"; grep -cF \"$name is\" output")
            .requireSuccess();
    assertThat(run.output()).isEqualTo("1\n");
    assertThat(KeyFiles.decryptKeyFile(file, PASSPHRASE::toCharArray)).isEqualTo(key);
  }

  @ParameterizedTest
  @CsvSource({"C, US-ASCII", "C, ISO-8859-1", "en_US.KOI8-R, KOI8-R"})
  void keyFileOfAnEarlierReleaseOpens(String locale, Charset earlierCharset) throws Exception {
    Path file = directory.resolve("wallet.key");
    String decoded = new String(PASSPHRASE.getBytes(StandardCharsets.UTF_8), earlierCharset);
    KeyFile key = KeyFiles.writeKeyFile(file, KeyFile.generateKey(0), decoded.toCharArray());
    CommandRun run =
        runScript(
                locale,
                "TARNWELL_NEW_PASSPHRASE= TARNWELL_PASSPHRASE="
                    + PASSPHRASE_IN_BASH
                    + " \"$0\" wallet passphrase --key wallet.key")
            .requireSuccess();
    assertThat(run.errors().contains("Encrypt it again")).isEqualTo(decoded.contains("\uFFFD"));
    assertThat(KeyFiles.readKeyFile(file)).isEqualTo(key);
  }

  @Test
  void otherEncodingIsRefused() throws Exception {
    KeyFile key = KeyFiles.createKeyFile(directory.resolve("wallet.key"), 0);
    runScript("C", "TARNWELL_NEW_PASSPHRASE=$'\\351' \"$0\" wallet passphrase --key wallet.key")
        .requireFailure("not valid UTF-8");
    runScript("C", "\"$0\" wallet pay --memo $'\\351'")
        .requireFailure("argument 4 is not valid UTF-8");
    assertThat(KeyFiles.readKeyFile(directory.resolve("wallet.key"))).isEqualTo(key);
  }
}
