package org.tarnwell.replication.host;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;

/** Passes every effect to another host. A subclass overrides those that it alters. */
public abstract class ForwardingHost implements NodeHost {
  protected final NodeHost host;

  protected ForwardingHost(NodeHost host) {
    this.host = host;
  }

  @Override
  public long getTimeMicros() {
    return host.getTimeMicros();
  }

  @Override
  public long getEpochMillis() {
    return host.getEpochMillis();
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    host.scheduleTask(delayMicros, task);
  }

  @Override
  public void sendMessage(int peer, PeerMessage message) {
    host.sendMessage(peer, message);
  }

  @Override
  public void submitTransaction(Transaction transaction) {
    host.submitTransaction(transaction);
  }

  @Override
  public CheckpointSource getCheckpointSource() {
    return host.getCheckpointSource();
  }

  @Override
  public void fetchAccount(PublicKey key, Consumer<ChainFact.Account> callback) {
    host.fetchAccount(key, callback);
  }

  @Override
  public void syncStore(Runnable callback) {
    host.syncStore(callback);
  }

  @Override
  public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
    host.verifySignatures(checks, callback);
  }

  @Override
  public <T> void runInBackground(Function<Store, T> task, Consumer<T> callback) {
    host.runInBackground(task, callback);
  }

  @Override
  public boolean shouldOffload(int itemCount) {
    return host.shouldOffload(itemCount);
  }

  @Override
  public OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
    return host.offloadTask(task, callback);
  }

  @Override
  public void updatePeer(OperatorRecord operator) {
    host.updatePeer(operator);
  }

  @Override
  public void updateParticipants(BitSet participants) {
    host.updateParticipants(participants);
  }

  @Override
  public void recordExecution(int entryCount) {
    host.recordExecution(entryCount);
  }

  @Override
  public void logEvent(String event, int ledger, String detail) {
    host.logEvent(event, ledger, detail);
  }

  @Override
  public int getLoadPercent() {
    return host.getLoadPercent();
  }

  @Override
  public Workers getWorkers() {
    return host.getWorkers();
  }

  @Override
  public int getCpuWaitPercent() {
    return host.getCpuWaitPercent();
  }

  @Override
  public long getStalledMicros() {
    return host.getStalledMicros();
  }

  @Override
  public int getCoreCount() {
    return host.getCoreCount();
  }

  @Override
  public long getCallDelayMicros() {
    return host.getCallDelayMicros();
  }

  @Override
  public boolean isHeapLow() {
    return host.isHeapLow();
  }

  @Override
  public EncodedBody encodeBody(UpdateBody body) {
    return host.encodeBody(body);
  }

  @Override
  public boolean isHeapExhausted() {
    return host.isHeapExhausted();
  }
}
