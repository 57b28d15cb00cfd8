import {
  createKeysForNewWallet,
  decryptKeyFile,
  inspectKeyFile,
  type NetworkClient,
  Wallet,
} from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { formatFee } from "../formatting.js";
import { InputError, isNotFound } from "../messages.js";
import type { LedgerSummary } from "../overview.js";
import { Term } from "../terms.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD, parseKeyFileInput } from "./inputs.js";
import {
  confirmSavedKey,
  createEncryptedKey,
  encryptKey,
  listUnsavedKeys,
  recordOwnRecoveryKey,
  storeUnsavedKey,
  type UnlockedKey,
} from "./key-files.js";
import { KEY_CHANGE_EFFECTS } from "./key-rotation.js";
import { SaveKeyButtons } from "./save-key-buttons.js";
import { FORM_TIMEOUT_MS, requireCompleted } from "./session.js";
import { describeUnfinishedWork } from "./unfinished-work.js";
import type { WalletStorage } from "./wallet-storage.js";

interface Props {
  client: NetworkClient;
  storage: WalletStorage;
  ledgers: LedgerSummary[];
  /** Stores the encrypted file, and opens its wallet. */
  onKey(key: UnlockedKey): void;
}

/** A key file does not name its network, so only the ledger can tell that it belongs here. */
async function decryptExistingKey(client: NetworkClient, keyFile: string, passphrase: string) {
  const key = await decryptKeyFile(keyFile, passphrase);
  await new Wallet(client, key).getBalance({ timeoutMs: FORM_TIMEOUT_MS }).catch((error) => {
    throw isNotFound(error)
      ? new InputError("This network has no such wallet. The file may be from another network.")
      : error;
  });
  return key;
}

/**
 * Recoveries in several tabs can apply and return in any order. If the wallet's key is stored
 * already, the ledger decides between it and recoveredFile, whose recovery has completed.
 */
async function removeReplacedKey(storage: WalletStorage, recovery: Wallet, recoveredFile: string) {
  const recoveredKey = inspectKeyFile(recoveredFile).publicKey;
  for (let keyFile = storage.loadKeyFile(); keyFile; keyFile = storage.loadKeyFile()) {
    const { address, role, publicKey } = inspectKeyFile(keyFile);
    if (address !== recovery.address || role !== "signing" || publicKey === recoveredKey) return;
    const { keys } = await recovery.getHistory({ limit: 0 });
    if (keys.signingKey !== recoveredKey) {
      storage.removeRecord("unsaved-key", recoveredKey);
      throw new InputError("A later recovery has replaced the key of this one.");
    }
    if (storage.loadKeyFile() !== keyFile) continue;
    storage.replaceKeyFile(keyFile, undefined);
    storage.removeRecord("unsaved-key", publicKey);
  }
}

/** Stores the key again whenever another tab removes it, until `recovery` has settled. */
async function retainKey<T>(storage: WalletStorage, keyFile: string, recovery: Promise<T>) {
  const { publicKey } = inspectKeyFile(keyFile);
  const restoreKey = () => {
    if (storage.loadRecord("unsaved-key", publicKey) === undefined)
      storeUnsavedKey(storage, keyFile);
  };
  addEventListener("storage", restoreKey);
  try {
    return await recovery;
  } finally {
    removeEventListener("storage", restoreKey);
    restoreKey();
  }
}

/**
 * A completed recovery has replaced the key of an interrupted one, or used the id that it signed. One
 * that still runs in another tab stores its key again.
 */
async function removeInterruptedKeys(
  storage: WalletStorage,
  recovery: Wallet,
  recoveredFile: string,
) {
  const recoveredKey = inspectKeyFile(recoveredFile).publicKey;
  const otherKeys = listUnsavedKeys(storage, recovery.address).filter(
    ({ role, publicKey }) => role === "signing" && publicKey !== recoveredKey,
  );
  if (otherKeys.length === 0) return;
  const page = await recovery.getHistory({ limit: 0, timeoutMs: FORM_TIMEOUT_MS }).catch(() => {});
  if (page?.keys.signingKey !== recoveredKey) return;
  for (const { publicKey } of otherKeys) storage.removeRecord("unsaved-key", publicKey);
}

