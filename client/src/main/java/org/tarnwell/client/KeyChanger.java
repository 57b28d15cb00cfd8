package org.tarnwell.client;

import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.WalletKeys;

/** The repeatable key changes of one wallet. Its methods block a virtual thread. */
record KeyChanger(
    NetworkClient client, WalletReader reader, RequestSender sender, PublicKey ownKey) {
  /** The result of a change that is in force already, so that nothing was sent. */
  private static final RequestResult UNCHANGED =
      new RequestResult(new UUID(0, 0), Status.COMPLETED, null, null, "");

  RequestResult openWallet(PublicKey recoveryKey) throws InterruptedException {
    RequestResult opening = Scheduler.awaitResult(sender.sendOpening(client.computeDeadlineNs()));
    if (opening.getReason() == Reason.ALREADY_OPEN) {
      if (recoveryKey.equals(readKeys(reader).recoveryKey())) {
        return UNCHANGED;
      }
    } else if (opening.status() != Status.COMPLETED) {
      return opening;
    }
    return setRecoveryKey(recoveryKey, reader);
  }

  /**
   * The change revokes its signer's right to repeat it, so laterReader checks whether a refused one
   * is in force.
   */
  RequestResult setRecoveryKey(PublicKey key, WalletReader laterReader)
      throws InterruptedException {
    RequestResult result;
    try {
      result = sendChange(new Action.SetRecoveryKey(key));
    } catch (ClientException exception) {
      if (exception.getCode() != ProblemCode.UNAUTHORIZED) {
        throw exception;
      }
      return confirmRecoveryKey(key, laterReader).orElseThrow(() -> exception);
    }
    return result.hasFailed() ? confirmRecoveryKey(key, laterReader).orElse(result) : result;
  }

  /** Returns nothing if the recovery key is not key, or laterReader has no access. */
  private Optional<RequestResult> confirmRecoveryKey(PublicKey key, WalletReader laterReader)
      throws InterruptedException {
    try {
      return key.equals(readKeys(laterReader).recoveryKey())
          ? Optional.of(UNCHANGED.markAsRepeat())
          : Optional.empty();
    } catch (ClientException exception) {
      return exception.getCode() == ProblemCode.UNAUTHORIZED
          ? Optional.empty()
          : Optional.of(RequestTracker.createUnknown(UNCHANGED.id(), null, exception));
    }
  }

  /** Throws for a file of another wallet or role, which no client would load for this purpose. */
  WalletReader createReader(KeyFile key, KeyFile.Role expectedRole) {
    if (key.role() != expectedRole || !reader.address().equals(key.getAddress())) {
      throw new IllegalArgumentException(
          "key has role=%s for wallet=%s; expected role=%s for wallet=%s"
              .formatted(key.role(), key.getAddress(), expectedRole, reader.address()));
    }
    return new WalletReader(
        reader.address(),
        new ReadKey(key.createSigner(client.getNetwork().networkId()), reader.address().ledger()),
        reader.outcomes());
  }

  RequestResult rotateKey(KeyFile newKey, boolean isNewKey, @Nullable PublicKey expectedRecoveryKey)
      throws InterruptedException {
    WalletReader newReader = createReader(newKey, KeyFile.Role.SIGNING);
    PublicKey publicKey = newKey.getPublicKey();
    RequestResult result = UNCHANGED;
    try {
      WalletKeys keys = readKeys(reader, newReader);
      if (keys.signingKey().equals(publicKey)) {
        return confirmEarlierRotation(newReader, newKey, expectedRecoveryKey);
      }
      requireRecoveryKey(keys, publicKey, expectedRecoveryKey);
      try {
        if (!isNewKey
            && SigningKeyHistory.readHistory(client, reader).getKeys().contains(publicKey)) {
          throw createReplacedKeyError(publicKey);
        }
        result = sendChange(new Action.SetSigningKey(publicKey));
      } catch (ClientException exception) {
        // An earlier call's request may have installed the key since the first read.
        if ((exception.getCode() != ProblemCode.UNAUTHORIZED
                && exception.getCode() != ProblemCode.CONFLICT)
            || !readKeys(reader, newReader).signingKey().equals(publicKey)) {
          throw exception;
        }
        return confirmEarlierRotation(newReader, newKey, expectedRecoveryKey);
      }
      if (result.status() == Status.COMPLETED) {
        result = result.withDetail(announceKey(newReader, newKey));
        // A thief may have named a recovery key since the first read.
        requireRecoveryKey(readKeys(newReader), publicKey, expectedRecoveryKey);
      } else if (result.status() != Status.UNKNOWN
          && readKeys(reader, newReader).signingKey().equals(publicKey)) {
        return confirmEarlierRotation(newReader, newKey, expectedRecoveryKey);
      }
      return result;
    } catch (ClientException exception) {
      if (exception.getCode() != ProblemCode.TIMEOUT) {
        throw exception;
      }
      return RequestTracker.createUnknown(result.id(), null, exception);
    }
  }

  static ClientException createReplacedKeyError(PublicKey key) {
    return new ClientException(
        ProblemCode.CONFLICT,
        "no key was revoked: key %s has been replaced, and may have been stolen. Rotate to a new key"
            .formatted(key));
  }

  /**
   * Returns the result of the first rotation to newKey, if that is the wallet's newest applied
   * request. A key that has signed since may have been stolen, and may have added view keys or
   * grants.
   */
  private RequestResult confirmEarlierRotation(
      WalletReader newReader, KeyFile newKeyFile, @Nullable PublicKey expectedRecoveryKey)
      throws InterruptedException {
    PublicKey newKey = newKeyFile.getPublicKey();
    String detail = announceKey(newReader, newKeyFile);
    requireRecoveryKey(readKeys(newReader), newKey, expectedRecoveryKey);
    Result.WalletEntry newest =
        SigningKeyHistory.readHistory(client, newReader).findUnusedInstallation(newKey);
    if (newest == null || hasGrantSince(newReader, newest)) {
      throw new ClientException(
          ProblemCode.CONFLICT,
          "no key was revoked: key %s is the signing key already, and has been in use. To replace it, rotate to a new key"
              .formatted(newKey));
    }
    return UNCHANGED.withId(newest.id()).withDetail(detail).markAsRepeat();
  }

  private String announceKey(WalletReader newReader, KeyFile newKey) throws InterruptedException {
    return new KeyAnnouncer(client, newReader, newKey.createSigner(client.getNetwork().networkId()))
        .announceKey();
  }

  /** A creation leaves no entry. The installation has ended every grant that is no hold. */
  private boolean hasGrantSince(WalletReader wallet, Result.WalletEntry installation)
      throws InterruptedException {
    return Scheduler.awaitResult(
            client.getGrantReader().readGrants(wallet, client.computeDeadlineNs()))
        .grants()
        .stream()
        .anyMatch(
            grant -> !grant.terms().isHold() || grant.createdMillis() > installation.timeMillis());
  }

  private void requireRecoveryKey(WalletKeys keys, PublicKey newKey, @Nullable PublicKey expected) {
    PublicKey actual = keys.recoveryKey();
    if (actual != null && !actual.equals(ownKey) && !actual.equals(expected)) {
      throw new UnexpectedRecoveryKeyException(actual, keys.signingKey().equals(newKey));
    }
  }

  /** After a rotation, the old signing key cannot read. */
  private WalletKeys readKeys(WalletReader oldReader, WalletReader newReader)
      throws InterruptedException {
    try {
      return readKeys(oldReader);
    } catch (ClientException exception) {
      if (exception.getCode() != ProblemCode.UNAUTHORIZED) {
        throw exception;
      }
      return readKeys(newReader);
    }
  }

  private WalletKeys readKeys(WalletReader wallet) throws InterruptedException {
    return Scheduler.awaitResult(client.readBalance(wallet)).state().getKeys();
  }

  private RequestResult sendChange(Action.KeyChange change) throws InterruptedException {
    return Scheduler.awaitResult(sender.sendKeyChange(change, client.computeDeadlineNs()));
  }
}
