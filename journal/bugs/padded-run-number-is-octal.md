# `--run 010` meant run 8

Filed as `clients/padded-run-number-is-octal`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** `archive delete --run 010 --yes` deleted run 8's raw events. `009` still meant 9, so a loop
over `seq -w` seemed to work.

**Cause** CLI11 reads whole numbers with base 0. A validator refused signs on a dozen options, and let a
leading zero through.

**Fix** `main` walks every option of every command once, and gives those of a whole-number type a decimal
reader. A new option is covered without anyone thinking of it. The same walk refuses an empty word, which
CLI11 took for no value, and a number past 64 bits, which it cut to the largest. Veto bits and sizes keep
`0x3` and `16GiB`, and only lose their padding.

**On the way** Mending the validator would have missed most options, among them `archive delete`, which never
used it. Specialising CLI11's `lexical_cast` was considered and not tried, as it leans on the library's
internals. An option with a type name of its own is known only by that name, so the walk lists the four that
there are.

**Cost** `--run 0x10` is now refused.

**Test** `test_padded_numbers_are_decimal` in `tests/e2e/test_answers.py`.
