package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.SignedRequest;

class WithdrawalTest extends NetworkFixture {
  private static final String ACCOUNT = new AccountAddress(RECIPIENT.key()).toString();

  @Test
  void submitsItsProofAndResumes() {
    network.slotFee = 1;
    RequestResult result = wallet.withdrawFunds(ID, ACCOUNT, 9).join();
    assertThat(result.slotFee()).isEqualTo(1);
    assertThat(result.status()).isEqualTo(Status.COMPLETED);
    assertThat(wallet.resumeWithdrawal(ID).join()).isEqualTo(result);
    assertThat(network.receivedTransactions)
        .containsExactly(new Transaction.Withdrawal(result.outcome()));
  }

  @Test
  void noCallReportsAnUnpaidWithdrawalAsCompleted() {
    SignedRequest request = saveWithdrawal();
    network.ignoresWithdrawals = true;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(2)));
    assertThat(
            List.of(
                client.sendRequest(request),
                client.getStatus(request.request()),
                client.getStatus(wallet.getAddress(), ID),
                wallet.getStatus(ID),
                wallet.withdrawFunds(ID, ACCOUNT, 9)))
        .allMatch(result -> result.join().status() == Status.UNKNOWN);

    network.isPaid = true;
    openClient(SHORT_BLOCK_MS, ClientOptions.DEFAULTS);
    assertThat(wallet.getStatus(ID).join().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void replacesAnOversizedProofByAMembers() {
    SignedRequest request = saveWithdrawal();
    ResultProof proof = source.outcomes.get(ID).proof();
    List<Header> ancestors = new ArrayList<>();
    HeaderProof last = proof.header();
    for (int index = 0; index < 150; index++) {
      ancestors.add(last.getHeader());
      last = source.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO);
    }
    Answer padded =
        new Answer.Outcome(
            new ResultProof(
                proof.result(), proof.path(), new HeaderProof(ancestors, last.certificate())),
            null);
    network.behaviors.put(0, _ -> padded);
    assertThat(client.sendRequest(request).join().status()).isEqualTo(Status.COMPLETED);
    assertThat(network.receivedTransactions).containsExactly(new Transaction.Withdrawal(proof));
  }

  @Test
  void refusesAnAccountThatNobodyCanOwn() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> wallet.withdrawFunds(ID, PublicKey.wrapArray(new byte[32]), 9).join());
    assertThat(network.receivedCalls).isEmpty();
  }

  private SignedRequest saveWithdrawal() {
    SignedRequest request = wallet.signRequest(ID, 130, new Action.Withdraw(RECIPIENT.key(), 9));
    network.answerHonestly(new LedgerCall(0, false, new Call.Submit(request)));
    return request;
  }

  @Test
  void mistypedRawKeyReceivesNoWithdrawal() {
    assertFailsWith(
        wallet.withdrawFunds(ID, createMistypedKey(), 9), ProblemCode.INVALID_TRANSACTION);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> wallet.withdrawFunds(ID, createMistypedKey().toString(), 9).join());
    assertThat(listSubmissions()).isEmpty();
  }

  @Test
  void repeatToARawKeyNeedsNoBalance() {
    saveWithdrawal();
    assertThat(wallet.withdrawFunds(ID, RECIPIENT.key(), 9).join().status())
        .isEqualTo(Status.COMPLETED);
  }

  private static PublicKey createMistypedKey() {
    String key = RECIPIENT.key().toString();
    return IntStream.range(0, 256)
        .mapToObj(value -> "%02x".formatted(value) + key.substring(2))
        .filter(text -> !text.equals(key))
        .<PublicKey>mapMulti(
            (text, keys) -> {
              try {
                keys.accept(AccountAddress.parseRawKey(text).key());
              } catch (IllegalArgumentException _) {
                // The text is no curve point.
              }
            })
        .findFirst()
        .orElseThrow();
  }
}
