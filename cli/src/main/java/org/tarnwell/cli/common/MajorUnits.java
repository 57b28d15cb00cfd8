package org.tarnwell.cli.common;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Recognizes text that suggests amounts in major units, such as euros, of which a payment in minor
 * units would be a hundredth. The web page has the same rules (journal/csv-units.md).
 */
final class MajorUnits {
  /** Each follows the name of an amount's column, and states its unit. */
  static final List<String> MINOR_SUFFIXES =
      List.of("_minor", "_minor_units", "_in_minor_units", "_cents", "_in_cents");

  /** A lone U+FFFD is what a currency symbol becomes in a file that is not UTF-8. */
  private static final String UNIT =
      "(?:(?!¢)\\p{Sc}|(?<![\\p{L}\\uFFFD])(?:\\uFFFD|"
          + "usd|eur|gbp|chf|cad|aud|nzd|jpy|cny|rmb|inr|brl|mxn|sek|nok|dkk|pln|czk|huf|ron|"
          + "bgn|rub|uah|zar|ngn|kes|ghs|egp|aed|sar|ils|sgd|hkd|twd|krw|thb|idr|myr|php|vnd|"
          + "pkr|bdt|ars|clp|teur|keur|kusd|zł|kč|kr|euros?|dollars?|pounds?|sterling|francs?"
          + "|franken|pesos?|rupees?|yuan|naira|kronor|kroner|zlotys?|thousands|millions|majo"
          + "r units?|whole units?"
          + ")(?![\\p{L}\\uFFFD]))";

  private static final Pattern ANY_UNIT = Pattern.compile(UNIT);
  private static final Pattern ONLY_UNIT =
      Pattern.compile("[(\\[]?(?:in |[a-z]{1,2}(?=\\p{Sc}))?" + UNIT + "[.)\\]]?");
  private static final Pattern MINOR_UNIT =
      Pattern.compile("¢|(?<!\\p{L})(?:cents|pence|minor units?)(?!\\p{L})");
  private static final Pattern SYMBOL = Pattern.compile("(?!¢)[\\p{Sc}\\p{So}%‰]");
  private static final Pattern UNIT_COLUMN =
      Pattern.compile(
          "(?:amount|payment)?(?:currency(?:code)?|ccy|curr?)|währung|devise|moneda|valuta");
  private static final String NUMBER = "(?<![0-9.,])([0-9]++)(?:[.,]00)?+(?![.,]?[0-9])";
  private static final List<Pattern> PRICES =
      List.of(
          Pattern.compile(UNIT + "\\p{Zs}?" + NUMBER), Pattern.compile(NUMBER + "\\p{Zs}?" + UNIT));

  /** A word, or a UUID. One whose letters and digits alternate is an identifier, and no price. */
  private static final Pattern WORD =
      Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-z]+");

  private static final Pattern PRICE_WORD = Pattern.compile("[a-z]*+[0-9]*+|[0-9]++[a-z]++");

  private MajorUnits() {}

  /** Names are matched without their symbols, so "Amount ($)" is that of the amount's column. */
  static boolean isInHeader(String name, String normalizedName, boolean isAmount) {
    return isAmount
        ? SYMBOL.matcher(name).find()
        : UNIT_COLUMN.matcher(normalizedName).matches()
            || ONLY_UNIT.matcher(name.toLowerCase(Locale.ROOT)).matches();
  }

  static boolean isInTitle(String title) {
    String text = title.toLowerCase(Locale.ROOT);
    return ANY_UNIT.matcher(text).find() && !MINOR_UNIT.matcher(text).find();
  }

  /** Returns whether cell is a unit alone, or has amount with a unit. */
  static boolean isInCell(String cell, String amount) {
    String text = cell.toLowerCase(Locale.ROOT);
    return ONLY_UNIT.matcher(text).matches()
        || (text.contains(amount)
            && PRICES.stream()
                .flatMap(price -> price.matcher(removeIdentifiers(text)).results())
                .anyMatch(price -> price.group(1).equals(amount)));
  }

  private static String removeIdentifiers(String text) {
    return WORD.matcher(text)
        .replaceAll(word -> PRICE_WORD.matcher(word.group()).matches() ? "$0" : "_");
  }
}
