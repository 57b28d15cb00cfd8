/**
 * What a node does for one ledger (docs/protocol.md). All of it runs on one thread, and reaches the
 * outside only through {@code NodeHost} and {@code Store}.
 *
 * <p>A {@code Replica} owns the parts that outlive an epoch, and one {@code EpochSession} per open
 * epoch: two during a rotation. The parts reach each other through the fields of those two.
 *
 * <p>An update passes through them in this order:
 *
 * <ol>
 *   <li>On the operator, {@code CallHandler} admits requests and {@code InboundChannels} holds
 *       deliveries. {@code Proposer} executes them as one update when {@code Pacer} allows it.
 *   <li>On a member, {@code UpdateIngest} checks and executes it. {@code InboundTags} and {@code
 *       DeferredChecks} replace or postpone some signature checks.
 *   <li>{@code LedgerHead} appends it to the log, and a member's {@code Voter} signs after the
 *       sync.
 *   <li>{@code SignatureCollector} assembles a lock or certificate.
 *   <li>{@code PendingCalls} answers the wallets, and {@code OutboundChannels} pushes its channel
 *       messages, with {@code OutboundTags}, to the destination's {@code DeliveryChecks}.
 * </ol>
 *
 * <p>The other parts:
 *
 * <ul>
 *   <li>Detection: {@code Roster} exchanges heartbeats, {@code FaultDetector} and {@code
 *       Escalations} run the timers, and {@code FraudMonitor} handles evidence.
 *   <li>Takeover and rotation: {@code Freezer} reports, {@code Reconfigurer} draws and endorses the
 *       next quorum, and {@code Claimant} submits it, with {@code PredictedBase} if its log is on
 *       another fork. {@code RotationDelay} staggers the rotations of different ledgers.
 *   <li>Catching up: {@code Synchronizer} fetches updates, {@code SnapshotDownload} a state, and
 *       {@code Backfill} older history. {@code PeerRequests} answers those requests from {@code
 *       Archive}.
 *   <li>Upkeep: {@code Snapshotter} bounds the restart time, and {@code Anchorer} submits
 *       certificates to the chain.
 * </ul>
 *
 * <p>A signature that depends on a write is sent from a {@code NodeHost.syncStore} callback. Other
 * events can run before any callback, so it must check its preconditions again.
 */
package org.tarnwell.replication.replica;
