# Masks and tables as users save them

**Found by.** A model that saved tables and masks again in other forms, and tried faults that other programs have had.

## A number that was cut short

A copy that stops inside the last number turns 1.525 into 1.5, and the table was taken. A cut anywhere else already left a row missing or short.

| option | verdict |
| --- | --- |
| Refuse every table without a last line end. | It also refuses files in which no number can have been cut. |
| Take it if the last number has as many decimals as those above. | A guess: 1.5, 1.5 and 1.55 pass when cut. |
| Refuse only if the file's last byte belongs to a number that is applied. | Chosen. A closing quote, a separator, a space, a comment, a label or another bank's row all show that nothing was lost. So does an id, since a cut one leaves a pixel without a row. |

Some editors and spreadsheets save whole tables with no last line end. Those are refused too, as their bytes are those of a cut table, and the message says to add a line break.
The rule also holds for spectrum maps and Mantid's `.cal` files. The former rules are `TableRules::kVersion3`, so a stored table still opens, with a note.

## A line break in quotes

A spreadsheet writes a comment of two lines so, and it was refused as a short row. Only a quote that begins a cell now joins lines, because `1" tube` is common in comments.
A quote that nothing closes at the end of a cell is refused, and so swallows no rows.

Release 0.4.0 cannot read such a table, so one that came during an upgrade would have barred the way back. It is now refused below level 4. The test is the name of its kept copy, which is that of the oldest rules that give the same values.

## Flags taken for ids

`set_mask` took a 0 or 1 for each pixel as the ids 0 and 1, and so did `halvard mask set`. Refusing every repeat would break two lists that are joined, and refusing only 0s and 1s would miss NeXus's bit flags.
Both now refuse over two numbers of which at least half are repeats, if 0 or 1 is among them. The API takes only pairs. A facility file's `mask` is checked only for a new instrument, since stored descriptions must still load.

## Smaller ones

- `halvard mask set $(cat FILE)` failed on Windows' line ends and byte order mark, and printed the raw carriage return. Both are now passed over, and messages escape what they quote.
- `load_grouping` refused -1, which a table takes for no group. Now both do.
