package org.tarnwell.protocol.crypto;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The byte (1 to 255) that precedes a record's encoding in its hash, so that records of different
 * types never share a hash or a signature. Unique across all modules; 0 denotes an inner Merkle
 * node.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Domain {
  int value();
}
