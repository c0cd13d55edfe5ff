# A table with the comment `# l2-cm` was read as metres

**Found by** Independent test of the fixes to files and clients, by a model, as a note to [another find](unit-after-a-full-stop.md).

**How it showed** `check` passed. So it did with `l2cm`, `l2{cm}`, a dash or a no-break space before the unit, and `in 0.1 mm`.

**Cause** Words were parted by a list of marks. Any other mark joined the unit to its neighbour.

**Fix** A word is now a run of letters or of digits, and everything else parts words. A unit is excused only straight after a
plain number that is no scale, date or bank's number. More spellings of other units are known.

**On the way** Two earlier fixes each added marks to the list.

**Cost** A few more harmless comments are refused. The message says how to head the column.

**Test** `PixelFile.NoPunctuationHidesAUnit`.
