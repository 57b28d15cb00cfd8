// The view is in the URL's fragment, such as #explorer?ledger=3, which no server sees.
import { useEffect, useState } from "preact/hooks";

export interface View {
  page: "explorer" | "wallet";
  parameters: URLSearchParams;
}

function readView(): View {
  const [, page, query] = /^#?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  return {
    page: page === "wallet" ? "wallet" : "explorer",
    parameters: new URLSearchParams(query),
  };
}

export function useView(): View {
  const [view, setView] = useState(readView);
  useEffect(() => addEventListener("hashchange", () => setView(readView())), []);
  return view;
}

/** An empty value removes its parameter. With `replace`, the Back button skips the previous view. */
export function updateView(changes: Record<string, string>, { replace = false } = {}): void {
  const { page, parameters } = readView();
  for (const [name, value] of Object.entries(changes)) {
    if (value) parameters.set(name, value);
    else parameters.delete(name);
  }
  location[replace ? "replace" : "assign"](`#${page}${parameters.size ? "?" : ""}${parameters}`);
}
