import {
  createKey,
  formatKeyFile,
  type NetworkClient,
  parseKeyFile,
  Wallet,
  type WalletKey,
} from "@tarnwell/sdk";
import { useMemo, useState } from "preact/hooks";
import { formatError, formatExact } from "../formatting.js";
import type { Overview } from "../overview.js";
import { downloadJson } from "./download.js";
import { HistoryTable, useHistory } from "./history.js";
import { PaymentForm } from "./payment-form.js";
import { WalletStorage } from "./wallet-storage.js";

const MAX_KEY_FILE_BYTES = 4096;

export function WalletPage({ overview, client }: { overview: Overview; client: NetworkClient }) {
  const storage = useMemo(() => new WalletStorage(overview.network_id), [overview.network_id]);
  const [{ key, error }, setState] = useState<{ key?: WalletKey; error?: unknown }>(() => {
    try {
      return { key: storage.loadKey() };
    } catch (error) {
      return { error };
    }
  });

  async function adoptKey(obtainKey: () => Promise<WalletKey>) {
    try {
      const key = await obtainKey();
      if (!overview.ledgers[key.ledger])
        throw new Error(`This network has no ledger ${key.ledger}.`);
      storage.saveKey(key);
      setState({ key });
    } catch (error) {
      setState({ error });
    }
  }

  if (key) {
    const removeKey = () => {
      if (!confirm("Without its key file, this wallet's balance is lost for good. Remove the key?"))
        return;
      storage.removeKey(key);
      setState({});
    };
    return (
      <OpenWallet
        walletKey={key}
        overview={overview}
        client={client}
        storage={storage}
        onRemove={removeKey}
      />
    );
  }
  return (
    <div class="wallet">
      <section>
        <h2>Create a wallet</h2>
        <form
          onSubmit={(event) => {
            event.preventDefault();
            const ledger = Number(new FormData(event.currentTarget).get("ledger"));
            adoptKey(async () => createKey(ledger));
          }}
        >
          <label>
            Ledger
            <select name="ledger">
              {overview.ledgers.map(({ id, fee }) => (
                <option key={id} value={id}>{`Ledger ${id}, fee ${formatExact(fee)}`}</option>
              ))}
            </select>
          </label>
          <button type="submit" class="primary">
            Create wallet
          </button>
        </form>
        <p class="muted">
          The key is generated and stored in this browser, and is never sent anywhere.
        </p>
      </section>
      <section>
        <h2>Import a wallet</h2>
        <label>
          Key file
          <input
            type="file"
            onChange={({ currentTarget }) => {
              const file = currentTarget.files?.[0];
              if (file)
                adoptKey(async () => parseKeyFile(await file.slice(0, MAX_KEY_FILE_BYTES).text()));
            }}
          />
        </label>
        <p class="muted">
          A file from this page or from <code>tarnwell wallet create</code>.
        </p>
      </section>
      {error !== undefined && (
        <p class="error" role="alert">
          {formatError(error)}
        </p>
      )}
    </div>
  );
}

interface OpenWalletProps {
  walletKey: WalletKey;
  overview: Overview;
  client: NetworkClient;
  storage: WalletStorage;
  onRemove(): void;
}

function OpenWallet({ walletKey, overview, client, storage, onRemove }: OpenWalletProps) {
  const wallet = useMemo(() => new Wallet(client, walletKey), [client, walletKey]);
  const history = useHistory(wallet);
  return (
    <div class="wallet">
      <section>
        <h2>
          Balance{" "}
          <small>
            {history.balance === undefined
              ? "waiting for the ledger"
              : `verified, ledger ${wallet.ledger}`}
          </small>
        </h2>
        <p id="balance">{history.balance === undefined ? "–" : formatExact(history.balance)}</p>
        {history.error !== undefined && (
          <p class="error" role="alert">
            {formatError(history.error)}
          </p>
        )}
        <h3>Address</h3>
        <code id="address">{wallet.address}</code>
        {history.balance === 0n && (
          <p class="muted">
            On a local cluster, fund it with{" "}
            <code>tarnwell cluster fund --dir DIR --to ADDRESS --amount 1000</code>
          </p>
        )}
        <p class="controls">
          <button
            type="button"
            onClick={() => downloadJson("wallet-key.json", formatKeyFile(walletKey))}
          >
            Download key file
          </button>
          <button type="button" onClick={onRemove}>
            Remove key
          </button>
        </p>
        <p class="muted">Keep the key file: clearing this site's data deletes the key.</p>
      </section>
      <PaymentForm
        wallet={wallet}
        storage={storage}
        fee={BigInt(overview.ledgers[wallet.ledger]?.fee ?? 0)}
      />
      <HistoryTable history={history} />
    </div>
  );
}
