package org.tarnwell.replication.message;

import org.tarnwell.protocol.crypto.Domain;

/** The content of {@link PeerMessage.Locked}, for a signature that the leader can relay. */
@Domain(110)
public record LockAcknowledgement(int ledger, int epoch, long height) {}
