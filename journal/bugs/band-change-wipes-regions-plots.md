# A change of the band wiped the regions' plots, and was listed as "undefined"

**Found by.** An independent test of the page in a browser, by a model.

**How it showed.** After `set_band`, 119 of a region's 141 windows were gone from its plots and its CSV. While a change of the description waited, Setup listed it as "undefined at pulse N".

**Cause.** The page began afresh whenever the description differed in anything but three named fields. The band was added to the description later, and was not among them.
Likewise the words for waiting changes had not gained `set_description`. The type checker missed it, since the page's type of a change lacked it too.

**Fix.** The page names the fields that do need a fresh start, so a new field wipes nothing. The type and the words have the fifth kind of change.

**Cost.** None.

**Test.** "a change of the band is listed while it waits, and the regions' plots outlast it". It failed without either fix, with 50 windows of 90 left.
