package org.tarnwell.cli.gateway;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.wallet.HistoryRow;
import org.tarnwell.client.FeedEvent;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.JsonNumber;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Reason;

/** The JSON bodies of the gateway. docs/gateway.md explains their fields. */
final class Messages {
  private Messages() {}

  record NewWallet(int ledger, String name) {}

  record NewPayment(Address to, long amount, @Nullable String memo) {}

  record NewSplit(List<NewPayment> payments) {}

  record NewRefund(long amount) {}

  record NewWithdrawal(String account, long amount) {}

  record NewGrant(
      PublicKey key,
      long limit,
      @Nullable Integer periodSeconds,
      @Nullable Long maxAmount,
      @Nullable Address to,
      @Nullable Integer expiresInSeconds) {}

  record NewHold(
      PublicKey key, Address to, long amount, int expiresInSeconds, @Nullable Hash hashLock) {}

  record NewGrantPayment(@Nullable Address to, long amount, @Nullable String memo) {}

  record NewCapture(
      @Nullable Address to, long amount, @Nullable String memo, @Nullable Boolean isFinal) {}

  record WalletInfo(
      String id,
      Address address,
      PublicKey key,
      long balance,
      long available,
      List<GrantInfo> grants) {}

  record GrantInfo(
      UUID id,
      boolean isHold,
      PublicKey key,
      long limit,
      long remaining,
      @Nullable Long maxAmount,
      @Nullable Address to,
      @Nullable Hash hashLock,
      @Nullable String periodEndsAt,
      @Nullable String expiresAt) {
    static GrantInfo createInfo(Grant grant) {
      GrantTerms terms = grant.terms();
      return new GrantInfo(
          grant.id(),
          terms.isHold(),
          terms.key(),
          terms.limit(),
          grant.getRemainingAmount(),
          terms.maxAmount() == 0 ? null : terms.maxAmount(),
          terms.payee(),
          terms.hashLock(),
          formatTime(grant.getPeriodEndMillis()),
          formatTime(grant.getExpiryMillis()));
    }

    private static @Nullable String formatTime(long timeMillis) {
      return timeMillis == Long.MAX_VALUE ? null : Instant.ofEpochMilli(timeMillis).toString();
    }
  }

  /** The statuses of {@link RequestResult} without UNKNOWN, which is a {@link Problem}. */
  enum FinalStatus {
    COMPLETED,
    REJECTED,
    REFUNDED,
    EXPIRED
  }

  /**
   * The final result of a request.
   *
   * @param slotFee the part of a withdrawal's amount that the chain has kept, if any
   * @param payments those of a split that was debited, which have all completed or all failed
   */
  record Outcome(
      UUID id,
      FinalStatus status,
      @Nullable Reason reason,
      @Nullable Long amount,
      @Nullable Long fee,
      @Nullable Long slotFee,
      @Nullable List<PaymentOutcome> payments) {}

  record PaymentOutcome(
      UUID id, FinalStatus status, @Nullable Reason reason, long amount, long fee) {}

  /** warning is null unless an entry may lack its request. */
  record History(List<HistoryRow> entries, boolean hasMore, @Nullable String warning) {}

  /** The payload of a webhook, in the form that Standard Webhooks recommends. */
  record Event(String id, String type, @Nullable String timestamp, EventData data) {
    /** An id derives from the entry, so it is equal in every delivery and at every gateway. */
    static Event createEvent(FeedEvent event) {
      Result.WalletEntry entry = event.entry();
      HistoryRow row = entry == null ? null : HistoryRow.createRow(entry);
      EventData data =
          new EventData(
              event.wallet(), new JsonNumber(event.sequence()), row, event.cursor().toString());
      return entry == null
          ? new Event(
              "evt_" + event.wallet() + "_" + event.sequence(), "wallet.withheld", null, data)
          : new Event(
              EventIds.deriveId(event.wallet(), entry),
              "wallet." + entry.type().name().toLowerCase(Locale.ROOT),
              Objects.requireNonNull(row).time(),
              data);
    }
  }

  record EventData(
      Address address, JsonNumber sequence, @Nullable HistoryRow entry, String cursor) {}

  record EventPage(List<Event> events, String cursor, boolean hasMore) {}

  record GatewayStatus(List<WebhookStatus> webhooks) {}

  /** failure describes the last attempt, while an event is unacknowledged. */
  record WebhookStatus(int ledger, String cursor, @Nullable String failure) {}

  /** The part of a problem document that the gateway uses. A partial split adds its outcome. */
  record Problem(
      String type,
      String title,
      int status,
      String detail,
      ProblemCode code,
      boolean retryable,
      @Nullable UUID id,
      @Nullable List<PaymentOutcome> payments) {}
}
