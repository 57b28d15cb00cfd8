import { NetworkClient } from "@tarnwell/sdk";
import { render } from "preact";
import { useMemo } from "preact/hooks";
import { useAgeMs } from "./age.js";
import { Explorer } from "./explorer/explorer.js";
import { formatDuration } from "./formatting.js";
import { useView } from "./location.js";
import { useOverview } from "./overview.js";
import { cancelRetargetedClicks } from "./repeated-clicks.js";
import { WalletPage } from "./wallet/wallet-page.js";
import { getWatchSignal } from "./wallet/watch-limit.js";

function ConnectionNotice({ answeredAtMs }: { answeredAtMs?: number }) {
  const ageMs = useAgeMs(answeredAtMs);
  return (
    <p class="notice" id="connection">
      <b role="alert">{navigator.onLine ? "The chain does not answer." : "You are offline."}</b>{" "}
      {answeredAtMs === undefined
        ? "The page starts when the connection is back."
        : `The explorer's figures are ${formatDuration(ageMs)} old. ${
            navigator.onLine
              ? "A payment to a ledger that this page has not contacted yet cannot be confirmed until the chain is back. Do not reload: the chain serves this page."
              : "No payment can be sent or confirmed until you are back online."
          }`}
    </p>
  );
}

function App() {
  const { overview, isConnected, answeredAtMs } = useOverview();
  const { page, parameters } = useView();
  // The chain serves this page's code, so taking its key from the same origin adds no trust.
  const client = useMemo(
    () =>
      overview &&
      new NetworkClient(
        {
          version: 1,
          networkId: overview.network_id,
          chainKey: overview.chain_key,
          chainUrl: location.origin,
          blockIntervalMs: overview.block_interval_ms,
        },
        { getWatchSignal },
      ),
    [overview?.network_id],
  );
  return (
    <>
      <header>
        <h1>Tarnwell</h1>
        <nav>
          <a href="#explorer" aria-current={page === "explorer" && "page"}>
            Explorer
          </a>
          <a href="#wallet" aria-current={page === "wallet" && "page"}>
            Wallet
          </a>
        </nav>
        <span class="muted">{overview && `network ${overview.network_id.slice(0, 8)}`}</span>
      </header>
      {!isConnected && <ConnectionNotice answeredAtMs={answeredAtMs} />}
      {overview && client && (
        // The wallet stays mounted, so its payments keep running. The explorer polls only while shown.
        <main key={overview.network_id}>
          {page === "explorer" && <Explorer {...{ overview, client, parameters }} />}
          <div hidden={page !== "wallet"}>
            <WalletPage {...{ overview, client, parameters }} />
          </div>
        </main>
      )}
    </>
  );
}

cancelRetargetedClicks();
render(<App />, document.body);
