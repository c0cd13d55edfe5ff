# A table that said "all lengths in cm" beside its headings was read as metres

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** `id,x,y,z,,all lengths in cm` put pixels 100 m away. So did those words in a `comment` column, and titles in German or Chinese.

**Cause** Only titles and comment lines were searched, for a list of words.

**Fix** The headings of columns that are not applied, and the cells of notes and comments, are searched too. No list has every language,
so a length over 50 m is refused unless its heading states metres.

**Cost** A table in metres with such a remark, or such a length, needs `(m)` in its headings. One in centimetres that says so in unknown
words still passes if every length is under half a metre.

**Test** `PixelFile.NoPlaceOrLanguageHidesAUnit`.