function ImportedKeyForm(props: Omit<Props, "ledgers"> & { keyFile: string }) {
  const { keyFile, client, storage, onKey } = props;
  const { address, publicKey, role, isEncrypted } = inspectKeyFile(keyFile);
  const passphraseField = { ...PASSPHRASE_FIELD, label: "The file's passphrase" };
  if (role === "grant") {
    return (
      <p class="notice">
        This is the key of a grant or hold, which cannot open a wallet. Use it with the command line
        or an SDK.
      </p>
    );
  }
  if (role === "recovery") {
    return (
      <>
        <p class="notice">
          This is the recovery key of <code>{address}</code>. Recovering creates a new wallet key.
          The old one and all view keys stop working. The recovery key is not stored. The new
          passphrase is only for the new wallet key, and does not change the recovery key's file.
        </p>
        <p class="notice">{KEY_CHANGE_EFFECTS}</p>
        <Form<{ passphrase?: string; newPassphrase: string; repeatedPassphrase: unknown }>
          fields={{ ...(isEncrypted && { passphrase: passphraseField }), ...NEW_PASSPHRASE_FIELDS }}
          submitLabel="Recover wallet"
          onSubmit={async ({ passphrase = "", newPassphrase }) => {
            const recoveryKey = await decryptExistingKey(client, keyFile, passphrase);
            const newKey = await createEncryptedKey(address, "signing", newPassphrase);
            storage.requireKeyFile(undefined);
            recordOwnRecoveryKey(storage, publicKey);
            storeUnsavedKey(storage, newKey.keyFile);
            await storage.flushWrites();
            const recovery = new Wallet(client, recoveryKey);
            // Each submission generates a key, so a repeat never reinstalls an earlier one.
            const rotation = recovery.rotateKey(newKey.key, { isNewKey: true });
            requireCompleted(await retainKey(storage, newKey.keyFile, rotation));
            await removeInterruptedKeys(storage, recovery, newKey.keyFile);
            await removeReplacedKey(storage, recovery, newKey.keyFile);
            onKey(newKey);
          }}
        />
      </>
    );
  }
  return isEncrypted ? (
    <Form
      fields={{ passphrase: passphraseField }}
      submitLabel="Import wallet"
      onSubmit={async ({ passphrase }) => {
        onKey({ key: await decryptExistingKey(client, keyFile, passphrase), keyFile });
        confirmSavedKey(storage, keyFile);
      }}
    />
  ) : (
    <Form
      fields={NEW_PASSPHRASE_FIELDS}
      submitLabel="Import wallet"
      onSubmit={async ({ newPassphrase }) =>
        onKey(await encryptKey(await decryptExistingKey(client, keyFile, ""), newPassphrase))
      }
    />
  );
}

export function WalletSetup({ client, storage, ledgers, onKey }: Props) {
  const [importedFile, setImportedFile] = useState<string>();
  const unfinishedWork =
    importedFile && describeUnfinishedWork(storage, inspectKeyFile(importedFile).address);

  async function createWallet(ledger: number, passphrase: string) {
    const { key, recoveryKey } = createKeysForNewWallet(ledger);
    const newKeys = await Promise.all([
      encryptKey(key, passphrase),
      encryptKey(recoveryKey, passphrase),
    ]);
    storage.requireKeyFile(undefined);
    for (const { keyFile } of newKeys) storeUnsavedKey(storage, keyFile);
    onKey(newKeys[0]);
  }

  const ledgerOptions = ledgers.map((ledger): [string, string] => [
    `${ledger.id}`,
    `Ledger ${ledger.id}: fee ${formatFee(ledger)}, ${ledger.health}`,
  ]);
  const unsavedKeys = listUnsavedKeys(storage);

  function removeUnsavedKeys() {
    if (
      !confirm(
        "If one of these keys is the wallet's, you will need its file or the recovery key. Remove them?",
      )
    )
      return;
    for (const { publicKey } of unsavedKeys) storage.removeRecord("unsaved-key", publicKey);
  }

  return (
    <div class="wallet">
      {unsavedKeys.length > 0 && (
        <section id="stored-keys" class="wide notice">
          <h2>A recovery has not finished</h2>
          Its new key may already be the wallet's. If the recovery was interrupted, repeat it, or
          save that key and import it.
          <SaveKeyButtons keys={unsavedKeys} />
          <p class="controls">
            <ActionButton onClick={removeUnsavedKeys}>Remove these keys</ActionButton>
          </p>
        </section>
      )}
      <section id="create">
        <h2>Create a wallet</h2>
        <p class="muted">
          Choose the <Term name="ledger">ledger</Term> that holds it. Its key and its recovery key
          are created in this browser, and are never sent anywhere.
        </p>
        <Form
          fields={{
            ledger: { label: "Ledger", options: ledgerOptions, parse: Number },
            ...NEW_PASSPHRASE_FIELDS,
          }}
          submitLabel="Create wallet"
          onSubmit={({ ledger, newPassphrase }) => createWallet(ledger, newPassphrase)}
        />
      </section>
      <section id="import">
        <h2>Import or recover a wallet</h2>
        <p class="muted">
          Use a wallet key, a view key or a recovery key, from this page or from the command line.
        </p>
        {importedFile === undefined ? (
          <Form
            fields={{ file: { label: "Key file", type: "file", parse: parseKeyFileInput } }}
            submitLabel="Continue"
            onSubmit={({ file }) => setImportedFile(file.keyFile)}
          />
        ) : (
          <>
            {unfinishedWork && <p class="notice">{unfinishedWork}</p>}
            <ImportedKeyForm keyFile={importedFile} {...{ client, storage, onKey }} />
            <p class="controls">
              <button type="button" onClick={() => setImportedFile(undefined)}>
                Choose another file
              </button>
            </p>
          </>
        )}
      </section>
    </div>
  );
}
