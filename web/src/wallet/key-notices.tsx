import type { KeyRole, WalletKeys } from "@tarnwell/sdk";
import { useEffect } from "preact/hooks";
import { Form } from "../form.js";
import { InputError } from "../messages.js";
import { PASSPHRASE_FIELD, parseKeyFileInput } from "./inputs.js";
import { useKeyAnnouncement } from "./key-announcement.js";
import {
  confirmSavedKey,
  findOwnRecoveryKey,
  listUnsavedKeys,
  type UnlockedKey,
} from "./key-files.js";
import { finishRotation, PENDING_ROTATION_NOTICE } from "./key-rotation.js";
import { SaveKeyButtons } from "./save-key-buttons.js";
import type { Session } from "./session.js";

interface Props {
  session: Session;
  /** Absent until the ledger has answered. */
  keys?: WalletKeys;
  onKey(key: UnlockedKey): void;
}

/** Sends a stored recovery key to the ledger, and deletes it if the ledger names another. */
function useRecoveryKeySubmission({ wallet, storage, signal }: Session, keys?: WalletKeys) {
  const unsavedKey = listUnsavedKeys(storage, wallet.address).find(
    ({ role, publicKey }) => role === "recovery" && publicKey !== keys?.recoveryKey,
  );
  useEffect(() => {
    if (!keys || !unsavedKey || wallet.role !== "signing") return;
    if (keys.recoveryKey) return storage.removeRecord("unsaved-key", unsavedKey.publicKey);
    // Whatever the result, the wallet's proven keys show it. The next unlock repeats the request.
    const options = { signal, timeoutMs: Number.POSITIVE_INFINITY };
    storage
      .flushWrites()
      .then(() => wallet.setRecoveryKey(unsavedKey, options))
      .catch(() => {});
  }, [unsavedKey?.publicKey, keys === undefined, keys?.recoveryKey]);
}

function describeUnsavedKeyRisk(roles: KeyRole[], hasOwnRecoveryKey: boolean): string {
  if (!roles.includes("signing"))
    return "The recovery key exists only in this browser. Clearing its data would lose that key, and nothing can replace it.";
  return hasOwnRecoveryKey && !roles.includes("recovery")
    ? "The wallet key exists only in this browser. After clearing its data, you would need your recovery key's file to reach the money."
    : "They exist only in this browser, and clearing its data would lose the wallet's money for good.";
}

/** What the owner must do to keep the wallet. */
export function KeyNotices({ session, keys, onKey }: Props) {
  const { wallet, storage } = session;
  useRecoveryKeySubmission(session, keys);
  const isKeyUnconfirmed = useKeyAnnouncement(session);
  const nextKeyFile = storage.loadKeyFile("next-key");
  const unsavedKeys = listUnsavedKeys(storage, wallet.address)
    .filter(({ publicKey }) => publicKey === wallet.publicKey || publicKey === keys?.recoveryKey)
    .sort((left, right) => right.role.localeCompare(left.role));
  const hasOwnRecoveryKey =
    findOwnRecoveryKey(storage, wallet.address, keys?.recoveryKey) !== undefined;
  const hasUnknownRecoveryKey =
    wallet.role === "signing" && keys?.recoveryKey !== undefined && !hasOwnRecoveryKey;
  return (
    <>
      {unsavedKeys.length > 0 && (
        <section id="unsaved-keys" class="wide notice">
          <h2>Save your keys now</h2>
          {keys &&
            describeUnsavedKeyRisk(
              unsavedKeys.map(({ role }) => role),
              hasOwnRecoveryKey,
            )}{" "}
          The wallet key's file opens with the passphrase that unlocks this wallet.{" "}
          {keys?.recoveryKey &&
            "The recovery key replaces a lost or stolen wallet key, so keep its file offline and apart from the other. That file keeps the passphrase that it was created with, also after a recovery."}
          <SaveKeyButtons keys={unsavedKeys} />
          <Form
            fields={{
              file: {
                label: "Saved file",
                hint: "A download can fail unnoticed, so choose each file here after you save it. Until then, this browser keeps its key.",
                type: "file",
                parse: parseKeyFileInput,
              },
            }}
            submitLabel="Check the file"
            onSubmit={({ file }) => {
              if (!confirmSavedKey(storage, file.keyFile))
                throw new InputError("This is not one of the files above, or it was changed.");
            }}
          />
        </section>
      )}
      {nextKeyFile !== undefined && (
        <section id="pending-rotation" class="wide notice">
          <p role="alert">{PENDING_ROTATION_NOTICE}</p>
          <Form
            fields={{ passphrase: PASSPHRASE_FIELD }}
            submitLabel="Finish the replacement"
            onSubmit={async ({ passphrase }) =>
              onKey(await finishRotation(session, nextKeyFile, passphrase))
            }
          />
        </section>
      )}
      {isKeyUnconfirmed && (
        <p id="unconfirmed-key" class="wide notice" role="alert">
          Some ledgers have not confirmed your new wallet key. Until they do, the old key can use
          the grants and holds that their wallets gave you. This page keeps telling them while the
          wallet is unlocked.
        </p>
      )}
      {hasUnknownRecoveryKey && (
        <p id="unknown-recovery-key" class="wide notice">
          This wallet has a recovery key that this browser has not seen. Whoever holds it can take
          the wallet, also after you replace the wallet key. If it is yours, confirm its file under
          Keys. If not, move your money to a new wallet now.
        </p>
      )}
    </>
  );
}
