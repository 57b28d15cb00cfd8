package org.tarnwell.protocol.encoding;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a trailing record component that earlier formats lack. While all components of a format
 * have their default (0, false, null, empty, the first enum constant), the record encodes and
 * hashes as in the format before. See docs/encoding.md.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  /** The format that added the component. It is 2 to 5, and never decreases along a record. */
  int value();
}
