package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorrettoTest {
  /** An application that installs the provider before or after it first signs. */
  static final class Application {
    static void main(String[] arguments) throws Exception {
      if (Boolean.parseBoolean(arguments[0])) {
        AmazonCorrettoCryptoProvider.install();
      }
      SignatureScheme.KeyPair keys = Ed25519.SCHEME.deriveKeyPair(new byte[32]);
      boolean isValid =
          Ed25519.SCHEME.verifySignature(
              keys.getPublicKey(), new byte[1], keys.signMessage(new byte[1]));
      AmazonCorrettoCryptoProvider.install();
      System.out.print(isValid + " " + KeyFactory.getInstance("Ed25519").getProvider().getName());
      System.out.print(
          " " + System.getProperties().keySet().toString().contains("corretto.crypto"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherDependsOnNorChangesTheApplicationsProvider(boolean installsFirst) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Application.class.getName(),
                Boolean.toString(installsFirst))
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("true SunEC false");
  }
}
