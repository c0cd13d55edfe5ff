# A GSAS file of the second bank called it the first

**Found by.** An independent test of curves, by a model.

**How it showed.** `halvard curve --bank b2 --format gsas` wrote `BANK 1`, and GSAS picks its parameters by that number.

**Cause and fix.** The groups of the banks before the chosen one were not counted. Now they are.

**Test.** `test_a_chosen_bank_keeps_its_number_in_a_gsas_file`.
