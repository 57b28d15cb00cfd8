package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;

/** The inputs of one update. */
@Domain(10)
public record UpdateBody(List<Entry> entries, List<ReadNonce> nonces) {}
