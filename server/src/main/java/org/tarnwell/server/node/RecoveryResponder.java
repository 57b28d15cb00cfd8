package org.tarnwell.server.node;

import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.TimeUnit;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.server.chain.RecoveryAnswer;
import org.tarnwell.server.chain.RecoveryChallenge;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.HttpClientConnection;
import org.tarnwell.server.http.HttpConnector;
import org.tarnwell.server.runtime.CoreLoop;

/** Shows this node's newest block to a starting chain, which may not know the node's address. */
final class RecoveryResponder {
  private static final int MAX_RESPONSE_BYTES = 64 << 10;
  private static final int TIMEOUT_MS = 10_000;
  private static final int UPLOAD_TIMEOUT_MS = 30_000;
  private static final int PAUSE_MS = 1000;

  private final CoreLoop loop;
  private final HttpClientConnection connection;
  private final RecoveryBlocks recoveryBlocks;
  private final FencingTokenFile fencingTokenFile;
  private final Signer signer;
  private boolean isActive;

  RecoveryResponder(
      CoreLoop loop,
      HttpConnector connector,
      NodeSettings settings,
      RecoveryBlocks recoveryBlocks,
      FencingTokenFile fencingTokenFile) {
    this.loop = loop;
    this.connection = connector.createConnection(settings.network().chainUrl(), MAX_RESPONSE_BYTES);
    this.recoveryBlocks = recoveryBlocks;
    this.fencingTokenFile = fencingTokenFile;
    this.signer = settings.signer();
  }

  void onChainUnavailable() {
    if (!isActive) {
      isActive = true;
      requestChallenge(-1);
    }
  }

  /** Answers repeatedly while the chain's height rises above previousHeight. */
  private void requestChallenge(long previousHeight) {
    connection.sendGet(
        RecoveryChallenge.PATH,
        TIMEOUT_MS,
        response -> {
          RecoveryChallenge challenge = response.findValue(RecoveryChallenge.class);
          if (challenge == null || challenge.chainHeight() <= previousHeight) {
            pauseAnswers();
          } else {
            answerChallenge(challenge, previousHeight < 0);
          }
        });
  }

  private void answerChallenge(RecoveryChallenge challenge, boolean isFirstAnswer) {
    try {
      fencingTokenFile.storeToken(challenge.fencingToken());
    } catch (ApiException _) {
      pauseAnswers();
      return;
    }
    BlockPage page =
        recoveryBlocks.readPage(
            challenge.chainHeight() + 1, challenge.parent(), challenge.maxTimestampMs());
    RecoveryAnswer.Tip tip =
        new RecoveryAnswer.Tip(
            challenge.nonce(), signer.getPublicKey(), page.tipHeight(), System.currentTimeMillis());
    if (page.blocks().isEmpty()) {
      sendAnswer(tip, Bytes.EMPTY, this::pauseAnswers);
    } else if (isFirstAnswer) {
      // The chain must learn that this node is ahead even if the block's upload is slow or refused.
      sendAnswer(tip, Bytes.EMPTY, () -> answerChallenge(challenge, false));
    } else {
      sendAnswer(
          tip,
          Bytes.wrapArray(Encoding.encodeValue(SignedBlock.class, page.blocks().getFirst())),
          () -> requestChallenge(challenge.chainHeight()));
    }
  }

  private void sendAnswer(RecoveryAnswer.Tip tip, Bytes nextBlock, Runnable onResponse) {
    connection.sendRequest(
        HttpMethod.POST,
        RecoveryAnswer.PATH,
        Encoding.encodeValue(
            RecoveryAnswer.class,
            new RecoveryAnswer(
                tip, signer.signRecord(tip), nextBlock, fencingTokenFile.findToken())),
        nextBlock.equals(Bytes.EMPTY) ? TIMEOUT_MS : UPLOAD_TIMEOUT_MS,
        _ -> onResponse.run());
  }

  private void pauseAnswers() {
    connection.close();
    loop.runAfter(PAUSE_MS, TimeUnit.MILLISECONDS, () -> isActive = false);
  }
}
