# A retired bank could come back only at its former place in the file

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With the table appended to the file, `reload` said that `bank` contradicted the data.

**Cause.** The file's banks and monitors were compared with the first description's as ordered lists, though only the first description's order is ever used.

**Fix.** They are compared by name.

**Cost.** None.

**Test.** `test_a_retired_bank_comes_back_at_the_end_of_the_file_and_keeps_its_place`.
