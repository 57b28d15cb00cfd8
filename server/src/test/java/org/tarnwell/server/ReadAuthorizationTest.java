package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.ReadGrant;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;
import org.tarnwell.server.config.ResourceLimits;

/** Runs with credentials checked on the core loop, and on a pool. */
@ParameterizedClass
@ValueSource(ints = {0, 2})
class ReadAuthorizationTest {
  private static final int LEDGER = 7;
  private static final UUID ID = new UUID(1, 2);
  private static final Signer OWNER = createSigner(1);
  private static final Signer VIEWER = createSigner(2);
  private static final Signer STRANGER = createSigner(3);
  private static final PublicKey WALLET = OWNER.getPublicKey();
  private static final Call READ = new Call.Read(WALLET, null, -1, 0);
  private static final Answer SECRET = StubNode.HEAD;

  @Parameter int verifierThreads;
  private ServerFixture fixture;

  private static Signer createSigner(int id) {
    return new Signer(
        Ed25519.SCHEME, ServerFixture.NETWORK, Hashing.hashBytes(new byte[id]).getArray());
  }

  private static Credential.Reader createReader(Signer signer) {
    return Credential.Reader.createCredential(signer, LEDGER, 0, 0);
  }

  private static Credential createReader(long expiry) {
    return new Credential.Reader(
        WALLET, 0, expiry, OWNER.signRecord(new ReadGrant(LEDGER, 0, expiry)));
  }

