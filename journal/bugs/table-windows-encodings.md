# Tables in Windows' encodings were refused for false causes

Filed as `inputs/table-windows-encodings`.

**Found by** Independent test of input files and tables, by a model.

**How it showed** UTF-16, and UTF-8 with a byte order mark before `#` or a comma, gave errors about the width
of rows.

**Cause** The mark was never removed, and headings in UTF-16 matched only because zero bytes were dropped.

**Fix** `TableText` gives lines in UTF-8, from UTF-8, marked UTF-16 or Latin-1, through Boost.Locale. Zero
bytes in anything else are refused as a matter of encoding.

**Cost** Nothing.

**Test** `ReadsTheEncodingsOfWindows` in `tests/instrument/pixel_file_test.cpp`.
