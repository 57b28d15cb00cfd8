package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Ledger 0 has a dishonest majority, so it can prove any message to ledger 1. */
final class HostileSourceTest {
  private final TestChain chain = new TestChain();
  private final TestLedger source = new TestLedger(0, chain, 2, 0, 0);
  private final TestLedger victim = new TestLedger(1, chain, 4, 1_000_000, 5000);
  private Hash channelHead = Hash.ZERO;

  private static Header createHeader(int ledger, Hash parent, Hash resultsRoot) {
    Totals totals = new Totals(0, 0, 0, 0, 0, 0, 0);
    return new Header(
        ledger, 1, 9, parent, 1, Hash.ZERO, resultsRoot, Hash.ZERO, Hash.ZERO, totals, 0);
  }

  private Entry.Delivery forgeDelivery(List<ChannelMessage> messages) {
    for (ChannelMessage message : messages) {
      channelHead = Channel.extendHead(channelHead, message);
    }
    Result head = new Result.ChannelHead(1, messages.getLast().sequence(), channelHead);
    Header header = createHeader(0, Hash.ZERO, head.computeHash());
    HeaderProof proof = new HeaderProof(List.of(), new QuorumProof.Certificate(header, List.of()));
    return new Entry.Delivery(messages, new ResultProof(head, new MerklePath(0, List.of()), proof));
  }

  private ChannelMessage.Credit createCredit(int recipientIndex, long amount, String memo) {
    PublicKey key = victim.getAddress(recipientIndex).key();
    return new ChannelMessage.Credit(key, key, new UUID(0, 0), amount, memo);
  }

