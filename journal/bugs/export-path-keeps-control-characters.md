# Some control characters stayed in an export's path

**Found by.** Independent test of the gateway's guards, by a model.

**How it showed.** U+0080 to U+009F in a run's title reached its file's name, though the manual says that control characters become `_`.

**Cause.** The text was checked byte by byte, and these take two.

**Fix.** Each becomes one `_`.

**Test.** `ExportPattern.KeepsUsersTextWithinOneName`.
