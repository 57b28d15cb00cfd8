package org.tarnwell.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.Provider;

/** Loads the Amazon Corretto Crypto Provider once, without registering it for the whole JVM. */
final class Corretto {
  static final Provider PROVIDER = loadProvider();

  private Corretto() {}

  private static Provider loadProvider() {
    // Read when the provider class initializes. Without it, every signature converts its key.
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    Throwable error = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (error != null) {
      throw new IllegalStateException(
          "cannot load the native cryptography library; it needs Linux on x86-64 with glibc",
          error);
    }
    return AmazonCorrettoCryptoProvider.INSTANCE;
  }
}
