# A start overtakes an edit that was made while all hosts were stopped

**Found by** A suspicion that such an edit of banks is not applied if the hosts start one by one, which a model then tried.

**How it showed** In nine trials on three or five hosts, with up to 25 s between them, the edit was always applied. But a run that was started as soon as the last host printed `ready` came first in 17 trials of 18.
It has the former banks, and banks change only between runs.

**Cause** Only the host that finds the cluster stopped orders the edit, once an ingest answers it. That takes a few exchanges, and a start takes fewer. In a cluster of several hosts, `ready` waits for no other host.

**Weighed, not built**

- Every host with the same file could order it. That shortens the race and does not end it.
- `ready` could wait for the edit. A script that starts hosts in turn would then hang at the first, and a client that retries its start would still come first.
- An ingest could take no start until every host has said that it has no edit. One dead host would then keep runs from starting.

**Fix** The ingest need not hear from every host, only from its own. A host that has such an edit to order notes that in its `run` directory before it starts any process, and its ingests take no start until the note is gone.
They close the link, as an ingest does that has been outgrown, so senders try again by themselves.

That leaves the ingests' host to learn that the cluster was stopped, though others answer by the time that it starts. Hosts now say which edits they have yet to order, and one that starts with an edit and hears that orders it too.
Every host that has started since the stop with the edited file has either heard nobody, heard such a host, or come after the edit was settled. So a host that merely restarts still changes nothing.

A simpler rule was that a host orders its edit whenever no other host with an ingest answers. But then restarting the only such host would apply a file that nobody had reloaded.

**What it cannot do** An ingest whose host lacks the edited file knows nothing of it. And if that host's `halvard up` dies with the note in place, starts wait until it is back.

**Tests** `test_the_first_run_after_the_hosts_start_has_the_edited_banks` now leaves the edit in the file of the ingests' host. It had taken it out, and then nothing that runs could know of it.
`test_no_run_starts_while_no_host_can_order_an_edit_that_was_made_at_rest` shows the wait itself.
