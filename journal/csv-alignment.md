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
- a row with fewer cells, if any row has a number after the amount, or it has one where no complete row has;
- two cells before the amount or around the memo that are separated as in prose, by a comma and a space;
- a complete row with a number after such an amount, if other rows omit cells, or if it has text where another row has the number that it lacks.

**What no reader can see.** `ADDRESS,Doe,Jo,1043,187500` is a valid row with the employee number `Jo` and the memo `187500`. It is read so
if no other row contradicts it.

**Cost.** A correct file is refused if employee numbers and memos are each numeric in some rows and not in others. Moving the amount's
column next to the address resolves every such refusal.

**Tests.** `test-vectors/batch-files.json`, which both readers run, and `CustomerFileTest`.
