package org.tarnwell.replication.detection;

import java.util.stream.IntStream;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.RunClock;
import org.tarnwell.replication.context.Timeouts;
import org.tarnwell.replication.message.Capacity;
import org.tarnwell.replication.message.HeartbeatTiming;
import org.tarnwell.replication.message.PeerMessage;

/** Member 1's timers in epoch 1, which has operator 0, members 1 to 5, and a manual clock. */
final class DetectorFixture {
  static final long SECOND = 1_000_000;
  static final long POLL_MICROS = 200_000;
  private static final long INCARNATION = 7;
  private static final PublicKey KEY =
      new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[SignatureScheme.SEED_LENGTH]).getPublicKey();
  static final EpochRecord RECORD =
      new EpochRecord(
          0,
          1,
          0,
          KEY,
          IntStream.rangeClosed(1, 5).mapToObj(id -> new Seat(id, KEY, Hash.ZERO)).toList(),
          EpochRecord.State.ACTIVE,
          1,
          0,
          Hash.ZERO,
          UpdateId.createOrigin(0),
          null);

  long hostMicros;
  long claimedPollMicros;
  int cpuWaitPercent;
  final RunClock clock = new RunClock(() -> hostMicros, POLL_MICROS, () -> cpuWaitPercent);
  final Timeouts timeouts;
  final PeerTable peers;
  final ProgressTimer progress;

  DetectorFixture(long blockMicros) {
    timeouts = new Timeouts(blockMicros, 4 * POLL_MICROS);
    peers = new PeerTable(RECORD, 1, INCARNATION, timeouts, clock);
    progress = new ProgressTimer(timeouts, clock);
  }

  FailureDetector createDetector(int view, long startupMicros) {
    return new FailureDetector(
        RECORD, view, 1, timeouts, peers, progress, new Deadline(clock, startupMicros));
  }

  /** Advances the clock in steps of at most a poll, and runs step after each. */
  void runFor(long durationMicros, Runnable step) {
    for (long left = durationMicros; left > 0; left -= POLL_MICROS) {
      hostMicros += Math.min(left, POLL_MICROS);
      clock.onTimer();
      step.run();
    }
  }

  /** Receives a heartbeat whose sender last heard this node at echoMicros. */
  void receiveStatus(int sender, long echoMicros, long headHeight) {
    long now = clock.getTimeMicros();
    peers.recordMessage(sender);
    peers.recordStatus(
        sender,
        new PeerMessage.Status(
            0,
            1,
            sender,
            INCARNATION,
            0,
            new UpdateId(0, 1, headHeight, Hash.ZERO),
            headHeight,
            true,
            false,
            true,
            true,
            new Capacity(true, 1, 0, 0, false, 0, 0),
            0,
            new HeartbeatTiming(now, echoMicros, now - echoMicros, 0, claimedPollMicros, 0),
            null,
            null));
  }

  void receiveStatuses(Integer... senders) {
    for (int sender : senders) {
      receiveStatus(sender, clock.getTimeMicros(), 0);
    }
  }
}
