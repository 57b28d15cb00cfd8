package org.tarnwell.lab.trace;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.CallListener;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.Result;

/** Traces a load shard's transfers. Thread-safe. */
public final class ClientTracer implements CallListener {
  private final TraceFile file;

  private ClientTracer(TraceFile file) {
    this.file = file;
  }

  public static @Nullable ClientTracer createIfEnabled(int shardIndex) {
    TraceFile file = TraceFile.openIfEnabled("shard-" + shardIndex);
    return file == null ? null : new ClientTracer(file);
  }

  @Override
  public void onSend(String nodeUrl, LedgerCall call) {
    if (call.call() instanceof Call.Submit submit) {
      file.writeTransferEvent("send", submit.request().request().id());
    }
  }

  @Override
  public void onAnswer(String nodeUrl, LedgerCall call, Answer answer) {
    if (answer instanceof Answer.Outcome outcome
        && outcome.proof().result() instanceof Result.Posting entry) {
      file.writeTransferEvent("got_" + entry.type(), entry.id());
    }
  }

  public void traceCompletion(UUID id, int phase, long latencyUs) {
    if (TraceFile.isSampled(id)) {
      file.writeEvent("verified " + TraceFile.formatId(id) + " " + phase + " " + latencyUs);
    }
  }
}
