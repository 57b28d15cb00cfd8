// Recognizes text that suggests amounts in major units, such as euros, of which a payment in minor
// units would be a hundredth. The command line has the same rules (journal/csv-units.md).

/** Each follows the normalized name of the amount's column, and states its unit. */
export const MINOR_SUFFIXES = ["minor", "minorunits", "inminorunits", "cents", "incents"];

const UNIT_NAMES =
  "usd|eur|gbp|chf|cad|aud|nzd|jpy|cny|rmb|inr|brl|mxn|sek|nok|dkk|pln|czk|huf|ron|bgn|rub|uah|zar|ngn|kes|ghs|egp|aed|sar|ils|sgd|hkd|twd|krw|thb|idr|myr|php|vnd|pkr|bdt|ars|clp|teur|keur|kusd|zł|kč|kr|euros?|dollars?|pounds?|sterling|francs?|franken|pesos?|rupees?|yuan|naira|kronor|kroner|zlotys?|thousands|millions|major units?|whole units?";
/** A lone U+FFFD is what a currency symbol becomes in a file that is not UTF-8. */
const UNIT = String.raw`(?:(?!¢)\p{Sc}|(?<![\p{L}\ufffd])(?:\ufffd|${UNIT_NAMES})(?![\p{L}\ufffd]))`;
const ANY_UNIT = new RegExp(UNIT, "u");
const ONLY_UNIT = new RegExp(String.raw`^[(\[]?(?:in |[a-z]{1,2}(?=\p{Sc}))?${UNIT}[.)\]]?$`, "u");
const MINOR_UNIT = /¢|(?<!\p{L})(?:cents|pence|minor units?)(?!\p{L})/u;
const SYMBOL = /(?!¢)[\p{Sc}\p{So}%‰]/u;
const UNIT_COLUMN =
  /^(?:(?:amount|payment)?(?:currency(?:code)?|ccy|curr?)|währung|devise|moneda|valuta)$/;
const NUMBER = "(?<![0-9.,])([0-9]+)(?:[.,]00)?(?![.,]?[0-9])";
const PRICES = [String.raw`${UNIT}\p{Zs}?${NUMBER}`, String.raw`${NUMBER}\p{Zs}?${UNIT}`].map(
  (source) => new RegExp(source, "gu"),
);
/** A word, or a UUID. One whose letters and digits alternate is an identifier, and no price. */
const WORD = /[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-z]+/g;
const PRICE_WORD = /^(?:[a-z]*[0-9]*|[0-9]+[a-z]+)$/;

/** Names are matched without their symbols, so "Amount ($)" is that of the amount's column. */
export function hasUnitInHeader(name: string, normalizedName: string, isAmount: boolean): boolean {
  return isAmount
    ? SYMBOL.test(name)
    : UNIT_COLUMN.test(normalizedName) || ONLY_UNIT.test(name.toLowerCase());
}

export function hasUnitInTitle(title: string): boolean {
  const text = title.toLowerCase();
  return ANY_UNIT.test(text) && !MINOR_UNIT.test(text);
}

/** Returns whether `cell` is a unit alone, or has `amount` with a unit. */
export function hasUnitInCell(cell: string, amount: string): boolean {
  const text = cell.toLowerCase().replace(WORD, (word) => (PRICE_WORD.test(word) ? word : "_"));
  return (
    ONLY_UNIT.test(text) ||
    (text.includes(amount) &&
      PRICES.some((price) => [...text.matchAll(price)].some(([, number]) => number === amount)))
  );
}
