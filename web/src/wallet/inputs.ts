// Parsers of what a person types. Each InputError is shown beside its field.
import { inspectKeyFile, MAX_AMOUNT, MAX_MEMO_BYTES, parseAddress } from "@tarnwell/sdk";
import { readTextFile } from "../form.js";
import { InputError } from "../messages.js";

const ADDRESS_CHARACTERS = 69;
const MIN_PASSPHRASE_CHARACTERS = 8;

/** Refuses separators, because 1,000 and 1.000 mean different amounts in different countries. */
export function parseAmount(input: string): bigint {
  const text = input.trim();
  if (text === "") throw new InputError("Enter an amount.");
  if (/^\d+[.,]\d{1,2}$/.test(text)) {
    throw new InputError(
      "Amounts are whole numbers of the smallest unit, like cents. For 12.50, enter 1250.",
    );
  }
  if (!/^-?\d+$/.test(text))
    throw new InputError("Use digits only, without commas, points or spaces, such as 1000.");
  const amount = BigInt(text);
  if (amount < 1n) throw new InputError("The amount must be at least 1.");
  if (amount > MAX_AMOUNT) throw new InputError("This amount is too large.");
  return amount;
}

export function parseRecipient(input: string, ledgerCount: number) {
  const address = input.trim();
  if (/^twa1/i.test(address))
    throw new InputError("This is a chain account. A wallet's address starts with tw1.");
  if (!/^tw1/i.test(address)) throw new InputError("Enter an address. It starts with tw1.");
  if (address.length !== ADDRESS_CHARACTERS) {
    throw new InputError(
      `An address has ${ADDRESS_CHARACTERS} characters, and this has ${address.length}. Copy it again.`,
    );
  }
  let ledger: number;
  try {
    ({ ledger } = parseAddress(address));
  } catch {
    throw new InputError("This address has a typing mistake. Copy it again.");
  }
  if (ledger >= ledgerCount)
    throw new InputError(`This address is on ledger ${ledger}, which this network does not have.`);
  return { address: address.toLowerCase(), ledger };
}

export function parseMemo(input: string): string {
  const memo = input.toWellFormed();
  if (new TextEncoder().encode(memo).length > MAX_MEMO_BYTES) {
    throw new InputError(
      `This is too long. There is room for ${MAX_MEMO_BYTES} plain letters; accents and emoji need more.`,
    );
  }
  return memo;
}

export async function parseKeyFileInput(text: string, input: HTMLInputElement) {
  const keyFile = await readTextFile(text, input);
  if (keyFile === undefined) throw new InputError("Choose a file.");
  try {
    return { ...inspectKeyFile(keyFile), keyFile };
  } catch {
    throw new InputError("This is not a wallet's key file.");
  }
}

function parsePassphrase(text: string): string {
  if (text === "") throw new InputError("Enter the passphrase.");
  return text;
}

/** The fields of a form that chooses a passphrase. */
export const NEW_PASSPHRASE_FIELDS = {
  newPassphrase: {
    label: "New passphrase",
    hint: "It encrypts the key. Nobody can reset it, so write it down.",
    type: "password",
    autocomplete: "new-password",
    parse(text: string) {
      if (text.length < MIN_PASSPHRASE_CHARACTERS)
        throw new InputError(`Use at least ${MIN_PASSPHRASE_CHARACTERS} characters.`);
      return text;
    },
  },
  repeatedPassphrase: {
    label: "Repeat it",
    type: "password",
    autocomplete: "new-password",
    parse(text: string, { form }: HTMLInputElement) {
      const first = form?.elements.namedItem("newPassphrase") as HTMLInputElement;
      if (text !== first.value) throw new InputError("The two passphrases differ.");
    },
  },
} as const;

export const PASSPHRASE_FIELD = {
  label: "Passphrase",
  type: "password",
  autocomplete: "current-password",
  parse: parsePassphrase,
} as const;

export const AMOUNT_FIELD = {
  label: "Amount",
  hint: "A whole number of the smallest unit, like cents",
  inputMode: "numeric",
  parse: parseAmount,
} as const;

/** Returns the start of a date input's day, plus dayOffset days, in UTC like the command line. */
export function parseDay(text: string, input: HTMLInputElement, dayOffset = 0): Date | undefined {
  const date = new Date(`${text}T00:00Z`);
  if (text === "" && !input.validity.badInput) return undefined;
  if (Number.isNaN(date.getTime())) throw new InputError("Enter a complete date.");
  date.setUTCDate(date.getUTCDate() + dayOffset);
  return date;
}
