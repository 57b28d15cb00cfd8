/** Hashes, Merkle trees, signatures and MACs, over library primitives. */
package org.tarnwell.protocol.crypto;
