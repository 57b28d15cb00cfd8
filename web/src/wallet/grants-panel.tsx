import type { OpenGrant, WalletGrants } from "@tarnwell/sdk";
import { useEffect, useRef, useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { abbreviateKey } from "./key-files.js";
import { FORM_TIMEOUT_MS, requireCompleted, type Session } from "./session.js";

/**
 * Creating or ending a grant adds no entry, so it reads once per block, and when `balance` changes.
 * One read is in flight, however often that is.
 */
export function useGrants({ wallet, client, signal }: Session, balance: bigint | undefined) {
  const [walletGrants, setWalletGrants] = useState<WalletGrants>();
  const endDelay = useRef(() => {});
  useEffect(() => endDelay.current(), [balance]);
  const isOpen = balance !== undefined;
  useEffect(() => {
    let isStopped = !isOpen;
    async function pollGrants() {
      while (!isStopped && !signal.aborted) {
        const delay = new Promise<void>((resolve) => {
          endDelay.current = resolve;
          setTimeout(resolve, client.network.blockIntervalMs);
        });
        // The balance's read reports the same failures.
        const current = await wallet.getGrants({ signal }).catch(() => undefined);
        if (current && !isStopped) setWalletGrants(current);
        await delay;
      }
    }
    pollGrants();
    return () => {
      isStopped = true;
    };
  }, [wallet, isOpen]);
  return walletGrants;
}

function describeTerms({ terms, remainingAmount, heldAmount, periodEndsAt, expiresAt }: OpenGrant) {
  return [
    `${formatExact(remainingAmount)} of ${formatExact(terms.limit)} left.`,
    terms.isHold && `Reserves ${formatExact(heldAmount)} with fees.`,
    terms.maxAmount > 0n && `At most ${formatExact(terms.maxAmount)} per payment.`,
    periodEndsAt && `The limit renews on ${formatDate(periodEndsAt.getTime())}.`,
    expiresAt ? `Expires on ${formatDate(expiresAt.getTime())}.` : "Never expires.",
  ]
    .filter(Boolean)
    .join(" ");
}

interface Props {
  session: Session;
  grants: OpenGrant[];
  canRevoke: boolean;
}

export function GrantsPanel({ session: { wallet, signal }, grants, canRevoke }: Props) {
  async function revokeGrant(grantId: string) {
    requireCompleted(await wallet.revokeGrant({ grantId }, { signal, timeoutMs: FORM_TIMEOUT_MS }));
    return "Revoked.";
  }
  return (
    <section id="grants" class="wide">
      <h2>Grants and holds</h2>
      <p class="muted">
        A grant lets another key pay from this wallet, until you revoke it. A hold reserves money
        for one payee, and only its key can end it before it expires.
      </p>
      <ul class="list">
        {grants.map((grant) => {
          const { isHold, payee, key } = grant.terms;
          return (
            <li key={grant.id}>
              <strong title={grant.id}>{isHold ? "Hold" : "Grant"}</strong> to{" "}
              {payee ? <code title={payee}>{abbreviateAddress(payee)}</code> : "any payee"}, for key{" "}
              <code title={key}>{abbreviateKey(key)}</code>
              <div>{describeTerms(grant)}</div>
              {canRevoke && !isHold && (
                <p class="controls">
                  <ActionButton onClick={() => revokeGrant(grant.id)}>Revoke</ActionButton>
                </p>
              )}
            </li>
          );
        })}
      </ul>
    </section>
  );
}
