package org.tarnwell.cli.gateway;

/** Names a gateway's wallet, as {@code LEDGER.NAME}. */
record WalletId(int ledger, String name) {
  WalletId {
    if (ledger < 0 || !name.matches("[A-Za-z0-9_-]{1,64}")) {
      throw new IllegalArgumentException(
          "a wallet needs a ledger id, and a name of 1 to 64 ASCII letters, digits, _ or -");
    }
  }

  static WalletId parseId(String text) {
    if (!text.matches("(0|[1-9][0-9]{0,8})\\..*")) {
      throw new IllegalArgumentException("expected a wallet's id, such as 0.alice");
    }
    int dotIndex = text.indexOf('.');
    return new WalletId(Integer.parseInt(text, 0, dotIndex, 10), text.substring(dotIndex + 1));
  }

  @Override
  public String toString() {
    return ledger + "." + name;
  }
}