  private static long chooseNumber(SplittableRandom random, long center) {
    long[] extremes = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE};
    return random.nextInt(4) == 0 ? extremes[random.nextInt(4)] : center + random.nextInt(-3, 4);
  }

  @Test
  void appliesArbitraryMessagesAndStaysSolvent() {
    SplittableRandom random = new SplittableRandom(1);
    for (long sequence = 1; sequence <= 2000; sequence++) {
      long outbound = victim.operator.getOutboundSequence(0);
      ChannelMessage.Payload payload =
          switch (random.nextInt(3)) {
            case 0 ->
                createCredit(
                    random.nextInt(5), chooseNumber(random, 40), "€".repeat(random.nextInt(60)));
            case 1 -> new ChannelMessage.Refund(chooseNumber(random, outbound));
            default -> new ChannelMessage.Acknowledgement();
          };
      ChannelMessage message =
          new ChannelMessage(sequence, chooseNumber(random, outbound - 3), payload);
      victim.applyEntries(
          victim.createTransfer(random.nextInt(4), source.getAddress(0), 7),
          forgeDelivery(List.of(message)));

      assertThat(victim.operator.getInboundSequence(0)).isEqualTo(sequence);
      assertThat(victim.operator.getTotals().getHeadroom()).isNotNegative();
      long pendingCredits =
          victim.operator.listOutbound(0, 0, Long.MAX_VALUE).stream()
              .filter(queued -> queued.payload() instanceof ChannelMessage.Credit)
              .count();
      assertThat(victim.operator.getTotals().pendingOutbound()).isEqualTo(pendingCredits * 10);
    }
    Ledger restored =
        Ledger.restoreLedger(victim.operator.getHead(), victim.operator.createSnapshot());
    assertThat(restored.getTotals()).isEqualTo(victim.operator.getTotals());
  }

  @Test
  void boundsTheOutboxOfAPeerThatNeverAcknowledges() {
    ChannelMessage.Credit credit = createCredit(99, 1, "");
    for (int batch = 0; batch < 2; batch++) {
      long cursor = victim.operator.getInboundSequence(0);
      victim.applyEntries(
          forgeDelivery(
              IntStream.rangeClosed(1, 60_000)
                  .mapToObj(offset -> new ChannelMessage(cursor + offset, 0, credit))
                  .toList()));
    }
    assertThat(victim.operator.getMaxChannelBacklog()).isEqualTo(LedgerLimits.MAX_UPDATE_MESSAGES);
  }

  @Test
  void refusesADeliveryThatNoUpdateCanHold() {
    ChannelMessage message = new ChannelMessage(1, 0, createCredit(0, 1, "x".repeat(13_000_000)));
    Entry.Delivery delivery = forgeDelivery(List.of(message));
    assertThat(victim.operator.isDeliverable(delivery, chain)).isFalse();
    assertThat(victim.offerEntry(delivery)).isEqualTo(Admission.INVALID);
  }

  @Test
  void refusesAProofCertifiedByAnotherLedger() {
    chain.addLedger(2, 0, 0);
    Entry.Delivery delivery =
        forgeDelivery(List.of(new ChannelMessage(1, 0, createCredit(0, 1, ""))));
    Header ancestor = delivery.proof().header().getHeader();
    Header certified = createHeader(2, Hashing.hashRecord(ancestor), Hash.ZERO);
    HeaderProof header =
        new HeaderProof(List.of(ancestor), new QuorumProof.Certificate(certified, List.of()));
    ResultProof proof = new ResultProof(delivery.proof().result(), delivery.proof().path(), header);

    assertThat(victim.offerEntry(new Entry.Delivery(delivery.messages(), proof)))
        .isEqualTo(Admission.INVALID);
    assertThat(victim.offerEntry(delivery)).isEqualTo(Admission.APPLIED);
  }

  @Test
  void unacknowledgedRefundsDoNotBlockPayments() {
    ChannelMessage.Credit credit = createCredit(99, 1, "");
    victim.applyEntries(
        forgeDelivery(
            IntStream.rangeClosed(1, Limits.MAX_CHANNEL_BACKLOG)
                .mapToObj(sequence -> new ChannelMessage(sequence, 0, credit))
                .toList()));

    assertThat(victim.operator.getMaxChannelBacklog()).isEqualTo(Limits.MAX_CHANNEL_BACKLOG);
    assertThat(victim.offerEntry(victim.createTransfer(0, source.getAddress(0), 7)))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void largestValidDeliveryFitsAfterTheLargestRequests() {
    int validBytes = 0;
    for (int step = 1 << 23; step > 0; step >>= 1) {
      validBytes +=
          victim.operator.isDeliverable(forgeLargeDelivery(validBytes + step), chain) ? step : 0;
    }
    assertThat(victim.offerEntry(forgeLargeDelivery(validBytes + 1))).isEqualTo(Admission.INVALID);

    UpdateBuilder builder = victim.beginUpdate();
    MerklePath path =
        new MerklePath(0, Collections.nCopies(SignedRequest.MAX_PATH_LENGTH, Hash.ZERO));
    for (int count = 1; count < Limits.MAX_UPDATE_ENTRIES; count++) {
      SignedRequest signed =
          victim.createRequest(victim.getAddress(0), new Action.Open()).request();
      builder.addEntry(
          new Entry.Submission(
              new SignedRequest(signed.request(), signed.signature(), null, path)));
    }
    assertThat(builder.getEntryCount()).isEqualTo(Limits.MAX_UPDATE_ENTRIES - 1);
    assertThat(builder.addEntry(forgeLargeDelivery(validBytes))).isEqualTo(Admission.APPLIED);
  }

  @Test
  void longestHonestOutboxIsOneValidDelivery() {
    ChannelMessage.Credit credit = createCredit(0, 1, "m".repeat(Limits.MAX_MEMO_BYTES));
    List<ChannelMessage> messages =
        IntStream.rangeClosed(1, LedgerLimits.MAX_UPDATE_MESSAGES)
            .mapToObj(
                sequence ->
                    new ChannelMessage(
                        sequence,
                        0,
                        sequence <= Limits.MAX_CHANNEL_BACKLOG
                            ? credit
                            : new ChannelMessage.Refund(1)))
            .toList();
    assertThat(
            victim.operator.isDeliverable(
                padProof(forgeDelivery(messages), Limits.MAX_PROOF_ANCESTORS), chain))
        .isTrue();
  }

  @Test
  void refusesAProofPaddedWithAncestors() {
    Entry.Delivery delivery = forgeLargeDelivery(0);
    Entry.Delivery padded = padProof(delivery, Limits.MAX_PROOF_ANCESTORS + 1);
    assertThat(victim.operator.isDeliverable(padded, chain)).isFalse();
    assertThat(victim.offerEntry(padded)).isEqualTo(Admission.INVALID);
    assertThat(victim.offerEntry(padProof(delivery, Limits.MAX_PROOF_ANCESTORS)))
        .isEqualTo(Admission.APPLIED);
  }

  private Entry.Delivery forgeLargeDelivery(int memoBytes) {
    channelHead = Hash.ZERO;
    return forgeDelivery(
        List.of(new ChannelMessage(1, 0, createCredit(0, 1, "x".repeat(memoBytes)))));
  }

  private static Entry.Delivery padProof(Entry.Delivery delivery, int ancestorCount) {
    List<Header> ancestors = new ArrayList<>();
    Header header = delivery.proof().header().getHeader();
    while (ancestors.size() < ancestorCount) {
      ancestors.add(header);
      header = createHeader(0, Hashing.hashRecord(header), Hash.ZERO);
    }
    HeaderProof proof = new HeaderProof(ancestors, new QuorumProof.Certificate(header, List.of()));
    return new Entry.Delivery(
        delivery.messages(),
        new ResultProof(delivery.proof().result(), delivery.proof().path(), proof));
  }
}
