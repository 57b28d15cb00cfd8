package org.tarnwell.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;

class AgreementKeyTest {
  // The keys of RFC 7748, section 6.1.
  private static final AgreementKey ALICE =
      new AgreementKey(
          Hash.parseHex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
  private static final AgreementKey BOB =
      new AgreementKey(
          Hash.parseHex("5dab087e624a8a4b79e17f8b83800ee66f3bb1292618b6fd1c2f8b27ff88e0eb"));

  private static byte[] computeTag(AgreementKey own, AgreementKey peer) {
    return Objects.requireNonNull(own.deriveMacKey(peer.getPublicKey()))
        .computeTag(Hash.ZERO, Signature.wrapArray(new byte[Signature.LENGTH]));
  }

  @Test
  void derivesThePublicKeyOfTheRfc() {
    assertThat(ALICE.getPublicKey())
        .hasToString("8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a");
  }

  @Test
  void onlyTheTwoPartiesShareAMacKey() {
    assertThat(computeTag(ALICE, BOB))
        .isEqualTo(computeTag(BOB, ALICE))
        .isNotEqualTo(computeTag(new AgreementKey(Hash.ZERO), BOB));
  }

  @Test
  void derivesNoKeyFromAPointOfSmallOrder() {
    assertThat(ALICE.deriveMacKey(PublicKey.wrapArray(new byte[PublicKey.LENGTH]))).isNull();
  }
}
