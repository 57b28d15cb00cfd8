import type { KeyInfo } from "@tarnwell/sdk";
import { ActionButton } from "../action-button.js";
import { downloadKeyFile } from "./key-files.js";

export function SaveKeyButtons({ keys }: { keys: (KeyInfo & { keyFile: string })[] }) {
  return (
    <p class="controls">
      {keys.map(({ role, publicKey, keyFile }) => (
        <ActionButton key={publicKey} isPrimary onClick={() => downloadKeyFile(keyFile)}>
          Save {role === "signing" ? "wallet" : role} key
        </ActionButton>
      ))}
    </p>
  );
}
