package org.tarnwell.lab.trace;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** Traces a node's inputs and outputs. Confined to the node's thread. */
public final class NodeTracer {
  private static final int MAX_OPEN_UPDATES = 256;

  private final TraceFile file;
  private final Map<Integer, Long> proposedHeights = new HashMap<>();

  /** By ledger, the heights of the newest updates that hold a sampled transfer. */
  private final Map<Integer, NavigableSet<Long>> sampledHeights = new HashMap<>();

  /** The last height of each stream of attestations or echoes. */
  private final Map<HeightStream, Long> lastHeights = new HashMap<>();

  /** peer is -1 for this node. */
  private record HeightStream(int ledger, int peer, String kind) {}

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
      file.writeTransferEvent("call", submit.request().request().id());
    }
    return answer -> {
      if (answer instanceof Answer.Outcome outcome
          && outcome.proof().result() instanceof Result.Posting entry) {
        file.writeTransferEvent("answer_" + entry.type(), entry.id());
      }
      reply.accept(answer);
    };
  }

  public void traceSend(PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose -> traceProposal(propose.update());
      case PeerMessage.Attest attest -> traceAttestation("attest", -1, attest, getSyncDurationUs());
      case PeerMessage.Deliver deliver -> traceDelivery("deliver", deliver.delivery());
      default -> {}
    }
  }

  public void traceReceive(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose -> {
        String ids = sampleTransfers(propose.update());
        if (!ids.isEmpty()) {
          file.writeEvent(
              "got_proposal " + propose.ledger() + "." + propose.update().header().height());
        }
      }
      case PeerMessage.Echo echo -> {
        HeightStream stream = new HeightStream(echo.ledger(), peer, "echo");
        for (long height : advanceStream(stream, echo.update().height())) {
          file.writeEvent("got_echo " + echo.ledger() + "." + height);
        }
      }
      case PeerMessage.DirectPrevote prevote -> traceDirectPrevote(peer, prevote);
      case PeerMessage.Attest attest -> traceAttestation("got_attestation", peer, attest, peer);
      case PeerMessage.Deliver deliver -> traceDelivery("got_delivery", deliver.delivery());
      default -> {}
    }
  }

  private void traceProposal(Update update) {
    int ledger = update.header().ledger();
    long height = update.header().height();
    Long previousHeight = proposedHeights.put(ledger, height);
    String ids = previousHeight != null && previousHeight == height ? "" : sampleTransfers(update);
    if (!ids.isEmpty()) {
      file.writeEvent("propose " + ledger + "." + height + " " + getSyncDurationUs() + ids);
    }
  }

  /** Registers update, and returns its sampled debits, "/" and credits; or "" without any. */
  private String sampleTransfers(Update update) {
    StringBuilder debits = new StringBuilder();
    StringBuilder credits = new StringBuilder();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        appendIfSampled(debits, submission.request().request().id());
      } else if (entry instanceof Entry.Delivery delivery) {
        appendCredits(credits, delivery.messages());
      }
    }
    if (debits.isEmpty() && credits.isEmpty()) {
      return "";
    }
    addSampledHeight(update.header().ledger(), update.header().height());
    return debits + " /" + credits;
  }

  private void addSampledHeight(int ledger, long height) {
    NavigableSet<Long> heights = getSampledHeights(ledger);
    heights.add(height);
    if (heights.size() > MAX_OPEN_UPDATES) {
      heights.removeFirst();
    }
  }

  /** Omits the prevotes that precede the messages, because none of them completes a delivery. */
  private void traceDirectPrevote(int peer, PeerMessage.DirectPrevote prevote) {
    UpdateId update = prevote.update();
    StringBuilder credits = new StringBuilder();
    appendCredits(credits, prevote.run() == null ? List.of() : prevote.run().messages());
    if (!credits.isEmpty()) {
      addSampledHeight(update.ledger(), update.height());
    }
    if (getSampledHeights(update.ledger()).contains(update.height())) {
      file.writeEvent("got_direct " + update.ledger() + "." + update.height() + " " + peer);
    }
  }

  private void traceAttestation(String name, int peer, PeerMessage.Attest attest, long field) {
    String kind = attest.attestation().attestation().kind().toString();
    HeightStream stream = new HeightStream(attest.ledger(), peer, kind);
    for (long height :
        advanceStream(stream, attest.attestation().attestation().update().height())) {
      file.writeEvent(name + " " + attest.ledger() + "." + height + " " + kind + " " + field);
    }
  }

  /** A message covers its update's ancestors. Returns the sampled heights that it newly covers. */
  private Set<Long> advanceStream(HeightStream stream, long height) {
    long lastHeight = Objects.requireNonNullElse(lastHeights.put(stream, height), height - 1);
    return lastHeight >= height
        ? Set.of()
        : getSampledHeights(stream.ledger()).subSet(lastHeight, false, height, true);
  }

  private NavigableSet<Long> getSampledHeights(int ledger) {
    return sampledHeights.computeIfAbsent(ledger, _ -> new TreeSet<>());
  }

  private void traceDelivery(String name, Entry.Delivery delivery) {
    StringBuilder credits = new StringBuilder();
    appendCredits(credits, delivery.messages());
    if (!credits.isEmpty()) {
      file.writeEvent(name + credits);
    }
  }

  private long getSyncDurationUs() {
    return syncRequestedAtUs == 0 ? 0 : TraceFile.getTimeUs() - syncRequestedAtUs;
  }

  private static void appendCredits(StringBuilder ids, List<ChannelMessage> messages) {
    for (ChannelMessage message : messages) {
      if (message.payload() instanceof ChannelMessage.Credit credit) {
        appendIfSampled(ids, credit.id());
      }
    }
  }

  private static void appendIfSampled(StringBuilder ids, UUID id) {
    if (TraceFile.isSampled(id)) {
      ids.append(' ').append(TraceFile.formatId(id));
    }
  }
}
