package org.tarnwell.cli.common;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.AccountAddress;
import picocli.CommandLine.Option;

/** A receiving chain account. Use it as an exclusive group. */
public class AccountOption {
  @Option(
      names = "--account",
      required = true,
      paramLabel = "ACCOUNT",
      description = "A chain account's address, twa1..., as wallet account prints it.")
  private @Nullable AccountAddress address;

  @Option(
      names = "--raw-account",
      required = true,
      paramLabel = "PUBLIC_KEY",
      description =
          "A chain account's key in hexadecimal. It has no checksum, so the account must have a balance.")
  private @Nullable PublicKey rawKey;

  public boolean isRaw() {
    return rawKey != null;
  }

  public PublicKey getKey() {
    return address != null ? address.key() : Objects.requireNonNull(rawKey);
  }
}
