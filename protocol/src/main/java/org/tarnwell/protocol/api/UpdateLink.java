package org.tarnwell.protocol.api;

import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/** A node's claim that it stores update, whose parent has the given hash. */
public record UpdateLink(UpdateId update, Hash parent) {}
