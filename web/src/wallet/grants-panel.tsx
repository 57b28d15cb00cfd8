import type { OpenGrant } from "@tarnwell/sdk";
import { useContext } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { FundsContext } from "./funds.js";
import { abbreviateKey } from "./key-files.js";
import { FORM_TIMEOUT_MS, requireCompleted, type Session } from "./session.js";

function describeTerms({ terms, remainingAmount, heldAmount, periodEndsAt, expiresAt }: OpenGrant) {
  return [
    `${formatExact(remainingAmount)} of ${formatExact(terms.limit)} left.`,
    terms.isHold && `Reserves ${formatExact(heldAmount)} with fees.`,
    terms.hashLock && `A capture needs the preimage of ${terms.hashLock}.`,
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
  const { refreshFunds } = useContext(FundsContext);
  async function revokeGrant(grantId: string) {
    requireCompleted(await wallet.revokeGrant({ grantId }, { signal, timeoutMs: FORM_TIMEOUT_MS }));
    refreshFunds();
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
