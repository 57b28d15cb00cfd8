import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { describeError } from "./messages.js";

interface Props {
  children: ComponentChildren;
  /** A string that it returns, or what it throws, is shown beside the button. */
  onClick(): unknown;
  isPrimary?: boolean;
}

/** Ignores further clicks until its action has settled. */
export function ActionButton({ children, onClick, isPrimary }: Props) {
  const [state, setState] = useState<{ isBusy?: boolean; note?: string; isError?: boolean }>({});
  async function runAction() {
    if (state.isBusy) return;
    setState({ isBusy: true });
    try {
      const note = await onClick();
      setState(typeof note === "string" ? { note } : {});
    } catch (error) {
      setState({ note: describeError(error), isError: true });
    }
  }
  return (
    <>
      <button
        type="button"
        class={isPrimary ? "primary" : ""}
        aria-disabled={state.isBusy}
        onClick={runAction}
      >
        {children}
      </button>
      <span role="status" class={state.isError ? "error" : "muted"}>
        {state.note}
      </span>
    </>
  );
}
