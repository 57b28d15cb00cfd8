package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.SplittableRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

final class MacKeyTest {
  private static final Hash KEY = Hashing.hashBytes(new byte[1]);

  @Test
  void tagsAreTheJdksTruncatedHmacOfDigestAndSignature() throws GeneralSecurityException {
    Mac reference = Mac.getInstance("HmacSHA256", "SunJCE");
    reference.init(new SecretKeySpec(KEY.getArray(), "HmacSHA256"));
    MacKey key = new MacKey(KEY);
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20; round++) {
      byte[] input = new byte[Hash.LENGTH + Signature.LENGTH];
      random.nextBytes(input);
      Hash digest = Hash.wrapArray(Arrays.copyOf(input, Hash.LENGTH));
      Signature signature =
          Signature.wrapArray(Arrays.copyOfRange(input, Hash.LENGTH, input.length));

      assertThat(key.computeTag(digest, signature))
          .isEqualTo(Arrays.copyOf(reference.doFinal(input), MacKey.TAG_BYTES));
    }
  }

  @Test
  void derivesOneStableKeyPerSigner() {
    assertThat(new MacKey(KEY).deriveKey(1))
        .isEqualTo(new MacKey(KEY).deriveKey(1))
        .isNotEqualTo(new MacKey(KEY).deriveKey(2))
        .isNotEqualTo(new MacKey(Hash.ZERO).deriveKey(1));
  }
}
