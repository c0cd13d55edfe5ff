# The page said that a stop had been sent when it had not

**Found by** Independent test of the page in a browser, by a model.

**How it showed** With two log nodes paused, the dialog said "has been sent and cannot be taken back". The
user reloaded, and the run went on. After 65 s it said "it may yet take effect".

**Cause** The text was shown from the press of the button, while the page still waited for a ticket. A failed
request for a ticket had a command's error.

**Fix** The page tracks whether the command has left, and says that it waits until then. A failed request for
a ticket no longer says that anything may take effect.

**On the way** An existing test asserted the false text in this very fault. It was split: one part for the
unsent command, and one for a command that really has been sent.

**Cost** Nothing.

**Test** "without two log nodes the banner names them, and a command says that it has not gone" in
`web/tests/faults.test.ts`.
