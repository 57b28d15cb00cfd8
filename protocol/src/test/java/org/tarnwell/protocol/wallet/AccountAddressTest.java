package org.tarnwell.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;

class AccountAddressTest {
  private static final PublicKey KEY = Ed25519.SCHEME.deriveKeyPair(new byte[32]).getPublicKey();

  @Test
  void refusesEveryChangedCharacter() {
    String text = new AccountAddress(KEY).toString();
    assertThat(AccountAddress.parseAddress(text))
        .isEqualTo(AccountAddress.parseRawKey(KEY.toString()));
    for (int index = 0; index < text.length(); index++) {
      String changed =
          text.substring(0, index)
              + (text.charAt(index) == 'q' ? 'p' : 'q')
              + text.substring(index + 1);
      assertThatIllegalArgumentException().isThrownBy(() -> AccountAddress.parseAddress(changed));
    }
  }

  @Test
  void isNotInterchangeableWithAWalletAddress() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AccountAddress.parseAddress(new Address(0, KEY).toString()));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parseAddress(new AccountAddress(KEY).toString()));
  }

  /** A point of order 4, a y coordinate without a point, and a non-canonical coordinate. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0200000000000000000000000000000000000000000000000000000000000000",
        "f0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void refusesAKeyThatNobodyCanOwn(String hex) {
    assertThatIllegalArgumentException().isThrownBy(() -> AccountAddress.parseRawKey(hex));
    String text = new AccountAddress(PublicKey.parseHex(hex)).toString();
    assertThatIllegalArgumentException().isThrownBy(() -> AccountAddress.parseAddress(text));
  }
}
