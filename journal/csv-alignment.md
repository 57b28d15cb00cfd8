# Rows of a CSV file that do not line up with the header

**Problem.** Under `address,name,employee_no,amount,memo`, the row `ADDRESS,Doe, Jo,1043,187500,` paid 1043. The reader dropped
empty last cells before it compared the row's length with the header's. `operator import` and the web page had the same rule.

| option | result |
| --- | --- |
| Count the empty cells too | Misses `ADDRESS,Doe, Jo,1043,187500`, whose writer omits the empty memo, and every omitted cell that shifts to the left. |
| Require the header's cell count in every row | Misses the same row, and refuses files with trailing separators or omitted memos that have only one reading. |
| Repair the row | A guess about money. |
| Refuse a row for which the file shows a second reading | Chosen. |

**Rule.** An address has a checksum, so the cells up to a valid one are aligned, unless the row has a second address. Another amount needs
a column between the address and the amount, and another number in the row. `RowAlignment` refuses:

- a row with more cells than the header, if a number follows such an amount, if its memo can move, or if it is longer than another row and its amount can move;
- a row with fewer cells than the header whose amount or memo follows the address, unless the memo alone follows both and no number lies between the address and the amount;
- a row with fewer cells than the header or, where longer rows are accepted, than those, if any row has a number after the amount;
- two cells before the amount or around the memo that are separated as in prose, by a comma and a space;
- a complete row with a number after such an amount, if other rows omit cells, or if it has text where another row has the number that it lacks;
- a row with an empty last cell and a number before such an amount, where another row has text there and a number after its amount.

A number may have a minus sign, a currency symbol or grouped digits, since a shift would hide that invalid amount.

## What no reader can see

A reader has only the bytes. Each of these faulty files is also a correct one, so a rule that refuses it refuses that too.
The vectors whose names start with `limit:` fix the reading, which is always the header's.

| file | fault | correct file with the same bytes |
| --- | --- | --- |
| `address,amount,memo` / `ADDRESS,4711` | The amount is omitted, and the memo is the file's only numeric one | A payment without a memo |
| `address,amount,employee_no` / `ADDRESS,1043,` | An omitted cell and a trailing separator cancel out | A spreadsheet's row with an empty last cell |
| `address,name,employee_no,amount,memo` / `ADDRESS,Ann,E17,1043,187500` | An unquoted `Ann,E17` and an omitted memo cancel out, and no other row contradicts it | A complete row with a numeric memo |

The last two have the header's cell count, so no rule about counts can refuse them. The first could be refused only with every omitted memo,
the usual form of a typed file, and would return as the second.

## Review

An independent review (model-labelled) rejected the earlier argument that a file's only row cannot show an omitted cell. That rule accepted
a short row unless another row contradicted it, so `address,amount,employee_no` / `ADDRESS,1043` paid 1043, and an omitted name moved the memo in files of any length.
The cell count shows both. The review added the conditions on the memo, the second and the last rule, and the wider numbers. It confirms the table above.

52,554 generated files have one to four rows, the columns in any order, commas or semicolons, and omitted or trailing separators:

| fault in one row | files | wrong amounts, earlier rule | now | wrong memos, earlier rule | now |
| --- | --- | --- | --- | --- | --- |
| `Doe, Jo` | 11,167 | 0 | 0 | 0 | 0 |
| `Doe,Jo` | 11,317 | 1 | 0 | 77 | 13 |
| An omitted cell | 15,082 | 101 | 44 | 253 | 29 |

Of the 44, 15 have the first shape and 29 the second. All 42 wrong memos are in rows with the header's cell count.
Both readers gave the same rows or line for the first 4,000 files. Another generator had measured 705 wrong amounts in 35,102 faulty files
without `RowAlignment`, and 89 with the earlier rule.

**Cost.** Of the files without a fault, these are refused, with a message that names the remedy:

| rows | files | earlier rule | now |
| --- | --- | --- | --- |
| The header's cell count, as spreadsheets save them | 8,961 | 0 | 15 |
| Empty last cells omitted | 3,036 | 65 | 111 |
| A trailing separator that the header lacks | 2,991 | 170 | 586 |

Complete rows contradict each other if a column between the address and the amount has numbers in some rows and text in others, and a number follows the amount.
Where two rows contradict each other, the error may name the correct one, or both.

**Tests.** `test-vectors/batch-files.json`, which both readers run, and `CustomerFileTest`.
