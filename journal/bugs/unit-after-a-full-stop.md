# A table titled "Survey of bank 1. Centimetres throughout." was read as metres

**Found by** Independent test of the fixes to files and clients, by a model.

**How it showed** `check` passed. So it did with a date or a tab before the unit.

**Cause** "1." and a date passed for numbers, which [excuse a unit](title-with-number-hides-unit.md).

**Fix** Neither does now, and a tab parts words as a comma does.

**On the way** The same test also noted that `# l2-cm` passed. That was [fixed later](unit-after-a-hyphen.md).

**Cost** Nothing.

**Test** `PixelFile.NoOtherUnitPassesForMetres`.
