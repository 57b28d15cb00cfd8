package org.tarnwell.replication.call;

import java.util.List;
import java.util.UUID;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex;

/** Signs statements about the committed log. They stay true however far this replica lags. */
final class MemberStatements {
  private final NodeContext context;
  private final LedgerHead log;

  MemberStatements(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  Answer getAbsence(Call.GetAbsence call) {
    QuorumProof.Certificate certificate = log.findCertificate();
    HistoryIndex index = log.getStorage().getIndex();
    List<UUID> unindexedIds =
        call.ids().stream()
            .filter(id -> index.findRequest(new HistoryIndex.RequestKey(call.wallet(), id)) == null)
            .toList();
    boolean lacksHistory = log.getStorage().getState().backfillHeight() > 0;
    Ledger ledger = log.findLedger();
    if (certificate == null
        || ledger == null
        || (lacksHistory && unindexedIds.size() == call.ids().size())) {
      return Answer.Problem.createProblem(
          ProblemCode.UNAVAILABLE,
          "this node is fetching the history of ledger=" + log.getLedgerId());
    }
    // An empty statement proves nothing, and makes the client ask for the outcomes.
    return signStatement(
        new Statement.Absence(
            new Address(log.getLedgerId(), call.wallet()),
            certificate.header().chainHeight(),
            lacksHistory ? List.of() : unindexedIds,
            ledger.listAwaitedPeers()));
  }

  Answer getCommit(Call.GetCommit call) {
    UpdateId update =
        call.height() < 1 || call.height() > log.getCertifiedHeight()
            ? null
            : log.findId(call.height());
    return update == null
        ? Answer.Problem.createProblem(
            ProblemCode.UNAVAILABLE,
            "this node holds no committed update at height=" + call.height())
        : signStatement(new Statement.Commit(update));
  }

  Answer getDeclaration() {
    int ledger = log.getLedgerId();
    return signStatement(
        new Statement.Declaration(
            ledger, context.chain().getHeight(), context.chain().hasDeclaredBaseSince(ledger, 0)));
  }

  private Answer signStatement(Statement statement) {
    return new Answer.SignedStatement(
        statement, new NodeSignature(context.self(), context.signRecord((Record) statement)));
  }
}
