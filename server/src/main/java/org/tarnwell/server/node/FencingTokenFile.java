package org.tarnwell.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.server.chain.FencingToken;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.DurableFiles;

/** The chain's newest token. It is outside the store, so it outlives the store's replacement. */
final class FencingTokenFile {
  private static final String FILE_NAME = "chain-fencing-token";

  private final Path file;
  private final NodeSettings settings;
  private final BooleanSupplier isReadingChain;
  private @Nullable FencingToken token;

  FencingTokenFile(Path dataDirectory, NodeSettings settings, BooleanSupplier isReadingChain) {
    this.file = dataDirectory.resolve(FILE_NAME);
    this.settings = settings;
    this.isReadingChain = isReadingChain;
    if (Files.notExists(file)) {
      return;
    }
    try {
      FencingToken stored = FencingToken.parseHex(Files.readString(file));
      if (!isAuthentic(stored)) {
        throw new IOException("the chain's key has not signed it");
      }
      token = stored;
    } catch (IOException | IllegalArgumentException | MalformedException exception) {
      Log.logWarning("fencing_token_unreadable", "file=" + file + " is ignored: " + exception);
      token = FencingToken.LOST;
    }
  }

  /** A restored node that has since reached the chain's tip shows another host by its blocks. */
  @Nullable FencingToken findToken() {
    return token == null && isReadingChain.getAsBoolean() ? FencingToken.LOST : token;
  }

  /** Returns once offered or a newer token is durable, and otherwise throws ApiException. */
  void storeToken(@Nullable FencingToken offered) {
    if (offered == null
        || (token != null && token.generation().value() >= offered.generation().value())) {
      return;
    }
    if (!isAuthentic(offered)) {
      throw new ApiException(
          ProblemCode.BAD_SIGNATURE, "the chain's key has not signed fencing_token");
    }
    try {
      Path draft = Files.writeString(file.resolveSibling(FILE_NAME + ".new"), offered.formatHex());
      DurableFiles.syncPath(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(file);
    } catch (IOException exception) {
      Log.logWarning("fencing_token_unwritable", "cannot write file=" + file + ": " + exception);
      throw new ApiException(ProblemCode.UNAVAILABLE, "this node cannot store fencing_token");
    }
    token = offered;
  }

  private boolean isAuthentic(FencingToken candidate) {
    return candidate.isSignedBy(settings.network().chainKey(), settings.verifier());
  }
}
