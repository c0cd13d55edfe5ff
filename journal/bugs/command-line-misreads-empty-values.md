# The command line took an empty value for none, and misread two other inputs

**Found by** An independent test of clients and connectors, by a model.

**How it showed** `histogram add --bank "" --rectangle ...`, as from an unset variable, counted every bank.
`mask set small 10,001-10,100` masked 1 to 10 and 100, as did the page. `run start --at` with a time in ns said "pulse IDs are below 0".

**Cause** Commands keep an absent option as empty text, so `--monitor`, `--normalise` and `--cluster` had the same fault.
Commas separate ids. The limit was printed as a pulse, which drops its era's bits.

**Fix** One check refuses an empty value for every option but `--title`. A mask is refused if a comma joins a short number to three
digits that begin with 0. The limit is printed as a number.

**Cost** Scripts must leave an option out instead of emptying it. `10,100` is still two ids, as nothing tells it from one.

**Test** `test_an_empty_word_is_not_taken_for_an_option_left_out` and the next two in `tests/e2e/test_answers.py`, and
"the mask and the vetoes are changed by hand" in `web/tests/control.test.ts`.
