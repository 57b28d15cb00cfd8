package org.tarnwell.protocol.encoding;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks a record whose JSON form is the string that its {@code toString} returns. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface JsonText {
  /** The name of the record's public static method that parses that string. */
  String parser();
}
