import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import { Age } from "../age.js";
import { formatExact } from "../formatting.js";
import { describeError, isUnauthorized } from "../messages.js";
import type { LedgerSummary } from "../overview.js";
import { AttemptList } from "./attempt-list.js";
import { useAttempts } from "./attempts.js";
import { BatchPanel } from "./batch-panel.js";
import { FundsContext, useFundsPoller } from "./funds.js";
import { GrantsPanel } from "./grants-panel.js";
import { HistoryPanel } from "./history-panel.js";
import type { UnlockedKey } from "./key-files.js";
import { KeyNotices } from "./key-notices.js";
import { KeysPanel } from "./keys-panel.js";
import { PaymentForm } from "./payment-form.js";
import { RequestsPanel } from "./requests-panel.js";
import type { Session } from "./session.js";
import { Shareable } from "./shareable.js";
import { useWalletState } from "./wallet-state.js";
import { trackTabUse } from "./watch-limit.js";

interface Props {
  session: Session;
  ledgers: LedgerSummary[];
  parameters: URLSearchParams;
  /** Replaces the session's key after a rotation. */
  onKey(key: UnlockedKey): void;
  /** The buttons that lock, download and remove the key. */
  children: ComponentChildren;
}

export function OpenWallet({ session, ledgers, parameters, onKey, children }: Props) {
  const { wallet, client } = session;
  useEffect(trackTabUse, []);
  const state = useWalletState(session);
  const attempts = useAttempts(session);
  const { balance, verifiedAtMs, error } = state;
  const newestSequence = state.newestEntries.at(-1)?.sequence;
  const fundsState = useFundsPoller(session, balance !== undefined, newestSequence);
  const { funds } = fundsState;
  const ledger = ledgers[wallet.ledger];
  const fee = BigInt(ledger?.fee ?? 0);
  const isSigningKey = wallet.role === "signing";
  const canPay = isSigningKey && !isUnauthorized(error);
  return (
    <FundsContext.Provider value={fundsState}>
      <div class="wallet">
        <KeyNotices session={session} keys={state.keys} onKey={onKey} />
        <section>
          <h2>
            Balance{" "}
            <small id="balance-age">
              {verifiedAtMs === undefined ? (
                "waiting for the ledger"
              ) : (
                <>
                  checked{" "}
                  <Age
                    sinceMs={verifiedAtMs}
                    staleAfterMs={client.network.blockIntervalMs + 3000}
                  />
                </>
              )}
            </small>
          </h2>
          <p id="balance">{balance === undefined ? "–" : formatExact(balance)}</p>
          {funds && funds.available < funds.balance && (
            <p id="available">
              {formatExact(funds.available)} is available, and holds reserve{" "}
              {formatExact(funds.balance - funds.available)}.
            </p>
          )}
          {error !== undefined && (
            <p class="error" role="alert">
              {describeError(error)}
            </p>
          )}
          {ledger?.health === "stalled" && (
            <p class="notice">
              Your ledger is stalled, so payments wait. Your money stays where it is.
            </p>
          )}
          {!isSigningKey && (
            <p class="notice">This is a view key. It shows the wallet, and cannot pay.</p>
          )}
          <h3>
            Address{" "}
            <small>
              on <a href={`#explorer?ledger=${wallet.ledger}`}>ledger {wallet.ledger}</a>
            </small>
          </h3>
          {balance === undefined ? (
            <p class="notice">
              The address appears when the ledger confirms that the wallet is open. A payment to a
              wallet that is not open goes back to its sender.
            </p>
          ) : (
            <Shareable text={wallet.address} name="address" id="address" />
          )}
          {balance === 0n && (
            <p class="muted">
              On a local cluster, fund it with{" "}
              <code>tarnwell cluster fund --dir DIR --to ADDRESS --amount 1000</code>
            </p>
          )}
          <p class="controls">{children}</p>
        </section>
        {isSigningKey && (
          <section id="pay">
            {canPay ? (
              <PaymentForm
                key={parameters.get("pay")}
                {...{ session, ledgers, fee, attempts }}
                ledgerTimeMs={state.ledgerTimeMs ?? 0}
                initialRecipient={parameters.get("pay") ?? ""}
              />
            ) : (
              <>
                <h2>Pay</h2>
                <p class="notice">
                  This key was replaced, and cannot pay.{" "}
                  {session.storage.loadKeyFile("next-key")
                    ? "Finish the replacement above."
                    : "Remove it, and import the current key or the recovery key."}
                </p>
              </>
            )}
            <AttemptList session={session} attempts={attempts} />
          </section>
        )}
        <HistoryPanel
          session={session}
          newestEntries={state.newestEntries}
          isPending={state.isHistoryPending === true}
          fee={fee}
          onRefund={attempts.startAttempt}
        />
        {balance !== undefined && (
          <RequestsPanel session={session} newestEntries={state.newestEntries} />
        )}
        {canPay && (
          <BatchPanel
            session={session}
            ledgerCount={ledgers.length}
            fee={fee}
            newestEntries={state.newestEntries}
          />
        )}
        {funds?.grants[0] && (
          <GrantsPanel session={session} grants={funds.grants} canRevoke={canPay} />
        )}
        {canPay && state.keys && <KeysPanel session={session} keys={state.keys} onKey={onKey} />}
      </div>
    </FundsContext.Provider>
  );
}
