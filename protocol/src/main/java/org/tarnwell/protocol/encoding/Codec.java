package org.tarnwell.protocol.encoding;

/**
 * The binary form of one type. Public only because generated subclasses live in the packages of
 * their records; use {@link Encoding}.
 */
public abstract class Codec {
  protected Codec() {}

  public abstract void writeValue(BinaryWriter writer, Object value);

  public abstract Object readValue(BinaryReader reader);
}
