/**
 * The driver of one ledger on one node (docs/protocol.md). All of it runs on one thread, and
 * reaches the outside only through {@code NodeHost} and {@code Store}.
 *
 * <p>A {@code Replica} takes one event at a time. {@code MessageRouter} and the timers pass it to
 * {@code CallHandler}, {@code Channels} or {@code LogSync}, or to the {@code EpochSession} of an
 * open epoch. Handlers only change state; {@code Replica.finishEvent} then updates each {@code
 * Role}, signs, stores and sends. An update passes through the parts in this order:
 *
 * <ol>
 *   <li>On the leader, {@code CallHandler} admits requests and {@code InboundChannels} holds
 *       deliveries. {@code LeaderSession} executes them as one update when {@code Pacer} allows it.
 *   <li>On a member, {@code UpdateIngest} checks and executes it, and {@code LogUpdater} appends
 *       it.
 *   <li>{@code HashingStage} computes the hashes of a large update on another thread.
 *   <li>{@code SigningRules} signs what is due. {@code EpochSession} stores its state, syncs, and
 *       only then has {@code LeaderSession} or {@code MemberSession} send the signatures.
 *   <li>{@code SignatureCollector} assembles a lock or certificate.
 *   <li>{@code PendingCalls} answers the wallets, and {@code OutboundChannels} pushes the channel
 *       messages to their destinations' leaders.
 * </ol>
 */
package org.tarnwell.replication.replica;
