import { inspectKeyFile, type NetworkClient, parseKeyFile, Wallet } from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form } from "../form.js";
import type { Overview } from "../overview.js";
import { downloadText } from "./download.js";
import { NEW_PASSPHRASE_FIELDS, PASSPHRASE_FIELD } from "./inputs.js";
import { OpenWallet } from "./open-wallet.js";
import { type Session, type UnlockedKey, unlockKey } from "./session.js";
import { encryptKey, WalletSetup } from "./wallet-setup.js";
import { WalletStorage } from "./wallet-storage.js";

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

export function WalletPage({ overview, client, parameters }: Props) {
  const storage = useMemo(() => new WalletStorage(overview.network_id), [overview.network_id]);
  const [unlocked, setUnlocked] = useState<UnlockedKey>();
  const [, setStorageVersion] = useState(0);
  const handleStorageChange = () => setStorageVersion((version) => version + 1);
  useEffect(() => {
    addEventListener("storage", handleStorageChange);
    return () => removeEventListener("storage", handleStorageChange);
  }, []);
  const keyFile = storage.loadKeyFile();
  // Another tab has removed or replaced the key.
  if (unlocked && unlocked.keyFile !== keyFile) setUnlocked(undefined);
  const controller = useMemo(() => new AbortController(), [unlocked]);
  useEffect(() => () => controller.abort(), [controller]);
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

  function removeKey() {
    if (
      !confirm(
        "Without its key file or a recovery key, this wallet's money is lost for good. Remove the key?",
      )
    )
      return;
    storage.replaceKeyFile(keyFile, undefined);
    storage.replaceKeyFile(storage.loadKeyFile("next-key"), undefined, "next-key");
    handleStorageChange();
  }

  if (keyFile === undefined)
    return <WalletSetup client={client} ledgers={overview.ledgers} onKey={storeKey} />;
  const keyControls = (
    <>
      <ActionButton onClick={() => downloadText("wallet-key.json", keyFile)}>
        Download key file
      </ActionButton>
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
  const info = findKeyInfo(keyFile);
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
        {info?.isEncrypted && (
          <Form
            fields={{
              passphrase: {
                ...PASSPHRASE_FIELD,
                hint: "Unfinished payments continue once you unlock.",
              },
            }}
            submitLabel="Unlock"
            onSubmit={async ({ passphrase }) =>
              setUnlocked(await unlockKey(client, storage, keyFile, passphrase))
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
