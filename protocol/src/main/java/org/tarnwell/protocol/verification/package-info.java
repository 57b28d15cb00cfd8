/**
 * The checks of certificates, receipts and history pages that a wallet needs to trust an answer.
 * Nodes and the chain use the same {@code QuorumChecks}.
 */
package org.tarnwell.protocol.verification;
