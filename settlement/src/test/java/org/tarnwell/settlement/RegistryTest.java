package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LiquidityTopUp;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.NodeConsent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Signature;

class RegistryTest {
  private final TestNetwork network = TestNetwork.createNetwork(5);

  private Transaction createNodeOrder(int account, int node, int consentedAccount) {
    Signature consent =
        network.getSigner(node).signRecord(new NodeConsent(network.getKey(consentedAccount)));
    return network.createOrder(
        account,
        7,
        new AccountOrder.RegisterNode(network.getKey(node), consent, "a:1", "http://a"));
  }

  private Transaction createTopUp(int ledger, int signer, long amount) {
    LiquidityTopUp topUp =
        new LiquidityTopUp(
            ledger, network.getLedger(ledger).currentEpoch(), amount, network.getHeight());
    return new Transaction.TopUp(topUp, network.getSigner(signer).signRecord(topUp));
  }

  @ParameterizedTest
  @CsvSource({
    "a:1,http://127.0.0.1:2/internal/action?suffix=",
    "a:1,'data:,text#'",
    "a:1,http://user@a",
    "a:1,http://a/",
    "a:1,http://a:65536",
    "a:1,http://0.0.0.0:80",
    "0.0.0.0:1,http://a",
    "[::]:1,http://a",
    "0:1,http://a",
    "a,http://a",
    "a:0,http://a"
  })
  void refusesAddressesOfAnotherForm(String peerAddress, String apiUrl) {
    assertThat(
            network.submitInvalid(
                network.createOrder(0, 0, new AccountOrder.RegisterOperator(peerAddress, apiUrl))))
        .isEqualTo(ProblemCode.INVALID_TRANSACTION);
  }

  @ParameterizedTest
  @CsvSource({"node_1.example:7000,https://pay.example", "[::1]:1,http://[::1]:65535"})
  void changesAddressesWithoutAFee(String peerAddress, String apiUrl) {
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.RegisterOperator(peerAddress, apiUrl)));
    assertThat(network.getOperator(0).apiUrl()).isEqualTo(apiUrl);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE);
  }

  @Test
  void chargesForARegistration() {
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(50), 9)));
    network.submitInvalid(createNodeOrder(50, 60, 50));
    network.commitTransactions(
        network.createOrder(0, 1, new AccountOrder.Pay(network.getKey(50), 1)));
    network.commitTransactions(createNodeOrder(50, 60, 50));
    assertThat(network.getOperator(12).key()).isEqualTo(network.getKey(60));
    assertThat(network.chain.getAccount(network.getKey(50)).operator())
        .isEqualTo(network.getOperator(12));
    assertThat(network.getBalance(50)).isZero();
  }

  @Test
  void keepsASeparatedAccountsMoneyFromTheNodeKey() {
    network.commitTransactions(
        network.createOrder(0, 0, new AccountOrder.Pay(network.getKey(50), 5000)),
        network.createOrder(0, 1, new AccountOrder.Pay(network.getKey(51), 5000)));
    network.submitInvalid(createNodeOrder(50, 0, 51));
    network.submitInvalid(createNodeOrder(1, 0, 1));
    network.commitTransactions(createNodeOrder(50, 0, 50));
    assertThat(network.getNewestEpoch(0).getAccountKey()).isEqualTo(network.getKey(50));
    network.submitInvalid(createNodeOrder(51, 0, 51));
    network.submitInvalid(createNodeOrder(0, 0, 0));
    network.submitInvalid(
        network.createOrder(0, 2, new AccountOrder.RegisterOperator("b:1", "http://b")));
    network.submitInvalid(network.createOrder(0, 2, new AccountOrder.OpenLedger(0, 0, 3, 0)));

    assertThat(network.commitTransactions(createTopUp(0, 0, 300)).vaultEvents())
        .containsExactly(
            new VaultEvent(0, VaultEvent.Kind.ADD_LIQUIDITY, 300, network.getKey(50), null));
    network.commitTransactions(network.createRequest(0, 0, EpochRequest.Kind.RESIGN));
    network.reassignLedger(0);
    network.createBlocks(30);
    assertThat(network.getBalance(50)).isEqualTo(4700 + TestNetwork.STAKE);
    assertThat(network.getBalance(0)).isZero();
  }

  @Test
  void topsUpOnceAndOnlyAsFarAsTheOperatorsAccountReaches() {
    network.submitInvalid(createTopUp(0, 1, 300));
    network.submitInvalid(createTopUp(0, 0, -1));
    Transaction topUp = createTopUp(0, 0, 300);
    network.commitTransactions(topUp);
    network.commitTransactions(topUp);
    assertThat(network.getBalance(0)).isEqualTo(TestNetwork.ACCOUNT_BALANCE - 300);
    network.commitTransactions(createTopUp(0, 0, Long.MAX_VALUE));
    assertThat(network.getBalance(0)).isZero();
  }

  @Test
  void publishesParametersOnlyWhenTheyChange() {
    assertThat(network.createBlock().parameters()).isNull();
    NetworkParameters parameters =
        network.genesis.getEffectiveParameters().withAuditors(List.of(network.getKey(50)));
    network.chain.configureParameters(parameters);
    assertThat(network.createBlock().parameters()).isEqualTo(parameters);
    assertThat(network.restoreChain().getSummary().parameters()).isEqualTo(parameters);
  }
}
