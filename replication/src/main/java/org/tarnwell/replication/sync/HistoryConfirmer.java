package org.tarnwell.replication.sync;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.HistoryStatement;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Signs the {@link HistoryStatement}s that let former participants delete their copies
 * (journal/former-participants.md). A statement rests on a {@link HistoryPass} that has just ended,
 * or whose successor is running, and no read has met damage since that pass began.
 */
public final class HistoryConfirmer {
  private static final int PAUSE_FACTOR = 15;

  /** A pass is discarded after this long without a request. */
  private static final int REQUEST_TIMEOUT_BLOCKS = 30;

  private final NodeContext context;
  private final LedgerHead log;

  /** The newest unanswered request of each peer. */
  private final Map<Integer, PeerMessage.ConfirmHistory> requests = new TreeMap<>();

  private @Nullable HistoryPass pass;
  private long passStartMicros;
  private long lastRequestMicros;

  /** The store's count at the start of the running pass. */
  private long damageCount;

  /** The end of the pass right before the running one, or 0 if there is none or it has a defect. */
  private long verifiedHeight;

  public HistoryConfirmer(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  public void onRequest(int peer, PeerMessage.ConfirmHistory request) {
    // An id that is missing may be damaged, which the pass repairs.
    UpdateId own = log.findId(request.update().height());
    if (!log.hasHistory()
        || log.getCertifiedHeight() < Math.max(request.minHeight(), request.update().height())
        || (own != null && !own.equals(request.update()))
        || !hasParticipated(peer)) {
      return;
    }
    discardStalePass();
    lastRequestMicros = context.getTimeMicros();
    requests.put(peer, request);
    if (pass == null) {
      startPass();
    } else {
      answerRequests();
    }
  }

  /** Otherwise any operator could keep the members of every ledger reading. */
  private boolean hasParticipated(int peer) {
    LedgerEpochs epochs = log.getEpochs();
    for (int number = epochs.getRecord().nextEpoch() - 1; number >= 1; number--) {
      EpochRecord epoch = epochs.findEpoch(number);
      if (epoch != null && LedgerEpochs.isParticipant(epoch, peer)) {
        return true;
      }
    }
    return false;
  }

  /** The process may have been suspended, so this precedes every answer. */
  private void discardStalePass() {
    if (pass != null
        && (!pass.isValid()
            || context.getTimeMicros() - lastRequestMicros
                > REQUEST_TIMEOUT_BLOCKS * context.getBlockMicros())) {
      pass.cancelPass();
      endPasses();
    }
  }

  private void endPasses() {
    pass = null;
    verifiedHeight = 0;
    requests.clear();
  }

  private void startPass() {
    passStartMicros = context.getTimeMicros();
    damageCount = getDamageCount();
    pass =
        new HistoryPass(
            context,
            log,
            PassPosition.createStart(log.getCertifiedHeight(), context.chain().getHeight()),
            PAUSE_FACTOR,
            this::onStep);
  }

  private long getDamageCount() {
    return context.store().getDamageCount(log.getLedgerId());
  }

  private void onStep() {
    discardStalePass();
    if (pass == null) {
      return;
    }
    PassPosition position = pass.getPosition();
    if (position.hasDefect() || getDamageCount() != damageCount) {
      verifiedHeight = 0;
    } else if (position.isFinished()) {
      verifiedHeight = position.endHeight();
      answerRequests();
    }
    if (!position.isFinished()) {
      return;
    }
    // A poll lasts one block, in which the members' longer passes would never end together.
    if (2 * (context.getTimeMicros() - passStartMicros) > context.getBlockMicros()) {
      startPass();
    } else {
      endPasses();
    }
  }

  private void answerRequests() {
    if (getDamageCount() == damageCount) {
      requests.entrySet().removeIf(request -> sendStatement(request.getKey(), request.getValue()));
    }
  }

  /** Returns whether it has sent one. */
  private boolean sendStatement(int peer, PeerMessage.ConfirmHistory request) {
    UpdateId update = request.update();
    if (verifiedHeight < Math.max(1, Math.max(request.minHeight(), update.height()))
        || !update.equals(log.findId(update.height()))) {
      return false;
    }
    HistoryStatement statement =
        new HistoryStatement(peer, request.nonce(), update, verifiedHeight);
    context.sendMessage(
        peer,
        new PeerMessage.HistoryHeld(log.getLedgerId(), statement, context.signRecord(statement)));
    return true;
  }
}
