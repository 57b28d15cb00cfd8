import { decryptKeyFile, type WalletKeys } from "@tarnwell/sdk";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD } from "./inputs.js";
import {
  createDownloadedKey,
  requireCompleted,
  type Session,
  type UnlockedKey,
  unlockKey,
} from "./session.js";

interface Props {
  session: Session;
  keys: WalletKeys;
  onKey(key: UnlockedKey): void;
}

export function KeysPanel({ session, keys: { recoveryKey, viewKeys }, onKey }: Props) {
  const { wallet, client, storage, keyFile, signal } = session;

  async function addKey(role: "view" | "recovery", passphrase: string) {
    const { key } = await createDownloadedKey(wallet.address, role, passphrase);
    storage.requireKeyFile(keyFile);
    requireCompleted(
      await wallet[role === "view" ? "addViewKey" : "setRecoveryKey"](key, { signal }),
    );
  }

  async function replaceKey(passphrase: string) {
    await decryptKeyFile(keyFile, passphrase);
    if (storage.loadKeyFile("next-key") === undefined) {
      const nextKey = await createDownloadedKey(wallet.address, "signing", passphrase);
      storage.requireKeyFile(keyFile);
      storage.replaceKeyFile(undefined, nextKey.keyFile, "next-key");
    }
    onKey(await unlockKey(client, storage, keyFile, passphrase));
  }

  return (
    <section id="keys" class="wide">
      <h2>Keys</h2>
      <details id="recovery-key">
        <summary>
          Recovery key{" "}
          <span class={`status ${recoveryKey ? "serving" : "degraded"}`}>
            {recoveryKey ? "set" : "not set"}
          </span>
        </summary>
        <p class="muted">
          It replaces a lost or stolen wallet key: import its file on this page. Keep the file
          offline, apart from the wallet key. Only the recovery key can replace itself.
        </p>
        {!recoveryKey && (
          <Form
            fields={NEW_PASSPHRASE_FIELDS}
            submitLabel="Create and download recovery key"
            onSubmit={({ newPassphrase }) => addKey("recovery", newPassphrase)}
          />
        )}
      </details>
      <details id="view-keys">
        <summary>
          View keys <small>{viewKeys.length} active</small>
        </summary>
        <p class="muted">
          A view key lets an accountant or a shop's server see this wallet. It cannot pay.
        </p>
        <ul class="list">
          {viewKeys.map((publicKey) => (
            <li key={publicKey} class="controls">
              <code>{publicKey}</code>
              <ActionButton
                onClick={async () =>
                  requireCompleted(await wallet.revokeViewKey(publicKey, { signal }))
                }
              >
                Revoke
              </ActionButton>
            </li>
          ))}
        </ul>
        <Form
          fields={NEW_PASSPHRASE_FIELDS}
          submitLabel="Create and download view key"
          onSubmit={({ newPassphrase }) => addKey("view", newPassphrase)}
        />
      </details>
      <details id="replace-key">
        <summary>Replace the wallet key</summary>
        <p class="muted">
          Do this if someone may have a copy of it. The address, money and history stay. Older key
          files and all view keys stop working, so keep the new file that is downloaded.
        </p>
        <Form
          fields={{ passphrase: PASSPHRASE_FIELD }}
          submitLabel="Replace key"
          onSubmit={({ passphrase }) => replaceKey(passphrase)}
        />
      </details>
    </section>
  );
}
