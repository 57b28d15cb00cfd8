package org.tarnwell.protocol.encoding;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a trailing record component that format 1 lacks. While all such components have their
 * default (0, false, null, empty, the first enum constant), the record encodes and hashes as in
 * format 1. See docs/encoding.md.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  /** The format that added the component. Only 2 exists. */
  int value();
}
