import { getKeyInfo, type WalletKeys } from "@tarnwell/sdk";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import { InputError } from "../messages.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD, parseKeyFileInput } from "./inputs.js";
import {
  abbreviateKey,
  createEncryptedKey,
  downloadKeyFile,
  findOwnRecoveryKey,
  listUnsavedKeys,
  recordOwnRecoveryKey,
  storeUnsavedKey,
  type UnlockedKey,
} from "./key-files.js";
import { finishRotation, KEY_CHANGE_EFFECTS, startRotation } from "./key-rotation.js";
import { FORM_TIMEOUT_MS, requireCompleted, type Session } from "./session.js";

const MAX_NAME_CHARACTERS = 40;

interface Props {
  session: Session;
  keys: WalletKeys;
  onKey(key: UnlockedKey): void;
}

function parseName(text: string): string {
  const name = text.trim();
  if (name === "" || name.length > MAX_NAME_CHARACTERS)
    throw new InputError(`Enter a name of at most ${MAX_NAME_CHARACTERS} characters.`);
  return name;
}

function RecoveryKey({ session, keys: { recoveryKey } }: Omit<Props, "onKey">) {
  const { wallet, storage, keyFile } = session;
  const isOwn = findOwnRecoveryKey(storage, wallet.address, recoveryKey) !== undefined;
  const isUnsaved = listUnsavedKeys(storage, wallet.address).some(
    ({ role }) => role === "recovery",
  );
  const status = recoveryKey
    ? isOwn
      ? isUnsaved
        ? "not saved yet"
        : "set"
      : "not confirmed as yours"
    : isUnsaved
      ? "pending"
      : "not set";
  return (
    <details id="recovery-key">
      <summary>
        Recovery key{" "}
        <span class={`status ${status === "set" ? "serving" : "degraded"}`}>{status}</span>
      </summary>
      <p class="muted">
        It replaces a lost or stolen wallet key: import its file on this page. Only the recovery key
        can replace itself. Without one, a thief who gets the wallet key can set it.
      </p>
      {status === "pending" && <p>You get its file as soon as the ledger has accepted it.</p>}
      {status === "not set" && (
        <Form
          fields={NEW_PASSPHRASE_FIELDS}
          submitLabel="Create recovery key"
          onSubmit={async ({ newPassphrase }) => {
            const newKey = await createEncryptedKey(wallet.address, "recovery", newPassphrase);
            storage.requireKeyFile(keyFile);
            storeUnsavedKey(storage, newKey.keyFile);
            scrollTo(0, 0);
          }}
        />
      )}
      {recoveryKey && !isOwn && (
        <Form
          fields={{
            file: {
              label: "Recovery key file",
              hint: "It is not decrypted, stored or sent.",
              type: "file",
              parse: parseKeyFileInput,
            },
          }}
          submitLabel="Confirm"
          onSubmit={({ file }) => {
            if (file.publicKey !== recoveryKey) {
              throw new InputError(
                `This is key ${abbreviateKey(file.publicKey)}, and the wallet's recovery key is ${abbreviateKey(recoveryKey)}.`,
              );
            }
            recordOwnRecoveryKey(storage, recoveryKey);
          }}
        />
      )}
    </details>
  );
}

function ViewKeys({ session, keys: { viewKeys } }: Omit<Props, "onKey">) {
  const { wallet, storage, keyFile, signal } = session;
  const options = { signal, timeoutMs: FORM_TIMEOUT_MS };

  /** The file is downloaded last, so that no file exists of a key that does not work. */
  async function addViewKey(name: string, passphrase: string) {
    const newKey = await createEncryptedKey(wallet.address, "view", passphrase);
    const { publicKey } = getKeyInfo(newKey.key);
    storage.requireKeyFile(keyFile);
    storage.saveRecord("key-name", publicKey, `${name} (its file was never saved)`);
    requireCompleted(await wallet.addViewKey(newKey.key, options));
    downloadKeyFile(newKey.keyFile, name);
    storage.saveRecord("key-name", publicKey, name);
  }

  async function revokeViewKey(publicKey: string) {
    requireCompleted(await wallet.revokeViewKey(publicKey, options));
    storage.removeRecord("key-name", publicKey);
  }

  return (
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
            <bdi class="memo">
              {storage.loadRecord("key-name", publicKey) ?? "Created elsewhere"}
            </bdi>
            <code title={publicKey}>{abbreviateKey(publicKey)}</code>
            <ActionButton onClick={() => revokeViewKey(publicKey)}>Revoke</ActionButton>
          </li>
        ))}
      </ul>
      <Form
        fields={{
          name: {
            label: "Name",
            hint: "Who gets it. Only this browser and the file's name show it.",
            parse: parseName,
          },
          ...NEW_PASSPHRASE_FIELDS,
        }}
        submitLabel="Create and download view key"
        onSubmit={({ name, newPassphrase }) => addViewKey(name, newPassphrase)}
      />
    </details>
  );
}

export function KeysPanel({ session, keys, onKey }: Props) {
  const { storage } = session;

  async function replaceKey(passphrase: string) {
    const isNewKey = storage.loadKeyFile("next-key") === undefined;
    if (isNewKey) await startRotation(session, passphrase);
    const nextKeyFile = storage.loadKeyFile("next-key") as string;
    onKey(await finishRotation(session, nextKeyFile, passphrase, isNewKey));
  }

  return (
    <section id="keys" class="wide">
      <h2>Keys</h2>
      <RecoveryKey session={session} keys={keys} />
      <ViewKeys session={session} keys={keys} />
      <details id="replace-key">
        <summary>
          Replace the wallet key{" "}
          {storage.loadKeyFile("next-key") && <span class="status degraded">pending</span>}
        </summary>
        <p class="muted">
          Do this if someone may have a copy of it. The address, money and history stay. Older key
          files and all view keys stop working, so keep the new file that is downloaded.
        </p>
        <p class="notice">{KEY_CHANGE_EFFECTS}</p>
        <Form
          fields={{ passphrase: PASSPHRASE_FIELD }}
          submitLabel="Replace key"
          onSubmit={({ passphrase }) => replaceKey(passphrase)}
        />
      </details>
    </section>
  );
}