  private static List<Call> listWalletCalls() {
    return List.of(
        READ,
        new Call.Watch(WALLET, 0),
        new Call.GetOutcome(WALLET, ID),
        new Call.GetAbsence(WALLET, List.of(ID)),
        new Call.GetIncoming(WALLET, ID, EntryType.CREDIT, null));
  }

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 10_000);
    fixture.configureNode(
        null, new ResourceLimits(null, null, null, null, null, null, null, verifierThreads, null));
    fixture.startNode();
  }

  @AfterEach
  void stopNode() throws Exception {
    fixture.close();
  }

  private List<Answer> sendBatch(List<LedgerCall> calls) throws Exception {
    byte[] body =
        fixture
            .sendRequest(fixture.apiPort, "POST", "/v1/batch", Json.writeValue(new Batch(calls)))
            .body();
    return new String(body, StandardCharsets.UTF_8)
        .lines()
        .map(line -> Json.readValue(Batch.Item.class, line))
        .sorted(Comparator.comparingInt(Batch.Item::index))
        .map(Batch.Item::answer)
        .toList();
  }

  private Answer sendCall(Call call, Credential credential) throws Exception {
    return sendBatch(List.of(new LedgerCall(LEDGER, false, call, credential))).getFirst();
  }

  private static ProblemCode findCode(Answer answer) {
    return answer instanceof Answer.Problem problem ? problem.code() : null;
  }

  private static Answer createOutcome(Result result) {
    HeaderProof header =
        new HeaderProof(List.of(), new QuorumProof.Certificate(ServerFixture.HEADER, List.of()));
    return new Answer.Outcome(new ResultProof(result, new MerklePath(0, List.of()), header), null);
  }

  private static Result createEntry(
      EntryType type, PublicKey wallet, Address counterparty, long amount) {
    return new Result.WalletEntry(
        wallet, 1, Hash.ZERO, 1, type, amount, 0, 0, ID, counterparty, 1, "memo");
  }

  @Test
  void walletCallsNeedItsKeyAtThisNodeAndLedger() throws Exception {
    Credential.Reader own = createReader(OWNER);
    List<Credential> invalid =
        Arrays.asList(
            null,
            createReader(STRANGER),
            Credential.Reader.createCredential(OWNER, LEDGER, 1, 0),
            Credential.Reader.createCredential(OWNER, LEDGER + 1, 0, 0),
            new Credential.Reader(WALLET, 0, own.expiry(), createReader(STRANGER).signature()),
            new Credential.Reader(WALLET, 0, own.expiry() + 1, own.signature()));
    for (Call call : listWalletCalls()) {
      assertThat(sendCall(call, own)).isEqualTo(SECRET);
      fixture.node.calls.clear();
      for (Credential credential : invalid) {
        assertThat(findCode(sendCall(call, credential))).isEqualTo(ProblemCode.UNAUTHORIZED);
      }
      assertThat(fixture.node.calls).singleElement().matches(ReadAuthorizationTest::isKeyCheck);
    }
    assertThat(findCode(sendCall(READ, new Credential.Payment(Hash.ZERO))))
        .isEqualTo(ProblemCode.UNAUTHORIZED);
  }

  @Test
  void cachedCredentialStillExpires() throws Exception {
    assertThat(sendCall(READ, createReader(0))).isEqualTo(SECRET);
    assertThat(findCode(sendCall(READ, createReader(Credential.Reader.MAX_LIFETIME_BLOCKS + 1))))
        .isEqualTo(ProblemCode.EXPIRY_TOO_FAR);
    fixture.node.blocks.add(null);
    assertThat(findCode(sendCall(READ, createReader(0)))).isEqualTo(ProblemCode.EXPIRED);
  }

  @Test
  void batchOfManyWalletsChecksEachSignatureOnce() throws Exception {
    // Only a valid signature may start the read that precedes a denial, so STRANGER costs one
    // check.
    assertThat(findCode(sendCall(READ, createReader(STRANGER))))
        .isEqualTo(ProblemCode.UNAUTHORIZED);
    assertThat(ServerFixture.readMetrics(fixture.apiPort))
        .contains("tarnwell_credential_checks_total 1.0");
    List<LedgerCall> calls = new ArrayList<>();
    for (int id = 10; id < 310; id++) {
      Signer signer = createSigner(id);
      Credential.Reader reader = createReader(id % 3 == 0 ? STRANGER : signer);
      calls.add(
          new LedgerCall(LEDGER, false, new Call.Read(signer.getPublicKey(), null, -1, 0), reader));
    }
    for (int round = 0; round < 3; round++) {
      List<Answer> answers = sendBatch(calls);
      for (int id = 10; id < 310; id++) {
        assertThat(findCode(answers.get(id - 10)))
            .isEqualTo(id % 3 == 0 ? ProblemCode.UNAUTHORIZED : null);
      }
    }
    assertThat(ServerFixture.readMetrics(fixture.apiPort))
        .contains("tarnwell_credential_checks_total 201.0");
  }

  @Test
  void revocationEndsAWaitingCallAndACachedCredential() throws Exception {
    fixture.node.readPolicy = (_, _) -> ReadAccess.GRANTED;
    fixture.node.callHandler =
        (_, reply) -> {
          fixture.node.readPolicy = (_, _) -> ReadAccess.DENIED;
          reply.accept(SECRET);
        };
    for (int round = 0; round < 2; round++) {
      assertThat(findCode(sendCall(new Call.Watch(WALLET, 0), createReader(VIEWER))))
          .isEqualTo(ProblemCode.UNAUTHORIZED);
    }
    assertThat(fixture.node.calls)
        .map(ReadAuthorizationTest::isKeyCheck)
        .containsExactly(false, true, true);
  }

  /** Returns whether call is the linearizable read that precedes a denial. */
  private static boolean isKeyCheck(LedgerCall call) {
    return call.credential() == null
        && call.call() instanceof Call.Read read
        && read.nonce() != null;
  }

  @Test
  void laggingNodeDeniesNoKeyThatItCannotCheck() throws Exception {
    Answer unavailable = Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "no leader");
    fixture.node.callHandler =
        (call, reply) -> reply.accept(isKeyCheck(call) ? unavailable : SECRET);
    for (Call call : listWalletCalls()) {
      assertThat(sendCall(call, createReader(VIEWER))).isEqualTo(unavailable);
    }
  }

  @Test
  void laggingNodeAcceptsAKeyThatItsCheckBringsIn() throws Exception {
    fixture.node.callHandler =
        (_, reply) -> {
          fixture.node.readPolicy = (_, _) -> ReadAccess.GRANTED;
          reply.accept(SECRET);
        };
    assertThat(sendCall(READ, createReader(VIEWER))).isEqualTo(SECRET);
  }

  @Test
  void nodeWithAnOutdatedStateLooksUpNoId() throws Exception {
    fixture.node.readPolicy = (_, _) -> ReadAccess.UNKNOWN;
    assertThat(findCode(sendCall(new Call.GetOutcome(WALLET, ID), createReader(STRANGER))))
        .isEqualTo(ProblemCode.UNAVAILABLE);
    assertThat(fixture.node.calls).singleElement().matches(ReadAuthorizationTest::isKeyCheck);
  }

  @Test
  void nodeWithoutTheLedgersStateRedirectsButRevealsNothing() throws Exception {
    fixture.node.readPolicy = (_, _) -> ReadAccess.UNKNOWN;
    assertThat(findCode(sendCall(READ, createReader(STRANGER)))).isEqualTo(ProblemCode.UNAVAILABLE);
    Answer redirect = new Answer.Problem(ProblemCode.NOT_OPERATOR, "", "http://leader");
    fixture.node.callHandler = (_, reply) -> reply.accept(redirect);
    assertThat(sendCall(READ, createReader(OWNER))).isEqualTo(redirect);
  }

  @Test
  void updatesGoOnlyToAuditors() throws Exception {
    fixture.node.auditor = VIEWER.getPublicKey();
    assertThat(sendCall(new Call.GetUpdates(1), createReader(VIEWER))).isEqualTo(SECRET);
    assertThat(findCode(sendCall(new Call.GetUpdates(1), createReader(OWNER))))
        .isEqualTo(ProblemCode.UNAUTHORIZED);
    assertThat(sendCall(new Call.GetHead(), null)).isEqualTo(SECRET);
  }

  @Test
  void paymentCredentialOpensOnlyItsOwnTransfer() throws Exception {
    Address payer = new Address(3, STRANGER.getPublicKey());
    Address payee = new Address(LEDGER, WALLET);
    Credential token =
        Credential.Payment.findCredential(3, createEntry(EntryType.DEBIT, payer.key(), payee, 5));
    Call getCredit = new Call.GetCredit(3, 1);
    Answer credit = createOutcome(createEntry(EntryType.CREDIT, WALLET, payer, 5));
    fixture.node.callHandler = (_, reply) -> reply.accept(credit);
    assertThat(sendCall(getCredit, token)).isEqualTo(credit);
    assertThat(sendCall(new Call.GetOutcome(WALLET, ID), token)).isEqualTo(credit);

    Answer other = createOutcome(createEntry(EntryType.CREDIT, WALLET, payer, 6));
    fixture.node.callHandler = (_, reply) -> reply.accept(other);
    assertThat(findCode(sendCall(getCredit, token))).isEqualTo(ProblemCode.UNAUTHORIZED);
    Answer mismatch = sendCall(new Call.GetOutcome(WALLET, ID), token);
    fixture.node.callHandler =
        (_, reply) -> reply.accept(Answer.Problem.createProblem(ProblemCode.NOT_FOUND, "no id"));
    assertThat(findCode(mismatch)).isEqualTo(ProblemCode.NOT_FOUND);
    assertThat(sendCall(new Call.GetOutcome(WALLET, ID), token)).isEqualTo(mismatch);
  }

  @Test
  void paymentOfARequestNeedsTheCredentialOfItsCredit() throws Exception {
    Address payer = new Address(3, STRANGER.getPublicKey());
    Result credit = createEntry(EntryType.CREDIT, WALLET, payer, 5);
    Answer payment = createOutcome(new Result.RequestPayment(WALLET, new UUID(5, 6), payer, ID));
    Call paidId = new Call.GetOutcome(WALLET, new UUID(7, 8));
    Call unpaidId = new Call.GetOutcome(WALLET, new UUID(3, 4));
    Map<Call, Answer> answers =
        Map.of(
            paidId,
            payment,
            new Call.GetIncoming(WALLET, ID, EntryType.CREDIT, payer),
            createOutcome(credit));
    Credential otherToken =
        Credential.Payment.findCredential(LEDGER, createEntry(EntryType.CREDIT, WALLET, payer, 6));
    for (ProblemCode code : List.of(ProblemCode.NOT_FOUND, ProblemCode.NOT_OPERATOR)) {
      Answer problem = Answer.Problem.createProblem(code, "");
      fixture.node.callHandler =
          (call, reply) -> reply.accept(answers.getOrDefault(call.call(), problem));
      assertThat(sendCall(paidId, Credential.Payment.findCredential(LEDGER, credit)))
          .isEqualTo(payment);
      assertThat(findCode(sendCall(paidId, otherToken))).isEqualTo(code);
      assertThat(sendCall(paidId, otherToken)).isEqualTo(sendCall(unpaidId, otherToken));
    }
  }

  /** Any replica serves a committed outcome, but only a leader with the history says NOT_FOUND. */
  @Test
  void wrongPaymentCredentialGetsOneAnswerForUsedAndUnusedIds() throws Exception {
    Answer debit = createOutcome(createEntry(EntryType.DEBIT, WALLET, new Address(3, WALLET), 5));
    Call usedId = new Call.GetOutcome(WALLET, ID);
    Call unusedId = new Call.GetOutcome(WALLET, new UUID(3, 4));
    Credential token = new Credential.Payment(Hash.ZERO);
    for (ProblemCode code :
        List.of(ProblemCode.NOT_FOUND, ProblemCode.NOT_OPERATOR, ProblemCode.UNAVAILABLE)) {
      Answer problem = Answer.Problem.createProblem(code, "");
      fixture.node.callHandler =
          (call, reply) -> reply.accept(call.call().equals(usedId) ? debit : problem);
      assertThat(findCode(sendCall(unusedId, token))).isEqualTo(code);
      assertThat(sendCall(usedId, token)).isEqualTo(sendCall(unusedId, token));
    }
  }

  @Test
  void privateRoutesAnswer401WithoutAValidToken() throws Exception {
    String wallet = "/v1/wallets/" + new Address(LEDGER, WALLET);
    for (String path :
        List.of(
            wallet + "/balance",
            wallet + "/history",
            wallet + "/events",
            wallet + "/requests/" + ID,
            "/v1/ledgers/7/channels/3/1",
            "/v1/ledgers/7/updates")) {
      for (String header :
          List.of(
              "Basic abc",
              "Bearer !",
              "Bearer AQ",
              "Bearer " + createReader(STRANGER).formatToken())) {
        HttpResponse<byte[]> response =
            fixture.sendGet(fixture.apiPort, path, "authorization", header);
        assertThat(response.statusCode()).as(path).isEqualTo(401);
        assertThat(response.headers().firstValue("www-authenticate")).hasValue("Bearer");
      }
    }
    // One for the token of STRANGER on each path of the wallet.
    assertThat(fixture.node.calls).hasSize(4).allMatch(ReadAuthorizationTest::isKeyCheck);
  }

  /** Each call to the node is a lookup, so their number determines the response time. */
  @Test
  void wrongPaymentCredentialCostsEqualLookupsForUsedAndUnusedIds() throws Exception {
    Answer debit = createOutcome(createEntry(EntryType.DEBIT, WALLET, new Address(3, WALLET), 5));
    Answer notFound = Answer.Problem.createProblem(ProblemCode.NOT_FOUND, "");
    Call usedId = new Call.GetOutcome(WALLET, ID);
    fixture.node.callHandler =
        (call, reply) -> reply.accept(call.call().equals(usedId) ? debit : notFound);
    List<Integer> lookupCounts = new ArrayList<>();
    for (Call call : List.of(usedId, new Call.GetOutcome(WALLET, new UUID(3, 4)))) {
      fixture.node.calls.clear();
      assertThat(findCode(sendCall(call, new Credential.Payment(Hash.ZERO))))
          .isEqualTo(ProblemCode.NOT_FOUND);
      lookupCounts.add(fixture.node.calls.size());
    }

    expectFailure(
        "j44-timing-shows-used-id",
        () -> assertThat(lookupCounts.getFirst()).isEqualTo(lookupCounts.getLast()));
  }

  /** The second request needs no key, only the bytes of the first one's credential. */
  @Test
  void copiedReadGrantOpensNoOtherCall() throws Exception {
    Credential.Reader grant = createReader(OWNER);
    assertThat(sendCall(new Call.GetOutcome(WALLET, ID), grant)).isEqualTo(SECRET);
    Credential copy =
        new Credential.Reader(grant.key(), grant.node(), grant.expiry(), grant.signature());
    Answer answer = sendCall(READ, copy);

    expectFailure("j44-bearer-read-grant", () -> assertThat(answer).isNotEqualTo(SECRET));
  }

  @Test
  void refusalNeedsItsOwnPaymentCredential() throws Exception {
    Answer refusal = createOutcome(new Result.Refusal(3, 1, Reason.NO_HEADROOM));
    fixture.node.callHandler = (_, reply) -> reply.accept(refusal);
    Call getCredit = new Call.GetCredit(3, 1);
    Credential.Payment own = new Credential.Payment(Hashing.hashBytes(new byte[1]));
    assertThat(findCode(sendCall(getCredit, own))).isEqualTo(ProblemCode.UNAVAILABLE);

    fixture.node.refusedPayment = own;
    assertThat(sendCall(getCredit, own)).isEqualTo(refusal);
    assertThat(sendCall(getCredit, new Credential.Payment(Hash.ZERO)))
        .isEqualTo(sendCall(getCredit, null));
  }
}
