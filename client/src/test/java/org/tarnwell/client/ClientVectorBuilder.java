package org.tarnwell.client;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.tarnwell.client.ClientVectors.OutcomeCase;
import org.tarnwell.client.ClientVectors.PageCase;
import org.tarnwell.client.ClientVectors.ReceiptCase;
import org.tarnwell.client.ClientVectors.RequestCase;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.WalletState;

/** Builds the vectors. Each invalid case breaks one rule, and is properly certified otherwise. */
final class ClientVectorBuilder {
  private static final UUID ID = new UUID(1, 2);
  private static final Signer SIGNER = FakeLedger.createSigner(10);
  private static final Address SENDER = new Address(0, SIGNER.getPublicKey());
  private static final Address RECIPIENT =
      new Address(1, FakeLedger.createSigner(11).getPublicKey());
  private static final Address NEIGHBOR =
      new Address(0, FakeLedger.createSigner(12).getPublicKey());
  private static final String MEMO = "café #7";

  private final FakeLedger source = new FakeLedger(0);
  private final FakeLedger destination = new FakeLedger(1);
  private final List<ReceiptCase> receipts = new ArrayList<>();
  private final List<PageCase> pages = new ArrayList<>();
  private final Request remoteRequest = createTransfer(ID, RECIPIENT, 1500, MEMO);
  private final Request localRequest = createTransfer(new UUID(3, 4), NEIGHBOR, 20, "");
  private final Answer.Outcome remote = source.applyTransfer(remoteRequest, destination);
  private final Answer.Outcome local = source.applyTransfer(localRequest, source);

  ClientVectors buildVectors() {
    addReceipts();
    addPages();
    return new ClientVectors(
        1,
        FakeLedger.NETWORK_ID,
        List.of(source.epochs.get(1), destination.epochs.get(1)),
        listRequests(),
        listOutcomes(),
        receipts,
        pages);
  }

  private List<RequestCase> listRequests() {
    Bytes seed = Bytes.wrapArray(Hashing.hashBytes(new byte[] {10}).getArray());
    List<RequestCase> cases = new ArrayList<>();
    for (Action action :
        List.of(
            new Action.Open(),
            remoteRequest.action(),
            new Action.Withdraw(NEIGHBOR.key(), Long.MAX_VALUE),
            new Action.Enroll(NEIGHBOR.key(), 0),
            new Action.ReleaseLiquidity(1),
            new Action.SetSigningKey(NEIGHBOR.key()),
            new Action.SetRecoveryKey(NEIGHBOR.key()),
            new Action.AddViewKey(NEIGHBOR.key()),
            new Action.RemoveViewKey(NEIGHBOR.key()),
            new Action.Cancel())) {
      Request request = new Request(SENDER, ID, 130, action);
      cases.add(
          new RequestCase(
              action.getClass().getSimpleName(),
              seed,
              new SignedRequest(request, SIGNER.signRecord(request)),
              Bytes.wrapArray(Encoding.encodeValue(Request.class, request)),
              Hashing.hashRecord(request),
              true));
    }
    cases.add(
        new RequestCase(
            "signature of another request",
            seed,
            new SignedRequest(localRequest, SIGNER.signRecord(remoteRequest)),
            Bytes.wrapArray(Encoding.encodeValue(Request.class, localRequest)),
            Hashing.hashRecord(localRequest),
            false));
    return cases;
  }

