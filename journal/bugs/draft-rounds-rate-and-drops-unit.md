# `draft` rounded a rate, and dropped a unit in Latin-1

**Found by.** Leads of an independent test of inputs, by a model.

**How it showed.** 16.667 Hz became 16.7, and the sign of the angstrom became an empty unit.

**Cause.** Every rate was rounded to three digits, and every unit taken for UTF-8.

**Fix.** A rate keeps five digits unless it is within 0.05% of three. A unit that is not UTF-8 is read as
Latin-1.

**Cost.** None.

**Test.** `test_a_rate_is_rounded_only_by_its_jitter` and `test_a_unit_in_latin_1_is_kept`, in
`tests/nexus/test_draft.py`.
