# Unsigned 64-bit ids

Half of all 64-bit URL hashes are at least 2^63, and 0.1.0 refused them. They must sort and tie as unsigned, with no option.

## Representation

| Option | Consequence |
|---|---|
| Keep the 64 bits, and compare as unsigned | Every sort, partition bound and search needs a second form. `Combiner.MIN`, the most frequent value and users' programs would still compare as signed, and silently choose other labels. |
| Number them like strings | Three more import stages and a dictionary, for the most common large input |
| Store the id minus 2^63 (chosen) | One XOR on input and one on output. No comparison and no kernel changes. |

The first two were rejected by reading the code, and not built. The cost of the third is that `getId` is not the input's number, as with string ids.

## Detection

No sample can decide: the only large id may be on the last line, or in the vertex file. So the input stage starts with signed ids. A task that meets a
large id stops and reports its position, and the stage runs again with unsigned ids, in which a negative id is an error with both positions.
Hashes stop every task within its first rows. The worst case, one large id at the very end, costs one more pass.

The values decide, not a Parquet column's type. So the same edges give the same graph from text and from Parquet, and a `UINT64` column of small ids
gives programs the same ids as in 0.1.0.

## Whole numbers in floating-point notation

Parsing `1.000000000000000001e+00` as a double gives 1, so ids are parsed as decimals. Accepting every whole value was a wrong guess too:

- `1.000` is a thousand in German. It needs `decimal_separator=.`.
- `1.23457E+11` is how a spreadsheet rounds a million different ids. Six or more significant digits that end before the units are refused.
  Java's `1.23457E11`, without a plus sign, is exact and is read.
- `12e3` is more likely hexadecimal, so an exponent needs a sign or a fraction.
