import { formatQrCodeSvg } from "@tarnwell/sdk";
import { useMemo, useRef } from "preact/hooks";
import { ActionButton } from "../action-button.js";

/** An address or a payment request, with its QR code and a copy button. */
export function Shareable({ text, name, id }: { text: string; name: string; id?: string }) {
  const code = useRef<HTMLElement>(null);
  const imageUrl = useMemo(
    () => `data:image/svg+xml,${encodeURIComponent(formatQrCodeSvg(text))}`,
    [text],
  );
  async function copyText() {
    getSelection()?.selectAllChildren(code.current as HTMLElement);
    // A page served over HTTP has no navigator.clipboard.
    const isCopied = await (navigator.clipboard?.writeText(text).then(
      () => true,
      () => false,
    ) ?? document.execCommand("copy"));
    return isCopied ? "Copied." : "It is selected: copy it with your keyboard.";
  }
  return (
    <div class="shareable">
      <img src={imageUrl} alt={`QR code of the ${name}`} />
      <div>
        <code id={id} ref={code}>
          {text}
        </code>
        <p class="controls">
          <ActionButton onClick={copyText}>Copy {name}</ActionButton>
        </p>
      </div>
    </div>
  );
}
