import {
  createKey,
  decryptKeyFile,
  encryptKeyFile,
  inspectKeyFile,
  type NetworkClient,
  Wallet,
  type WalletKey,
} from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { Form, readTextFile } from "../form.js";
import { formatExact } from "../formatting.js";
import { InputError } from "../messages.js";
import type { LedgerSummary } from "../overview.js";
import { Term } from "../terms.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD, parseRecipient } from "./inputs.js";
import { createDownloadedKey, requireCompleted, type UnlockedKey } from "./session.js";

interface Props {
  client: NetworkClient;
  ledgers: LedgerSummary[];
  /** Stores the encrypted file, and opens its wallet. */
  onKey(key: UnlockedKey): void;
}

export async function encryptKey(key: WalletKey, passphrase: string): Promise<UnlockedKey> {
  return { key, keyFile: await encryptKeyFile(key, passphrase) };
}

function ImportedKeyForm({ keyFile, client, onKey }: Omit<Props, "ledgers"> & { keyFile: string }) {
  const { address, role, isEncrypted } = inspectKeyFile(keyFile);
  const passphraseField = { ...PASSPHRASE_FIELD, label: "The file's passphrase" };
  if (role === "recovery") {
    return (
      <>
        <p class="notice">
          This is the recovery key of <code>{address}</code>. Recovering creates and downloads a new
          wallet key. The old one and all view keys stop working. The recovery key is not stored.
        </p>
        <Form<{ passphrase?: string; newPassphrase: string; repeatedPassphrase: unknown }>
          fields={{ ...(isEncrypted && { passphrase: passphraseField }), ...NEW_PASSPHRASE_FIELDS }}
          submitLabel="Recover wallet"
          onSubmit={async ({ passphrase = "", newPassphrase }) => {
            const recovery = new Wallet(client, await decryptKeyFile(keyFile, passphrase));
            await recovery.getBalance();
            const newKey = await createDownloadedKey(address, "signing", newPassphrase);
            requireCompleted(await recovery.rotateKey(newKey.key));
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
      onSubmit={async ({ passphrase }) =>
        onKey({ key: await decryptKeyFile(keyFile, passphrase), keyFile })
      }
    />
  ) : (
    <Form
      fields={NEW_PASSPHRASE_FIELDS}
      submitLabel="Import wallet"
      onSubmit={async ({ newPassphrase }) =>
        onKey(await encryptKey(await decryptKeyFile(keyFile, ""), newPassphrase))
      }
    />
  );
}

export function WalletSetup({ client, ledgers, onKey }: Props) {
  const [importedFile, setImportedFile] = useState<string>();
  async function parseKeyFileInput(text: string, input: HTMLInputElement): Promise<string> {
    const keyFile = await readTextFile(text, input);
    if (keyFile === undefined) throw new InputError("Choose a file.");
    let address: string;
    try {
      ({ address } = inspectKeyFile(keyFile));
    } catch {
      throw new InputError("This is not a wallet's key file.");
    }
    parseRecipient(address, ledgers.length);
    return keyFile;
  }
  const ledgerOptions = ledgers.map(({ id, fee, health }): [string, string] => [
    `${id}`,
    `Ledger ${id}: fee ${formatExact(fee)}, ${health}`,
  ]);
  return (
    <div class="wallet">
      <section id="create">
        <h2>Create a wallet</h2>
        <p class="muted">
          Choose the <Term name="ledger">ledger</Term> that holds it. The key is created and stored
          in this browser, and is never sent anywhere.
        </p>
        <Form
          fields={{
            ledger: { label: "Ledger", options: ledgerOptions, parse: Number },
            ...NEW_PASSPHRASE_FIELDS,
          }}
          submitLabel="Create wallet"
          onSubmit={async ({ ledger, newPassphrase }) =>
            onKey(await encryptKey(createKey(ledger), newPassphrase))
          }
        />
      </section>
      <section id="import">
        <h2>Import or recover a wallet</h2>
        <p class="muted">
          Use a wallet key, a view key or a recovery key, from this page or from the command line.
        </p>
        {importedFile === undefined ? (
          <Form
            fields={{ keyFile: { label: "Key file", type: "file", parse: parseKeyFileInput } }}
            submitLabel="Continue"
            onSubmit={({ keyFile }) => setImportedFile(keyFile)}
          />
        ) : (
          <>
            <ImportedKeyForm keyFile={importedFile} client={client} onKey={onKey} />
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
