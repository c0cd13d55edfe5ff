# What one bad machine costs

## The problem

On 48 machines, slow hosts and the first 2 s of a run made most of the slowest windows ([where the time goes](where-the-time-goes.md)). A host that failed could cost three waits in a row: the source's for its receipt, the root's for its nodes, and the stand-in's for a piece from that same host.

## A hedge closed the links that worked

We took the slow start for cold memory and missing links, and meant to touch the one and dial the other early. The rig, at 40 M events/s on eight hosts, said otherwise:

| before the run | the first window's wait, ms |
| --- | --- |
| Nothing | 290, 114 |
| A run of 0.3 s whose batches all go inline | 280, 135 |
| A run of 0.2 s at 8 M events/s, which goes as pieces but fills few pages | 24, 27 |

So memory is not the cause. A trace of every dial then showed the sources making 90 to 132 links to log nodes, where they need 72. The extra ones came during the first windows. A debugger gave the reason for each loss: `only the cluster's own processes may send message type 0x0701`.

That is `Greet`, which a late piece sends to its other keepers so that TCP notices a dead link. A source with a token is an outsider, and the listener refused it. **Each hedge therefore closed the links to the healthy hosts,** whose pieces were sent again elsewhere, over links that had to be made first. That made more pieces late.
It struck at every pause too. No simulation could show it, since the simulator admits everybody, and the process tests that have a token made no piece late.

The listener now drops an outsider's greeting, and keeps the link. Giving the source another message would have left the sources of 0.4.0 as they were. After that the same trace had no link made twice. `test_its_link_to_a_keeper_outlasts_the_greeting_that_a_late_piece_sends` pins it.

A lost link is dear because a handshake takes 3.4 to 4.6 ms of a core at each end here, and a process does them one at a time. Three quarters of that is the key exchange on P-384, which this machine's OpenSSL configuration asks for. With X25519 a probe took 0.9 ms, but [the choice is the administrator's](hosts-report.md). Not sending the authority's certificate saved 5 to 10%, and was left out.

## The root learns from the record, which lost

A record names the hosts that took each piece. If a keeper is not among them, the source has already waited for that host, or ranks it as slow. The root reads those records anyway, so in [this design](alternatives/stand-ins-by-the-record.patch) it subscribes stand-ins for every node on that host at once, and keeps them while the records say so.
A host that fails during a window thus costs the source's hedge alone, and one that fails after its last piece costs the root's alone. It needs no message and no timeout. It is a duplicate, so it asks whether the port has room.

A stand-in used to ask a stripe's first keeper last, on the guess that it stood in for a node there. It now looks up the host of the shares that it folds. That change is kept.

`facility_main SEED --hosts 24 --seconds 15 --every 1017` has a fault every second, and three slow hosts. These are the waits from ingest until the last node has read the window, in ms, with three copies:

| | seed 1: p99; longest | seed 3, whose standby is slow: p90; p99 |
| --- | --- | --- |
| Neither | 118; 139 | 769; 1,884 |
| The failed host is asked last | 116; 139 | 132; 215 |
| And the root goes by the record | 91; 92 | 127; 235 |

In seed 1, the three worst waits after a keeper failed fell from 139, 118 and 103 ms to 65, 54 and 43. The bytes sent did not change. Each cell is one run, and small changes move a run a lot: seed 3's first row is one long stall, and may be chance.

**It was taken out again,** for two reasons:

- A record's order does not say who was passed over. With two copies, a source of 0.4.0 still sends three, and lists them by name. So healthy hosts were stood in for without end, and `halvard status` called them slow. A backlog and a spread batch misled it too, which the patch mends. The source should say it outright.
- The port has room when it is cores that are short, so nothing held it back in an overload. The hedge compares a node with its siblings for just that reason.

## On a machine that was short of cores

We ran three rigs at once on 32 cores, to fit more trials into the time. That was a mistake: they starved each other, and the hypervisor took more. Each cell has three runs of 19 s with a pause every 5 s, in ms. All were exact.

| | p99 | p99 with a slow host | the start, in those six runs |
| --- | --- | --- | --- |
| The greeting is refused | 28,330, 1,436, 162 | 472, 531, 428 | 5,251, 1,901, 716; 703, 1,315, 1,701 |
| **It is dropped (taken)** | 7,992, 1,027, 104 | 445, 311, 310 | 818, 1,024, 105; 550, 1,235, 370 |
| And the root goes by the record | 37,309, 3,558, 70 | 280, 1,422, 496 | 25,046, 4,655, 820; 2,226, 3,086, 1,889 |

Keeping the links was better in all twelve pairs. Going by the record made the start worse in all six, though it had the best p99 of the one calm round. The aims of 75 ms with pauses, 100 with a slow host and 100 at the start are not shown to be met.

We also tried dialling all of a layout's hosts early, touching a shelf's first 24 MB, and starting each hedge's wait at three times its least. First windows took 20 to 1,340 ms with each of those or none, so nothing can be said of them, and none is kept.
