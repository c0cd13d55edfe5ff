# A removed instrument's last events lose their copies (open)

**Found by.** An independent test of changes to the archive and the hosts, by a model.

**How it showed.** An instrument left the facility file while its archive was behind. Its three log nodes then lost
their hosts, one at a time, with a clean status between. Once it was put back, a finished run lacked events.

**Cause.** Only archivers make new copies of pieces, and they follow only the file's instruments. Only `drain --host`
looked at the pieces that were left in the log.

**Mended so far.** A log node with such pieces reports a problem, with the cure. So the status is no longer clean, and
an operator who waits for that removes no further host.

**Still open.** Nothing archives or copies those pieces until the instrument is put back. No fix was built. Archivers
would need the layouts of streams that the file no longer has. A `reload` that waits for the archive would not cover a
file that is changed while the hosts are stopped. Entries of its other streams, such as timing, stay in the log likewise,
and are not reported. Neither are small batches of events, which are saved in their source's stream.

**Cost.** A log node cannot tell whether the archives have pieces that they have not released yet. So an instrument that
is removed within seconds of its last event must be put back once, even if all was archived or is to be discarded.
Until then the status is not clean, and drains are refused.

**Test.** `test_the_status_is_not_clean_while_only_the_log_has_a_removed_instruments_events`.
`test_a_removed_instruments_last_events_are_archived` is expected to fail.
