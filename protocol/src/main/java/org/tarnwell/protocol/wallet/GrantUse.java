package org.tarnwell.protocol.wallet;

import java.util.UUID;

/**
 * Marks a request as signed by the key of a grant.
 *
 * @param isFinal whether the grant ends if the request is a transfer and is debited
 */
public record GrantUse(UUID grantId, boolean isFinal) {}
