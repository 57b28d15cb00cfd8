package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeQueries.ReadAccess;

/**
 * Passes a call to the node, and its answer back, only if its credential allows that (docs/api.md,
 * journal/read-authorization.md). A host passes it every call from the network.
 */
public final class ReadAuthorizer {
  /** Checks the signature of one call's credential. */
  public interface ReaderVerifier {
    /** Passes callback whether the signature is valid, within this call or in a later event. */
    void verifyReader(Credential.Reader reader, Consumer<Boolean> callback);
  }

  /** One text for every cause, so that it reveals nothing about a wallet's keys. */
  private static final Answer DENIED =
      Answer.Problem.createProblem(
          ProblemCode.UNAUTHORIZED,
          "this call needs a credential, signed for this ledger and node by a key that may read its"
              + " answer; see Credentials in docs/api.md");

  private static final Answer NO_PAYMENT =
      Answer.Problem.createProblem(
          ProblemCode.NOT_FOUND, "this node holds no transfer that matches the credential");
  private static final Answer NO_STATE =
      Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "this node is syncing");

  private final NodeEvents node;
  private final DenialCheck denialCheck;
  private int ownId = -1;

  public ReadAuthorizer(NodeEvents node, DenialCheck denialCheck) {
    this.node = node;
    this.denialCheck = denialCheck;
  }

  public void handleCall(
      Object client, LedgerCall call, ReaderVerifier verifier, Consumer<Answer> reply) {
    switch (call.call()) {
      case Call.Submit _,
          Call.GetHead _,
          Call.GetTotals _,
          Call.GetCommit _,
          Call.GetDeclaration _,
          Call.CheckOpen _ ->
          node.onCall(client, call, reply);
      case Call.Read read -> readWallet(client, call, verifier, read.wallet(), reply);
      case Call.Watch watch -> readWallet(client, call, verifier, watch.wallet(), reply);
      case Call.GetOutcome get when call.credential() instanceof Credential.Payment ->
          readPayment(client, call, get.wallet(), reply);
      case Call.GetOutcome get -> readWallet(client, call, verifier, get.wallet(), reply);
      case Call.GetAbsence get -> readWallet(client, call, verifier, get.wallet(), reply);
      case Call.GetIncoming get -> readWallet(client, call, verifier, get.wallet(), reply);
      case Call.GetRowOutcomes get -> readWallet(client, call, verifier, get.wallet(), reply);
      case Call.GetFeedHead get -> readFeed(client, call, verifier, get.key(), reply);
      case Call.GetFeedPage get -> readFeed(client, call, verifier, get.key(), reply);
      case Call.GetCredit _ -> readCredit(client, call, reply);
      case Call.GetGrant get -> readGrant(client, call, verifier, get, reply);
      case Call.GetKeySuccession get ->
          verifyReader(
              call,
              verifier,
              reply,
              key -> {
                if (key.equals(get.key())) {
                  node.onCall(client, call, reply);
                } else {
                  reply.accept(DENIED);
                }
              });
      case Call.GetUpdates _ -> readUpdates(client, call, verifier, reply);
    }
  }

  /** The credential of a credit also opens the RequestPayment that names that credit. */
  private void readPayment(
      Object client, LedgerCall call, PublicKey wallet, Consumer<Answer> reply) {
    node.onCall(
        client,
        call,
        answer -> {
          if (!(answer instanceof Answer.Outcome outcome)) {
            reply.accept(filterPayment(call, answer));
            return;
          }
          Consumer<Answer> checkTransfer =
              transfer -> {
                if (isOwnPayment(call, transfer)) {
                  reply.accept(answer);
                } else {
                  answerAsUnused(client, call, wallet, reply);
                }
              };
          if (outcome.proof().result() instanceof Result.RequestPayment payment) {
            Call getCredit =
                new Call.GetIncoming(
                    wallet, payment.paymentId(), EntryType.CREDIT, payment.payer());
            node.onCall(
                client, new LedgerCall(call.ledger(), call.escalate(), getCredit), checkTransfer);
          } else {
            checkTransfer.accept(answer);
          }
        });
  }

  /**
   * Gives the answer of an unused id, which depends on the node's role and history. Any fixed
   * answer would tell a caller without the credential that the id is used.
   */
  private void answerAsUnused(
      Object client, LedgerCall call, PublicKey wallet, Consumer<Answer> reply) {
    Call unusedId = new Call.GetOutcome(wallet, denialCheck.createNonce());
    node.onCall(
        client,
        new LedgerCall(call.ledger(), call.escalate(), unusedId),
        substitute -> reply.accept(filterPayment(call, substitute)));
  }

  private static Answer filterPayment(LedgerCall call, Answer answer) {
    return isOwnPayment(call, answer) || DenialCheck.isUnanswered(answer) ? answer : NO_PAYMENT;
  }

  private void readCredit(Object client, LedgerCall call, Consumer<Answer> reply) {
    if (!(call.credential() instanceof Credential.Payment)) {
      reply.accept(DENIED);
      return;
    }
    node.onCall(client, call, answer -> reply.accept(filterCredit(call, answer)));
  }

  private Answer filterCredit(LedgerCall call, Answer answer) {
    if (answer instanceof Answer.Outcome outcome
        && outcome.proof().result() instanceof Result.Refusal refusal) {
      Credential refused =
          node.getQueries().findRefusedPayment(outcome.proof().header().getHeader(), refusal);
      if (refused == null) {
        return NO_STATE;
      }
      return refused.equals(call.credential()) ? answer : DENIED;
    }
    return answer instanceof Answer.Problem || isOwnPayment(call, answer) ? answer : DENIED;
  }

  private static boolean isOwnPayment(LedgerCall call, Answer answer) {
    return answer instanceof Answer.Outcome outcome
        && Objects.requireNonNull(call.credential())
            .equals(Credential.Payment.findCredential(call.ledger(), outcome.proof().result()));
  }

  private void readGrant(
      Object client,
      LedgerCall call,
      ReaderVerifier verifier,
      Call.GetGrant get,
      Consumer<Answer> reply) {
    LedgerCall read = new LedgerCall(call.ledger(), call.escalate(), GranteeReads.createRead(get));
    verifyReader(
        call,
        verifier,
        reply,
        _ ->
            authorizeGrantee(
                client,
                call,
                get.wallet(),
                get.grantId(),
                reply,
                key ->
                    node.onCall(
                        client,
                        read,
                        page -> reply.accept(GranteeReads.extractGrant(get, key, page)))));
  }

  /**
   * Passes onGranted the key that the grant names, if the call's verified reader acts for that key.
   * A saved succession proves that also after the grant has ended.
   */
  private void authorizeGrantee(
      Object client,
      LedgerCall call,
      PublicKey wallet,
      UUID grantId,
      Consumer<Answer> reply,
      Consumer<PublicKey> onGranted) {
    Credential.Reader reader = (Credential.Reader) Objects.requireNonNull(call.credential());
    PublicKey grantKey = Objects.requireNonNullElse(reader.replacedKey(), reader.key());
    long scope = GrantIds.computeScope(wallet, grantKey, grantId);
    Runnable checkState =
        () -> {
          if (node.getQueries().isGrantKeyRefused(call.ledger(), wallet, scope, reader.key())) {
            reply.accept(DENIED);
          } else {
            onGranted.accept(grantKey);
          }
        };
    if (reader.replacedKey() == null) {
      checkState.run();
      return;
    }
    node.onCall(
        client,
        new LedgerCall(call.ledger(), call.escalate(), new Call.GetKeySuccession(reader.key())),
        answer -> {
          if (answer instanceof Answer.Outcome outcome
              && outcome.proof().result() instanceof Result.KeySuccession succession
              && succession.replacedKeys().contains(grantKey)) {
            checkState.run();
          } else {
            reply.accept(DenialCheck.isUnanswered(answer) ? answer : DENIED);
          }
        });
  }

  /** Checks the key again for the answer, so that a revocation also ends the calls that wait. */
  private void readWallet(
      Object client,
      LedgerCall call,
      ReaderVerifier verifier,
      PublicKey wallet,
      Consumer<Answer> reply) {
    verifyReader(
        call,
        verifier,
        reply,
        key -> {
          if (call.credential() instanceof Credential.Reader reader && reader.grantId() != null) {
            PublicKey grantKey = Objects.requireNonNullElse(reader.replacedKey(), key);
            if (GranteeReads.isInScope(call.call(), wallet, grantKey, reader.grantId())) {
              authorizeGrantee(
                  client,
                  call,
                  wallet,
                  reader.grantId(),
                  reply,
                  _ -> node.onCall(client, call, reply));
            } else {
              reply.accept(DENIED);
            }
            return;
          }
          Consumer<Answer> checkAgain =
              answer -> {
                if (DenialCheck.isUnanswered(answer)) {
                  reply.accept(answer);
                } else {
                  authorizeKey(client, call, wallet, key, reply, () -> reply.accept(answer));
                }
              };
          authorizeKey(
              client, call, wallet, key, reply, () -> node.onCall(client, call, checkAgain));
        });
  }

  /**
   * Runs onGranted if key may read wallet. A denial is final, and this node's state may predate the
   * key, so a linearizable read precedes it. That read depends on neither key nor the call's ids.
   */
  private void authorizeKey(
      Object client,
      LedgerCall call,
      PublicKey wallet,
      PublicKey key,
      Consumer<Answer> reply,
      Runnable onGranted) {
    ReadAccess access = node.getQueries().getReadAccess(call.ledger(), wallet, key);
    if (access == ReadAccess.GRANTED) {
      onGranted.run();
      return;
    }
    denialCheck.readWallet(
        (read, readReply) -> node.onCall(client, read, readReply),
        call.ledger(),
        wallet,
        call.escalate() || access == ReadAccess.DENIED,
        page -> {
          switch (node.getQueries().getReadAccess(call.ledger(), wallet, key)) {
            case GRANTED -> onGranted.run();
            case DENIED -> reply.accept(DENIED);
            case UNKNOWN -> reply.accept(page instanceof Answer.Problem ? page : NO_STATE);
          }
        },
        reply);
  }

  private void readFeed(
      Object client,
      LedgerCall call,
      ReaderVerifier verifier,
      PublicKey feedKey,
      Consumer<Answer> reply) {
    verifyReader(
        call,
        verifier,
        reply,
        key -> {
          if (key.equals(feedKey)) {
            node.onCall(
                client, call, answer -> reply.accept(withholdRevoked(call.ledger(), key, answer)));
          } else {
            reply.accept(DENIED);
          }
        });
  }

  /** A revocation also ends the access to the entries that a feed has already got. */
  private Answer withholdRevoked(int ledger, PublicKey key, Answer answer) {
    if (!(answer instanceof Answer.FeedPage page)) {
      return answer;
    }
    List<FeedItem> items = new ArrayList<>(page.items().size());
    for (FeedItem item : page.items()) {
      ReadAccess access =
          item instanceof FeedItem.Disclosed disclosed
              ? node.getQueries().getReadAccess(ledger, disclosed.entry().wallet(), key)
              : ReadAccess.DENIED;
      if (access == ReadAccess.UNKNOWN) {
        return NO_STATE;
      }
      items.add(access == ReadAccess.GRANTED ? item : item.withholdEntry());
    }
    return new Answer.FeedPage(page.previous(), items, page.anchor());
  }

  private void readUpdates(
      Object client, LedgerCall call, ReaderVerifier verifier, Consumer<Answer> reply) {
    verifyReader(
        call,
        verifier,
        reply,
        key -> {
          if (node.getQueries().isAuditor(key)) {
            node.onCall(client, call, reply);
          } else {
            reply.accept(DENIED);
          }
        });
  }

  /** Passes onValid the key of the call's reader credential, or passes reply a refusal. */
  private void verifyReader(
      LedgerCall call,
      ReaderVerifier verifier,
      Consumer<Answer> reply,
      Consumer<PublicKey> onValid) {
    if (!(call.credential() instanceof Credential.Reader reader)) {
      reply.accept(DENIED);
      return;
    }
    Answer refusal = findRefusal(reader);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    verifier.verifyReader(
        reader,
        isValid -> {
          if (isValid) {
            onValid.accept(reader.key());
          } else {
            reply.accept(DENIED);
          }
        });
  }

  private @Nullable Answer findRefusal(Credential.Reader reader) {
    if (ownId < 0) {
      ownId = node.getStatus().operator();
    }
    if (ownId < 0) {
      return NO_STATE;
    }
    if (reader.node() != ownId) {
      return DENIED;
    }
    long height = node.getChainHeight();
    if (reader.expiry() >= height
        && reader.expiry() <= height + Credential.Reader.MAX_LIFETIME_BLOCKS) {
      return null;
    }
    return Answer.Problem.createProblem(
        reader.expiry() < height ? ProblemCode.EXPIRED : ProblemCode.EXPIRY_TOO_FAR,
        "the credential has expiry=%d; expected %d..%d"
            .formatted(reader.expiry(), height, height + Credential.Reader.MAX_LIFETIME_BLOCKS));
  }
}
