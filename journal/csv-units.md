# CSV files whose amounts are major units

**Problem.** Column names are matched without punctuation, so `Amount €` and `Amount ($)` named the amount's column. A payroll in whole euros has no
decimal separator that would stop it, and each row paid a hundredth. A title such as `Payroll (EUR)` or a `currency` column had the same effect.

| option | result |
| --- | --- |
| Multiply by 100 | A guess about money. A network has no currency or exponent, and some exports pair a currency with cents. |
| Print a notice | A script pays before anybody reads it. |
| Refuse only a symbol in the amount's name | Leaves the title and the `currency` column. |
| Refuse every mention of a currency | Refuses a memo such as `Deposit of €500 returned`, which says nothing about the column. |
| A command-line option that confirms the unit | The web page would need a second form of it, and a script keeps it for the next file. |
| Refuse a hint about the column, unless the column's name states the unit | Chosen. The confirmation stays with the file. |

**Rule.** `amount_minor`, `amount_minor_units`, `amount_in_minor_units`, `amount_cents` and `amount_in_cents` state the unit, in any punctuation. Under plain `amount` these are refused:

- a currency symbol, another pictograph or `%` in that name;
- a column that is named as a currency, or `currency`;
- a title cell with a currency or `thousands`, unless it also says `cents`;
- a cell that is only a currency, or has the row's amount next to one, as `Lunch €12` beside 12.

A currency is any Unicode currency symbol but `¢`, one of about 60 codes and names, or a lone U+FFFD, which is what `€` becomes in a Windows-1252 file.
The list omits codes that are also words or names, such as `ALL`, `TRY` and `BOB`. `Amount (EUR)` names no column, and that error states the unit.

**What no reader can see.** `address,amount` with whole euros and no hint has the bytes of a correct file. The dry run and the web page's review show the total.

**Tests.** The `units:` cases of `test-vectors/batch-files.json`, which both readers run.