  private List<OutcomeCase> listOutcomes() {
    Request overdraft = createTransfer(new UUID(5, 6), RECIPIENT, Long.MAX_VALUE - 1, "");
    Answer.Outcome rejection = source.applyTransfer(overdraft, destination);
    Request cancel = new Request(SENDER, new UUID(7, 8), 130, new Action.Cancel());
    return List.of(
        new OutcomeCase(
            "cancellation of any content",
            createTransfer(cancel.id(), RECIPIENT, 1, ""),
            source.saveOutcome(cancel.id(), new Result.Rejection(cancel, Reason.EXPIRED)),
            "valid"),
        new OutcomeCase("cross-ledger debit", remoteRequest, remote, "valid"),
        new OutcomeCase("local transfer", localRequest, local, "valid"),
        new OutcomeCase("rejection", overdraft, rejection, "valid"),
        new OutcomeCase(
            "other expiry and maxFee",
            new Request(SENDER, ID, 999, new Action.Transfer(RECIPIENT, 1500, 9, MEMO)),
            remote,
            "valid"),
        new OutcomeCase(
            "other amount", createTransfer(ID, RECIPIENT, 1501, MEMO), remote, "conflict"),
        new OutcomeCase(
            "other recipient",
            createTransfer(ID, new Address(2, RECIPIENT.key()), 1500, MEMO),
            remote,
            "conflict"),
        new OutcomeCase("other memo", createTransfer(ID, RECIPIENT, 1500, ""), remote, "conflict"),
        new OutcomeCase(
            "other action",
            new Request(SENDER, ID, 130, new Action.Withdraw(RECIPIENT.key(), 1500)),
            remote,
            "conflict"),
        new OutcomeCase(
            "rejection of other content",
            createTransfer(overdraft.id(), RECIPIENT, 1, ""),
            rejection,
            "conflict"),
        new OutcomeCase("debit of another id", localRequest, remote, "invalid"),
        new OutcomeCase("rejection of another id", remoteRequest, rejection, "invalid"),
        new OutcomeCase(
            "same key on another ledger",
            new Request(new Address(1, SENDER.key()), ID, 130, remoteRequest.action()),
            remote,
            "invalid"),
        new OutcomeCase(
            "local transfer without its credit",
            localRequest,
            new Answer.Outcome(local.proof(), null),
            "invalid"),
        new OutcomeCase(
            "incoming credit with the same id",
            new Request(NEIGHBOR, localRequest.id(), 130, localRequest.action()),
            new Answer.Outcome(local.credit(), null),
            "invalid"));
  }

