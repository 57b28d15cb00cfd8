// The wallet's available balance, grants and holds. Creating or ending a grant adds no history entry,
// so they are polled.
import type { WalletGrants } from "@tarnwell/sdk";
import { createContext } from "preact";
import { useContext, useEffect, useMemo, useState } from "preact/hooks";
import { isUnauthorized } from "../messages.js";
import type { Session } from "./session.js";

const REVIEW_POLL_INTERVAL_MS = 1000;
const POLLS_PER_BLOCK_WITH_GRANTS = 5;

interface FundsState {
  /** Absent until the ledger has answered, and once the key has lost its access. */
  funds?: WalletGrants;
  /** Starts another read as soon as none is in flight. */
  refreshFunds(): void;
}

export const FundsContext = createContext<FundsState>({ refreshFunds() {} });

/** Polls while isOpen, and also reads when newestSequence changes. One read is in flight. */
export function useFundsPoller(
  { wallet, client, signal }: Session,
  isOpen: boolean,
  newestSequence: bigint | undefined,
): FundsState {
  const [funds, setFunds] = useState<WalletGrants>();
  const poller = useMemo(() => ({ endDelay() {} }), []);
  const refreshFunds = () => poller.endDelay();
  useEffect(refreshFunds, [newestSequence]);
  useEffect(() => {
    let isStopped = !isOpen;
    async function pollFunds() {
      let hasGrants = false;
      while (!isStopped && !signal.aborted) {
        const refresh = new Promise<void>((resolve) => {
          poller.endDelay = resolve;
        });
        try {
          const current = await wallet.getGrants({ signal });
          hasGrants = current.grants.length > 0;
          setFunds(current);
        } catch (error) {
          // The balance's read reports the same failures.
          if (isUnauthorized(error)) setFunds(undefined);
        }
        const pollCount = hasGrants && !document.hidden ? POLLS_PER_BLOCK_WITH_GRANTS : 1;
        const timer = setTimeout(poller.endDelay, client.network.blockIntervalMs / pollCount);
        await refresh;
        clearTimeout(timer);
      }
    }
    pollFunds();
    return () => {
      isStopped = true;
    };
  }, [wallet, isOpen]);
  return { funds, refreshFunds };
}

/** For a component on which the user decides a payment: reads at once, and then every second. */
export function useCurrentFunds(): WalletGrants | undefined {
  const { funds, refreshFunds } = useContext(FundsContext);
  useEffect(() => {
    refreshFunds();
    const timer = setInterval(() => document.hidden || refreshFunds(), REVIEW_POLL_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  return funds;
}
