import {
  decryptKeyFile,
  inspectKeyFile,
  type NetworkClient,
  parseKeyFile,
  Wallet,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import type { Overview } from "../overview.js";
import { removeFinishedAttempts } from "./attempts.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD } from "./inputs.js";
import { downloadKeyFile, encryptKey, listUnsavedKeys, type UnlockedKey } from "./key-files.js";
import { PENDING_ROTATION_NOTICE } from "./key-rotation.js";
import { OpenWallet } from "./open-wallet.js";
import type { Session } from "./session.js";
import { describeUnfinishedWork } from "./unfinished-work.js";
import { WalletSetup } from "./wallet-setup.js";
import { useStorageVersion, WalletStorage } from "./wallet-storage.js";

interface Props {
  overview: Overview;
  client: NetworkClient;
  parameters: URLSearchParams;
}

function findKeyInfo(keyFile: string) {
  try {
    return inspectKeyFile(keyFile);
  } catch {
    return undefined;
  }
}

export function WalletPage(props: Props) {
  const [storage, setStorage] = useState<WalletStorage>();
  useEffect(() => {
    WalletStorage.openStorage(props.overview.network_id).then(setStorage);
  }, []);
  return storage ? <StoredWallet {...props} storage={storage} /> : null;
}

function StoredWallet({
  overview,
  client,
  parameters,
  storage,
}: Props & { storage: WalletStorage }) {
  const [unlocked, setUnlocked] = useState<UnlockedKey>();
  useStorageVersion(storage);
  const keyFile = storage.loadKeyFile();
  // Another tab has removed or replaced the key.
  if (unlocked && unlocked.keyFile !== keyFile) setUnlocked(undefined);
  const controller = useMemo(() => new AbortController(), [unlocked]);
  useEffect(() => () => controller.abort(), [controller]);
  useEffect(() => {
    // Otherwise a browser may evict the keys. A page without TLS has no navigator.storage.
    if (unlocked) navigator.storage?.persist?.();
  }, [unlocked]);
  const session = useMemo<Session | undefined>(
    () =>
      unlocked && {
        wallet: new Wallet(client, unlocked.key),
        keyFile: unlocked.keyFile,
        client,
        storage,
        signal: controller.signal,
      },
    [controller],
  );

  function storeKey(newKey: UnlockedKey) {
    storage.replaceKeyFile(keyFile, newKey.keyFile);
    setUnlocked(newKey);
  }

  if (keyFile === undefined)
    return <WalletSetup {...{ client, storage }} ledgers={overview.ledgers} onKey={storeKey} />;
  const info = findKeyInfo(keyFile);
  const address = info?.address ?? "";
  const nextKeyFile = storage.loadKeyFile("next-key");

  function removeKey() {
    // Another signing key is that of an unfinished recovery, and may be the wallet's current one.
    const unsavedKeys = listUnsavedKeys(storage, address).filter(
      ({ role, publicKey }) => role !== "signing" || publicKey === info?.publicKey,
    );
    const sentences = [
      describeUnfinishedWork(storage, address),
      nextKeyFile && PENDING_ROTATION_NOTICE,
      ...unsavedKeys.map(
        ({ role }) =>
          `You have not checked a saved file of the ${role === "signing" ? "wallet" : role} key.`,
      ),
      "Without its key file or a recovery key, this wallet's money is lost for good. Remove the key?",
    ];
    if (!confirm(sentences.filter(Boolean).join("\n\n"))) return;
    storage.replaceKeyFile(keyFile, undefined);
    storage.replaceKeyFile(nextKeyFile, undefined, "next-key");
    for (const { publicKey } of unsavedKeys) storage.removeRecord("unsaved-key", publicKey);
    removeFinishedAttempts(storage, address);
  }

  const keyControls = (
    <>
      {info && (
        <ActionButton onClick={() => downloadKeyFile(keyFile)}>
          Download {nextKeyFile && "old "}key file
        </ActionButton>
      )}
      {nextKeyFile && (
        <ActionButton onClick={() => downloadKeyFile(nextKeyFile)}>
          Download new key file
        </ActionButton>
      )}
      <ActionButton onClick={removeKey}>Remove key</ActionButton>
    </>
  );
  if (session?.keyFile === keyFile) {
    return (
      <OpenWallet
        key={keyFile}
        session={session}
        ledgers={overview.ledgers}
        parameters={parameters}
        onKey={setUnlocked}
      >
        <button type="button" onClick={() => setUnlocked(undefined)}>
          Lock
        </button>
        {keyControls}
      </OpenWallet>
    );
  }
  const notices = [
    nextKeyFile && PENDING_ROTATION_NOTICE,
    describeUnfinishedWork(storage, address),
  ].filter(Boolean);
  return (
    <div class="wallet">
      <section>
        <h2>{info?.isEncrypted ? "Unlock your wallet" : "Protect your wallet"}</h2>
        <p>
          {info ? (
            <code>{info.address}</code>
          ) : (
            "The stored key is damaged. Remove it, and import its key file."
          )}
        </p>
        {notices.map((notice) => (
          <p key={notice} class="notice">
            {notice}
          </p>
        ))}
        {info?.isEncrypted && (
          <Form
            fields={{ passphrase: PASSPHRASE_FIELD }}
            submitLabel="Unlock"
            onSubmit={async ({ passphrase }) =>
              setUnlocked({ key: await decryptKeyFile(keyFile, passphrase), keyFile })
            }
          />
        )}
        {info && !info.isEncrypted && (
          <>
            <p class="notice">
              This browser stores the key unencrypted. Choose a passphrase to continue.
            </p>
            <Form
              fields={NEW_PASSPHRASE_FIELDS}
              submitLabel="Encrypt key"
              onSubmit={async ({ newPassphrase }) =>
                storeKey(await encryptKey(parseKeyFile(keyFile), newPassphrase))
              }
            />
          </>
        )}
        <p class="controls">{keyControls}</p>
      </section>
    </div>
  );
}
