package org.tarnwell.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/** Loads the Amazon Corretto Crypto Provider without changing it for the rest of the JVM. */
public final class Corretto {
  /** Read by each instance's constructor. Without it, every signature converts its key. */
  private static final String KEY_FACTORY_PROPERTY =
      "com.amazon.corretto.crypto.provider.registerEdKeyFactory";

  public static final Provider PROVIDER = loadProvider();

  private Corretto() {}

  private static Provider loadProvider() {
    Throwable error = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (error != null) {
      throw new IllegalStateException(
          "cannot load the native cryptography library; it needs Linux on x86-64 with glibc",
          error);
    }
    // A second instance repeats the self-tests, which the launchers avoid by setting the property.
    if (AmazonCorrettoCryptoProvider.INSTANCE.getService("KeyFactory", "Ed25519") != null) {
      return AmazonCorrettoCryptoProvider.INSTANCE;
    }
    // The shared instance belongs to the application, and has read its own settings by now.
    String previous = System.setProperty(KEY_FACTORY_PROPERTY, "true");
    try {
      return new AmazonCorrettoCryptoProvider();
    } finally {
      if (previous == null) {
        System.clearProperty(KEY_FACTORY_PROPERTY);
      } else {
        System.setProperty(KEY_FACTORY_PROPERTY, previous);
      }
    }
  }
}
