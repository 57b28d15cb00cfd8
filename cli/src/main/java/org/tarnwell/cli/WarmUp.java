package org.tarnwell.cli;

import java.util.List;
import org.tarnwell.client.transport.JdkTransport;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Batch;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.SignedFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Initializes what a wallet command needs on idle cores, while its arguments are parsed. */
final class WarmUp {
  private WarmUp() {}

  static void startThreads() {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      for (Runnable task :
          List.<Runnable>of(
              WarmUp::loadCryptography,
              WarmUp::loadJsonAndHttp,
              WarmUp::generateRouteCodecs,
              WarmUp::generateCallCodecs)) {
        // The command meets the same failure, and reports it.
        Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {}).start(task);
      }
    }
  }

  private static void loadCryptography() {
    SignatureScheme.KeyPair keys =
        Ed25519.SCHEME.deriveKeyPair(new byte[SignatureScheme.SEED_LENGTH]);
    byte[] message = new byte[1];
    var _ = Ed25519.SCHEME.verifySignature(keys.getPublicKey(), message, keys.signMessage(message));
  }

  private static void loadJsonAndHttp() {
    PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    Json.readValue(
        NetworkDescriptor.class,
        Json.writeValue(new NetworkDescriptor(NetworkDescriptor.VERSION, Hash.ZERO, key, "", 1)));
    new JdkTransport().close();
  }

  private static void generateRouteCodecs() {
    List.of(
            SignedFact.class,
            ChainFact.class,
            ChainFact.Route.class,
            LedgerRecord.class,
            Vault.class,
            EpochRecord.class,
            Seat.class,
            OperatorRecord.class,
            Header.class,
            Totals.class,
            Attestation.class)
        .forEach(Encoding::prepareCodec);
  }

  private static void generateCallCodecs() {
    List.of(
            Request.class,
            Action.class,
            Action.Transfer.class,
            SignedRequest.class,
            Batch.class,
            LedgerCall.class,
            Call.class,
            Call.Submit.class,
            Batch.Item.class,
            Answer.class,
            Answer.Outcome.class,
            ResultProof.class,
            Result.class,
            HeaderProof.class,
            QuorumProof.Certificate.class)
        .forEach(Encoding::prepareCodec);
  }
}
