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

- a row with more cells than the header, if a number follows such an amount, or if it is longer than another row and its amount or memo can move;
- a row with fewer cells than the header or, where longer rows are accepted, than those, if any row has a number after the amount, or it has one where no complete row has;
- two cells before the amount or around the memo that are separated as in prose, by a comma and a space;
- a complete row with a number after such an amount, if other rows omit cells, or if it has text where another row has the number that it lacks.

**What no reader can see.** `ADDRESS,Doe,Jo,1043,187500` is a valid row with the employee number `Jo` and the memo `187500`. It is read so
if no other row contradicts it. Nor can a file's only row show that it lacks its amount.

**Generated files.** 60,000 draws of one to four rows, with the columns in any order, commas or semicolons, and omitted or trailing separators:

| fault in one row | files | wrong amounts before | after |
| --- | --- | --- | --- |
| `Doe, Jo` | 10,099 | 56 | 0 |
| `Doe,Jo` | 9,921 | 53 | 2, both with the header's cell count |
| An omitted cell | 15,082 | 596 | 87, all in files of one row |

The first rule took only rows below the header's named columns for short, and left 208 of the last kind. A wrong memo remains in 449 files, of 1,068 before:
nothing tells a name from a memo. Both readers gave the same rows or line for the first 3,329 files.

**Cost.** 500 of the 14,920 generated files without a fault are refused, all with omitted or trailing separators and a number after the amount. A correct file is also refused if employee numbers and memos are each numeric in some rows and not in others. The message names the remedy.

**Tests.** `test-vectors/batch-files.json`, which both readers run, and `CustomerFileTest`.