  private void addReceipts() {
    ResultProof debit = remote.proof();
    ResultProof credit = destination.decisions.get(1L).proof();
    Header header = credit.header().getHeader();
    HeaderProof child = destination.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO);
    HeaderProof grandchild = destination.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO);
    Receipt valid = new Receipt(1, debit, credit);
    receipts.add(new ReceiptCase("cross-ledger", null, valid, true));
    receipts.add(
        new ReceiptCase("local", null, new Receipt(1, local.proof(), local.credit()), true));
    receipts.add(
        new ReceiptCase(
            "certificate of a descendant",
            null,
            new Receipt(
                1,
                debit,
                replaceHeader(
                    credit,
                    new HeaderProof(List.of(header, child.getHeader()), grandchild.certificate()))),
            true));
    FakeLedger oldLedger = new FakeLedger(0);
    oldLedger.timeMillis = 0;
    Answer.Outcome old = oldLedger.applyTransfer(localRequest, oldLedger);
    receipts.add(
        new ReceiptCase("format 1", null, new Receipt(1, old.proof(), old.credit()), true));
    ResultProof unredacted = saveCredit(RECIPIENT, SENDER, ID, 1500, 1, MEMO);
    receipts.add(
        new ReceiptCase(
            "credit that is not redacted", null, new Receipt(1, debit, unredacted), true));
    addInvalidCredit(
        "commitment of another entry",
        new ResultProof(unredacted.result().redact(), credit.path(), credit.header()));
    EpochRecord epoch = destination.epochs.get(1);
    receipts.add(
        new ReceiptCase(
            "last update of an ended epoch",
            List.of(source.epochs.get(1), FakeLedger.endEpoch(epoch, header.computeId())),
            valid,
            true));
    receipts.add(
        new ReceiptCase(
            "past the end of its epoch",
            List.of(source.epochs.get(1), FakeLedger.endEpoch(epoch, epoch.start())),
            valid,
            false));
    receipts.add(new ReceiptCase("unknown epoch", List.of(source.epochs.get(1)), valid, false));
    receipts.add(new ReceiptCase("unknown version", null, new Receipt(2, debit, credit), false));
    receipts.add(
        new ReceiptCase("debit and credit exchanged", null, new Receipt(1, credit, debit), false));
    receipts.add(
        new ReceiptCase(
            "local credit under another header",
            null,
            new Receipt(1, local.proof(), source.saveResults(local.credit().result()).getFirst()),
            false));
    receipts.add(
        new ReceiptCase(
            "debit under another header",
            null,
            new Receipt(1, replaceHeader(debit, local.proof().header()), credit),
            false));
    addInvalidCredit(
        "gap in the ancestors",
        replaceHeader(credit, new HeaderProof(List.of(header), grandchild.certificate())));
    addInvalidCredit("result not under the header", replaceHeader(credit, child));
    addInvalidCredit(
        "minority of signatures",
        replaceHeader(credit, FakeLedger.signHeader(header, Attestation.Kind.COSIGN, List.of(2))));
    addInvalidCredit(
        "repeated signer",
        replaceHeader(
            credit, FakeLedger.signHeader(header, Attestation.Kind.COSIGN, List.of(2, 2))));
    addInvalidCredit(
        "signer is no member",
        replaceHeader(
            credit, FakeLedger.signHeader(header, Attestation.Kind.COSIGN, List.of(1, 2))));
    addInvalidCredit(
        "votes instead of co-signatures",
        replaceHeader(credit, FakeLedger.signHeader(header, Attestation.Kind.VOTE, List.of(2, 3))));
    List<Integer> members = source.epochs.get(1).listMembers().stream().sorted().toList();
    receipts.add(
        new ReceiptCase(
            "prevotes of all members",
            null,
            new Receipt(
                1,
                debit,
                replaceHeader(
                    credit, FakeLedger.signHeader(header, Attestation.Kind.PREVOTE, members))),
            true));
    addInvalidCredit(
        "prevotes of a majority",
        replaceHeader(
            credit,
            FakeLedger.signHeader(header, Attestation.Kind.PREVOTE, members.subList(0, 2))));
    addInvalidCredit(
        "co-signatures of all members",
        replaceHeader(credit, FakeLedger.signHeader(header, Attestation.Kind.COSIGN, members)));
    addInvalidCredit(
        "prevotes with a repeated signer",
        replaceHeader(
            credit, FakeLedger.signHeader(header, Attestation.Kind.PREVOTE, List.of(2, 3, 3))));
    addInvalidCredit(
        "refusal",
        destination.saveResults(new Result.Refusal(0, 1, Reason.NO_HEADROOM)).getFirst());
    addInvalidCredit("credit on another ledger", source.saveResults(credit.result()).getFirst());
    addInvalidCredit("other recipient", saveCredit(NEIGHBOR, SENDER, ID, 1500, 1, MEMO));
    addInvalidCredit("other sender", saveCredit(RECIPIENT, NEIGHBOR, ID, 1500, 1, MEMO));
    addInvalidCredit(
        "other source ledger",
        saveCredit(RECIPIENT, new Address(2, SENDER.key()), ID, 1500, 1, MEMO));
    addInvalidCredit("other id", saveCredit(RECIPIENT, SENDER, new UUID(1, 3), 1500, 1, MEMO));
    addInvalidCredit("other amount", saveCredit(RECIPIENT, SENDER, ID, 1499, 1, MEMO));
    addInvalidCredit("other channelSequence", saveCredit(RECIPIENT, SENDER, ID, 1500, 2, MEMO));
    addInvalidCredit("other memo", saveCredit(RECIPIENT, SENDER, ID, 1500, 1, ""));
  }

  private void addPages() {
    PublicKey key = FakeLedger.createSigner(13).getPublicKey();
    addValidPage("empty history", new Call.Read(key, ID, 0, 10));
    source.appendCredits(key, 4);
    addValidPage("balance", new Call.Read(key, ID, Call.Read.LATEST, 0));
    addValidPage("cached balance", new Call.Read(key, null, Call.Read.LATEST, 0));
    addValidPage("latest entries", new Call.Read(key, ID, Call.Read.LATEST, 2));
    addValidPage("cursor past the head", new Call.Read(key, ID, 9, 2));
    Call.Read all = new Call.Read(key, ID, 0, 10);
    Call.Read middle = new Call.Read(key, ID, 1, 2);
    Answer.WalletPage full = addValidPage("whole history", all);
    Answer.WalletPage anchored = addValidPage("anchored page", middle);
    addInvalidPage(
        "another nonce", all, source.readPage(new Call.Read(key, new UUID(7, 7), 0, 10)));
    addInvalidPage(
        "cached answer to a linearizable read",
        all,
        source.readPage(new Call.Read(key, null, 0, 10)));
    addInvalidPage(
        "another wallet",
        new Call.Read(key, ID, 0, 0),
        source.readPage(new Call.Read(SENDER.key(), ID, 0, 0)));
    addInvalidPage(
        "truncated with a valid anchor", all, source.readPage(new Call.Read(key, ID, 0, 3)));
    addInvalidPage("skipped entry", middle, source.readPage(new Call.Read(key, ID, 2, 2)));
    addInvalidPage("missing anchor", middle, replaceEntries(anchored, anchored.entries(), null));
    addInvalidPage(
        "anchor of another entry",
        middle,
        replaceEntries(anchored, anchored.entries(), remote.proof()));
    addInvalidPage(
        "anchor that is not saved",
        middle,
        replaceEntries(
            anchored, anchored.entries(), replaceHeader(anchored.anchor(), full.header())));
    for (int index : List.of(1, 3)) {
      List<Result.WalletEntry> entries = new ArrayList<>(full.entries());
      entries.set(
          index,
          Json.readValue(
              Result.WalletEntry.class,
              Json.writeString(entries.get(index))
                  .replace("\"memo\":\"\"", "\"memo\":\"forged\"")));
      addInvalidPage("altered entry " + (index + 1), all, replaceEntries(full, entries, null));
    }
    addInvalidPage(
        "altered balance",
        new Call.Read(key, ID, 0, 0),
        new Answer.WalletPage(
            new WalletState(key, 1, 4, full.state().head()),
            full.statePath(),
            full.header(),
            full.noncePath(),
            List.of(),
            null));
    pages.add(new PageCase("another ledger", 1, all, full, false));
    source.saveResults(
        new Result.WalletEntry(
            key,
            5,
            full.state().head(),
            100,
            EntryType.DEPOSIT,
            5,
            0,
            full.state().balance() + 6,
            new UUID(0, 0),
            null,
            0,
            ""));
    addInvalidPage("certified but wrong running balance", all, source.readPage(all));
  }

  private Answer.WalletPage addValidPage(String description, Call.Read read) {
    pages.add(new PageCase(description, 0, read, source.readPage(read), true));
    return pages.getLast().page();
  }

  private void addInvalidPage(String description, Call.Read read, Answer.WalletPage page) {
    pages.add(new PageCase(description, 0, read, page, false));
  }

  private void addInvalidCredit(String description, ResultProof credit) {
    receipts.add(new ReceiptCase(description, null, new Receipt(1, remote.proof(), credit), false));
  }

  private ResultProof saveCredit(
      Address wallet, Address sender, UUID id, long amount, long channelSequence, String memo) {
    return destination
        .saveResults(
            destination.createEntry(
                wallet.key(), EntryType.CREDIT, amount, id, sender, channelSequence, memo))
        .getFirst();
  }

  private static Answer.WalletPage replaceEntries(
      Answer.WalletPage page, List<Result.WalletEntry> entries, ResultProof anchor) {
    return new Answer.WalletPage(
        page.state(), page.statePath(), page.header(), page.noncePath(), entries, anchor);
  }

  private static ResultProof replaceHeader(ResultProof proof, HeaderProof header) {
    return new ResultProof(proof.result(), proof.path(), header);
  }

  private static Request createTransfer(UUID id, Address recipient, long amount, String memo) {
    return new Request(SENDER, id, 130, new Action.Transfer(recipient, amount, 1, memo));
  }
}
