import { NetworkClient } from "@tarnwell/sdk";
import { render } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { Explorer } from "./explorer/explorer.js";
import { useOverview } from "./overview.js";
import { WalletPage } from "./wallet/wallet-page.js";

function App() {
  const { overview, isConnected } = useOverview();
  const [isWalletShown, setWalletShown] = useState(location.hash === "#wallet");
  useEffect(
    () => addEventListener("hashchange", () => setWalletShown(location.hash === "#wallet")),
    [],
  );
  // The chain serves this page's code, so taking its key from the same origin adds no trust.
  const client = useMemo(
    () =>
      overview &&
      new NetworkClient({
        version: 1,
        networkId: overview.network_id,
        chainKey: overview.chain_key,
        chainUrl: location.origin,
        blockIntervalMs: overview.block_interval_ms,
      }),
    [overview?.network_id],
  );
  return (
    <>
      <header>
        <h1>Tarnwell</h1>
        <nav>
          <a href="#explorer" aria-current={!isWalletShown && "page"}>
            Explorer
          </a>
          <a href="#wallet" aria-current={isWalletShown && "page"}>
            Wallet
          </a>
        </nav>
        <span class={isConnected ? "muted" : "error"}>
          {isConnected
            ? overview && `network ${overview.network_id.slice(0, 12)}`
            : "The chain does not answer. Payments do not need it."}
        </span>
      </header>
      {overview && client && (
        // The wallet stays mounted, so its payments keep running. The explorer polls only while shown.
        <main key={overview.network_id}>
          {!isWalletShown && <Explorer overview={overview} client={client} />}
          <div hidden={!isWalletShown}>
            <WalletPage overview={overview} client={client} />
          </div>
        </main>
      )}
    </>
  );
}

render(<App />, document.body);
