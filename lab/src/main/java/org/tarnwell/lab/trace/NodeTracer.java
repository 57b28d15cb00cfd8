package org.tarnwell.lab.trace;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.PeerMessage;

/** Traces a node's inputs and outputs. Confined to the node's thread. */
public final class NodeTracer {
  private final TraceFile file;
  private final Map<Integer, Long> proposedHeights = new HashMap<>();

  /** When the sync whose callback is running was requested; otherwise 0. */
  private long syncRequestedAtUs;

  private NodeTracer(TraceFile file) {
    this.file = file;
  }

  public static @Nullable NodeTracer createIfEnabled(String operator) {
    TraceFile file = TraceFile.openIfEnabled("node-" + operator);
    return file == null ? null : new NodeTracer(file);
  }

  /** Returns callback, with the sync's duration attributed to the messages that it sends. */
  public Runnable traceSync(Runnable callback) {
    long requestedAtUs = TraceFile.getTimeUs();
    return () -> {
      syncRequestedAtUs = requestedAtUs;
      callback.run();
      syncRequestedAtUs = 0;
    };
  }

  /** Returns reply, which also traces the answer. */
  public Consumer<Answer> traceCall(LedgerCall call, Consumer<Answer> reply) {
    if (call.call() instanceof Call.Submit submit) {
      file.writeEvent("call " + TraceFile.formatId(submit.request().request().id()));
    }
    return answer -> {
      if (answer instanceof Answer.Outcome outcome
          && outcome.proof().result() instanceof Result.Posting entry) {
        file.writeEvent("answer_" + entry.type() + " " + TraceFile.formatId(entry.id()));
      }
      reply.accept(answer);
    };
  }

  public void traceSend(PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose -> traceProposal(propose.update());
      case PeerMessage.Attest attest ->
          file.writeEvent("attest " + formatPosition(attest) + " " + getSyncDurationUs());
      case PeerMessage.Deliver deliver ->
          file.writeEvent("deliver" + formatCredits(deliver.delivery()));
      default -> {}
    }
  }

  public void traceReceive(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose ->
          file.writeEvent(
              "got_proposal " + propose.ledger() + "." + propose.update().header().height());
      case PeerMessage.Attest attest ->
          file.writeEvent("got_attestation " + formatPosition(attest) + " " + peer);
      case PeerMessage.Deliver deliver ->
          file.writeEvent("got_delivery" + formatCredits(deliver.delivery()));
      default -> {}
    }
  }

  private void traceProposal(Update update) {
    int ledger = update.header().ledger();
    long height = update.header().height();
    Long previousHeight = proposedHeights.put(ledger, height);
    if (previousHeight != null && previousHeight == height) {
      return;
    }
    StringBuilder debits = new StringBuilder();
    StringBuilder credits = new StringBuilder();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        debits.append(' ').append(TraceFile.formatId(submission.request().request().id()));
      } else if (entry instanceof Entry.Delivery delivery) {
        credits.append(formatCredits(delivery));
      }
    }
    file.writeEvent(
        "propose " + ledger + "." + height + " " + getSyncDurationUs() + debits + " /" + credits);
  }

  private long getSyncDurationUs() {
    return syncRequestedAtUs == 0 ? 0 : TraceFile.getTimeUs() - syncRequestedAtUs;
  }

  private static String formatPosition(PeerMessage.Attest attest) {
    return attest.ledger()
        + "."
        + attest.attestation().attestation().update().height()
        + " "
        + attest.attestation().attestation().kind();
  }

  private static String formatCredits(Entry.Delivery delivery) {
    StringBuilder ids = new StringBuilder();
    for (ChannelMessage message : delivery.messages()) {
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        ids.append(' ').append(TraceFile.formatId(credit.id()));
      }
    }
    return ids.toString();
  }
}
