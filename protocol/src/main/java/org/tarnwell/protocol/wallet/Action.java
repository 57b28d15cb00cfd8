package org.tarnwell.protocol.wallet;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.encoding.Tag;

/**
 * What a {@link Request} asks of its ledger. Constructors refuse values that can never be valid.
 */
public sealed interface Action {
  /** Returns the recipient of each transfer that this action makes. */
  default List<Address> listRecipients() {
    return List.of();
  }

  /** Opens the signing wallet with a zero balance. */
  @Tag(1)
  record Open() implements Action {}

  /**
   * Pays a wallet on this or another ledger. The sender pays amount plus the ledger's fee.
   *
   * @param terms null unless the transfer pays a payment request
   */
  @Tag(2)
  record Transfer(
      Address recipient,
      long amount,
      long maxFee,
      String memo,
      @Since(3) @Nullable RequestTerms terms)
      implements Action {
    public Transfer(Address recipient, long amount, long maxFee, String memo) {
      this(recipient, amount, maxFee, memo, null);
    }

    public Transfer {
      requirePositiveAmount(amount);
      requireValidMaxFee(maxFee);
      requireValidText("memo", memo);
    }

    @Override
    public List<Address> listRecipients() {
      return List.of(recipient);
    }
  }

  /** Moves value from the wallet to a chain account. */
  @Tag(3)
  record Withdraw(PublicKey account, long amount) implements Action {
    public Withdraw {
      requirePositiveAmount(amount);
    }
  }

  /**
   * Opens a customer's wallet on this ledger if it is absent, and funds it without a fee. Only the
   * operator's wallet may sign it. A wallet is enrolled at most once, so an import can be repeated.
   */
  @Tag(4)
  record Enroll(PublicKey customer, long amount) implements Action {
    public Enroll {
      if (amount < 0) {
        throw new IllegalArgumentException("amount=" + amount + " must not be negative");
      }
    }
  }

  /** Repays liquidity that the signer posted into the signer's wallet. */
  @Tag(5)
  record ReleaseLiquidity(long amount) implements Action {
    public ReleaseLiquidity {
      requirePositiveAmount(amount);
    }
  }

  /** Changes the wallet's {@link WalletKeys}. Its entry's counterparty holds the key. */
  sealed interface KeyChange extends Action {
    PublicKey key();

    EntryType getEntryType();

    /** Tells apart the changes that share an entry type. */
    default String getEntryMemo() {
      return "";
    }
  }

  /** Replaces the signing key and revokes all view keys. The recovery key may sign it too. */
  @Tag(6)
  record SetSigningKey(PublicKey key) implements KeyChange {
    @Override
    public EntryType getEntryType() {
      return EntryType.SIGNING_KEY_SET;
    }
  }

  /** Names the recovery key. Once there is one, only that key can replace it. */
  @Tag(7)
  record SetRecoveryKey(PublicKey key) implements KeyChange {
    @Override
    public EntryType getEntryType() {
      return EntryType.RECOVERY_KEY_SET;
    }
  }

  /** Lets key read the wallet. */
  @Tag(8)
  record AddViewKey(PublicKey key) implements KeyChange {
    @Override
    public EntryType getEntryType() {
      return EntryType.VIEW_KEY_ADDED;
    }
  }

  /**
   * As {@link AddViewKey}, but key also reads all other wallets while this one is the operator's.
   */
  @Tag(30)
  record AddLedgerViewKey(PublicKey key) implements KeyChange {
    @Override
    public EntryType getEntryType() {
      return EntryType.VIEW_KEY_ADDED;
    }

    @Override
    public String getEntryMemo() {
      return "Reads all wallets";
    }
  }

  /** Revokes a view key. */
  @Tag(9)
  record RemoveViewKey(PublicKey key) implements KeyChange {
    @Override
    public EntryType getEntryType() {
      return EntryType.VIEW_KEY_REMOVED;
    }
  }

  /** Consumes the id of an expired request with a rejection, so that no repeat of it can apply. */
  @Tag(10)
  record Cancel() implements Action {}

  /**
   * Executes each row as a {@link Transfer} under the row's id, or no row if the balance does not
   * cover them all. It is admissible only if no row's id is used.
   *
   * @param maxFee per row
   * @param nonce random; tells apart the requests that concurrent clients sign under one id
   * @param isAtomic whether the rejection of one row rejects the whole request
   * @param batchId the id that the user gave the batch, for statements; null if that is the
   *     request's id. It has the limit of a memo.
   */
  @Tag(11)
  record MultiTransfer(
      List<Row> rows, long maxFee, UUID nonce, boolean isAtomic, @Since(4) @Nullable String batchId)
      implements Action {
    public MultiTransfer(List<Row> rows, long maxFee, UUID nonce, boolean isAtomic) {
      this(rows, maxFee, nonce, isAtomic, null);
    }

    public MultiTransfer {
      if (batchId != null) {
        requireValidText("batchId", batchId);
      }
      if (rows.isEmpty() || rows.size() > Limits.MAX_TRANSFER_ROWS) {
        throw new IllegalArgumentException(
            "rows has " + rows.size() + " items, expected 1.." + Limits.MAX_TRANSFER_ROWS);
      }
      rows = List.copyOf(rows);
      requireValidMaxFee(maxFee);
      Set<UUID> ids = new HashSet<>();
      for (Row row : rows) {
        if (!ids.add(row.id())) {
          throw new IllegalArgumentException("rows repeats id=" + row.id());
        }
      }
    }

    @Override
    public List<Address> listRecipients() {
      return rows.stream().map(Row::recipient).toList();
    }
  }

  /** Affects only grants. It changes no balance, so it has no history entry. */
  sealed interface GrantChange extends Action {}

  /**
   * Creates a grant or hold, whose id is that of the request.
   *
   * @param maxFee bounds the ledger's current and announced fees, from which the grant's follow
   */
  @Tag(12)
  record CreateGrant(GrantTerms terms, long maxFee) implements GrantChange {
    public CreateGrant {
      requireValidMaxFee(maxFee);
    }
  }

  /** Ends a grant. Its own key may sign this, and the signing key unless it is a hold. */
  @Tag(13)
  record EndGrant(UUID grantId) implements GrantChange {}

  /**
   * Tells ledger, which may be the wallet's own, that the signer has succeeded the wallet's earlier
   * signing keys. They then lose the grants and holds that name them there.
   */
  @Tag(14)
  record AnnounceKey(int ledger) implements GrantChange {
    public AnnounceKey {
      if (ledger < 0) {
        throw new IllegalArgumentException("ledger=" + ledger + " must not be negative");
      }
    }
  }

  /** One transfer of a {@link MultiTransfer}. */
  record Row(UUID id, Address recipient, long amount, String memo) {
    public Row {
      requirePositiveAmount(amount);
      requireValidText("memo", memo);
    }
  }

  private static void requireValidMaxFee(long maxFee) {
    if (maxFee < 0) {
      throw new IllegalArgumentException("maxFee=" + maxFee + " must not be negative");
    }
  }

  private static void requireValidText(String name, String text) {
    for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
      if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
        throw new IllegalArgumentException(name + " has an unpaired surrogate at index=" + index);
      }
    }
    int byteCount = text.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > Limits.MAX_MEMO_BYTES) {
      throw new IllegalArgumentException(
          name + " has " + byteCount + " bytes; the limit is " + Limits.MAX_MEMO_BYTES);
    }
  }

  private static void requirePositiveAmount(long amount) {
    if (amount <= 0) {
      throw new IllegalArgumentException("amount=" + amount + " must be at least 1");
    }
  }
}
