package org.tarnwell.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.RequestIds;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.wallet.GrantIds;

class GatewayTest {
  private static final GatewayKeys KEYS =
      new GatewayKeys(new KeyFile(Bytes.wrapArray(new byte[32]), null, null, KeyFile.Role.SIGNING));

  /**
   * A change would lose every wallet, or pay a retry again. The values come from Python's hmac and
   * hashlib.
   */
  @Test
  void derivationsNeverChange() {
    assertThat(KEYS.deriveSigningKey(WalletId.parseId("0.alice")).seed().getArray())
        .asHexString()
        .isEqualToIgnoringCase("31c29c6cb813de9ce0c14f67084778c3ce421b139bc129a22ef54be33002a398");
    assertThat(KEYS.deriveViewKey().seed().getArray())
        .asHexString()
        .isEqualToIgnoringCase("f8c77bc8c3f187a5ea71fd380620ffbe4d3b671ca14ce58987d4e8f2f9960546");
    UUID id = UUID.fromString("5dc789f8-1d5e-85e5-b9e4-6c0b92b92730");
    assertThat(IdempotencyKeys.parseKey("order-17")).isEqualTo(id);
    assertThat(IdempotencyKeys.parseKey("\"order-17\"")).isEqualTo(id);
    assertThat(RequestIds.deriveSplitRowId(id, 2))
        .hasToString("2dda1913-1de2-810f-a180-6ee940897157");
    String version7 = "01900000-0000-7000-8000-00000000000a";
    assertThat(IdempotencyKeys.parseKey(version7)).hasToString(version7);
  }

  @Test
  void keyThatIsAnEarlierOutcomesIdHasNoAlias() {
    UUID id = IdempotencyKeys.parseKey("order-17");
    long scope =
        GrantIds.computeScope(
            PublicKey.parseHex("01".repeat(32)), PublicKey.parseHex("02".repeat(32)), id);
    for (UUID derived : List.of(id, GrantIds.deriveId(scope, id))) {
      assertThat(IdempotencyKeys.listAliases(derived.toString())).isEmpty();
    }
    UUID random = UUID.fromString("3f2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80");
    assertThat(IdempotencyKeys.listAliases(random.toString())).containsExactly(random);
  }

  @Test
  void clientIdOfAUuidKeyIsThatKey() {
    String key = "3f2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80";
    for (String header : List.of(key, key.toUpperCase(Locale.ROOT))) {
      assertThat(IdempotencyKeys.formatClientId(header)).hasValue(header);
    }
    for (String header : List.of("order-17", key.replace("-4", "-8"))) {
      assertThat(IdempotencyKeys.formatClientId(header))
          .hasValue(IdempotencyKeys.parseKey(header).toString());
    }
  }

  @Test
  void uuidKeyInMixedCaseHasNoSingleClientId() {
    String key = "3F2b8c1e-5a47-4d09-9c3e-7b1a2d4e6f80";
    assertThat(IdempotencyKeys.formatClientId(key)).isEmpty();
    assertThat(IdempotencyKeys.describeClientIds(key))
        .contains(key, IdempotencyKeys.parseKey(key).toString());
  }

  @Test
  void refusesAmbiguousKeysAndIds() {
    for (String key : List.of("", " ", "\"\"", "é", "k".repeat(256))) {
      assertThatIllegalArgumentException().isThrownBy(() -> IdempotencyKeys.parseKey(key));
    }
    for (String id : List.of("alice", "00.alice", "-1.alice", "0.", "0.a.b", "0.a%20b")) {
      assertThatIllegalArgumentException().isThrownBy(() -> WalletId.parseId(id));
    }
  }

  /** The test vector of the Standard Webhooks libraries. */
  @Test
  void signsAsStandardWebhooks() {
    byte[] secret = Base64.getDecoder().decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
    assertThat(
            WebhookSender.signPayload(
                secret, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, "{\"test\": 2432232314}"))
        .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
  }

  @Test
  @SuppressWarnings("NullAway") // The document runs no operation, so it needs no client.
  void openApiDocumentIsCurrent() throws IOException {
    GatewayWallets wallets = new GatewayWallets(null, null, KEYS, null);
    String expected =
        OpenApiWriter.writeDocument(
            Operations.listOperations(
                wallets,
                new GatewayPayments(null, null, wallets),
                new GatewayEvents(null, null, null, null, List.of())),
            8700);
    Path file = Path.of(System.getProperty("tarnwell.root"), "docs", "gateway-openapi.json");
    if (System.getProperty("updateSchema") != null) {
      Files.writeString(file, expected);
    }
    assertThat(Files.readString(file))
        .as("regenerate it with: bin/mvn test -pl cli -am -Dtest=GatewayTest -DupdateSchema")
        .isEqualTo(expected);
  }
}
