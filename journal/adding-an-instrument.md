# Adding an instrument

## The problem

Every archiver restarted for a new instrument, and `reload --all` took one host at a time. A host cost 12 s among 96 and 32 s among 192, so 480 would take hours. A restarted archiver waits up to 11 s for receipts from archivers that do not know the instrument yet.

## The options

| option | verdict |
| --- | --- |
| Keep the restart, and reload many hosts at once | Not built. Each of 8 to 34 turns would still wait for the receipts, and every instrument would be short of an archiver meanwhile. |
| An archiver for each instrument | Not built. They share a disk's room, and 480 hosts would have 5,760 of them. |
| **The archiver opens the streams that its roster gains** | Taken. It already followed the roster for hosts that come and go. |

Its map of streams was read by any thread without a lock, because it never changed. It now has editions that never change, and the old ones are kept, at about 150 entries for each instrument in each. The files are opened in the background.
Taking an instrument out, or putting it back, still restarts the archivers.

`reload --all` takes the [turns of an upgrade](many-hosts-a-turn.md), without asking the archivers. It goes host by host if any host has the shared roles, roots or ingests elsewhere than the new file puts them.
It also slept 100 ms after each host had finished, which is 48 s at 480.

My first version went in turns only when given a host's `client.toml`, since only that showed the former places. But the runbook gives the facility file. It now asks the hosts for theirs.

## Figures

Each is one run on 24 hosts as namespaces, beside a small instrument. Its count was checked after the first, and was exact. A test on eight hosts checks it for the second. The 32 cores had a load of 70 to 250, so only the ratio means much, and frames took seconds in both.

| | `reload --all` |
| --- | --- |
| Release 0.4.0 | 392 s |
| Without restarts, and in turns | 51 s |

The two changes were not timed apart. 480 hosts would take about 8 turns, as these took 6, but each host's work in a reload grows with the hosts. So a minute at 480 is not shown.

## What other instruments still notice

- The gateways restart, one after another, so each viewer reconnects once or twice.
- On more than 16 hosts, the new stripes can displace others' second keepers. A thirteenth instrument on 480 hosts moves 13 of the 480 nodes, by computation. Stand-ins count their shares meanwhile. Hosts of 0.4.0 must compute the same places, so this cannot change below level 4.
