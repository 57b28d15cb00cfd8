import { parseAddress } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { isUnauthorized } from "../messages.js";
import type { Session } from "./session.js";

const RETRY_DELAY_MS = 5000;

/**
 * A replaced key keeps the grants and holds that it received on a ledger until that ledger knows its
 * successor, and a rotation can end before then. Announces the key until every ledger has confirmed
 * it, once per browser. Returns whether an attempt has left a ledger unconfirmed.
 */
export function useKeyAnnouncement({ wallet, storage, signal }: Session): boolean {
  const [isUnconfirmed, setUnconfirmed] = useState(false);
  useEffect(() => {
    const { role, publicKey, address } = wallet;
    if (role !== "signing" || publicKey === parseAddress(address).key) return;
    async function announceKey() {
      if (signal.aborted) return;
      if (storage.loadRecord("announced-key", publicKey) !== undefined)
        return setUnconfirmed(false);
      const { detail } = await wallet.announceKey({ signal });
      if (detail === undefined) {
        setUnconfirmed(false);
        return storage.saveRecord("announced-key", publicKey, "");
      }
      // A key that was itself replaced can announce nothing.
      const isReplaced = await wallet
        .getBalance({ signal, timeoutMs: RETRY_DELAY_MS })
        .then(() => false, isUnauthorized);
      setUnconfirmed(!isReplaced);
      if (!isReplaced) setTimeout(announceKey, RETRY_DELAY_MS);
    }
    announceKey();
  }, [wallet]);
  return isUnconfirmed;
}
