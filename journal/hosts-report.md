# Each host reports for its processes

## The problem

A model ran healthy clusters of up to 192 hosts, as network namespaces on one machine. On 192, `/metrics` called about 400 of 593 processes down, roots and log nodes among them, which feeds the alerts that page.
`upgrade` and `reboot` gave up without taking one host.

A survey made a new TLS connection to every process and every `halvard up`, all at once and on one thread, at about 3.5 ms each. One deadline held for all of them: 0.7 s in a gateway. So past about 200 connections the surveyor used its peers' time up itself, and then
reported whatever it had not heard as down. There were two faults: the cost, and taking silence for evidence.

## The design

- **A host reports for its processes.** `halvard up` already said what its kernel knows of them. Now it also asks them over their Unix sockets, and passes each report on as it comes, so a slow one holds up no other.
- **Links are kept** by a gateway, and by `upgrade` and `reboot`. A kept link that fails is dialled again before that counts, since it may be to an earlier process.
- **A process is asked itself if its host does not report for it.** That is at once if the link to the host fails, or if the host's answer does not list it. Otherwise it is after a third of the limit.
  One rule so covers a dead, paused or busy `up`, one of the previous release, and one of another cluster, whose processes must still show as `refusing`.
- **A peer's time is its own.** At most 32 dials are under way, each peer's limit counts from its own dial, and time is counted in the surveyor's ticks, of which a late one counts for 100 ms at most.
- **Down needs evidence:** the kernel's word, a new link that fails, a machine that takes no TCP connection, or 5 s of silence. All else is `unknown`, and `halvard_up` is NaN. A kernel takes connections however busy its processes are, so a machine that is off is still `unreachable` at the first look.

Members of etcd are still asked directly, as there are three.

## What it gains

One small instrument on 48 hosts, at a load average of about 85 on 32 cores. Each is one run, with five scrapes and three looks at the status, so trust the CPU times.

| | before | after |
| --- | --- | --- |
| A gateway's first scrape, CPU s | 0.73 | 0.25 |
| Later scrapes, CPU s | 0.67 to 0.78 | 0.01 to 0.02 |
| Later scrapes, wall s | 1.2 to 2.1 | 0.04 to 0.07 |
| Live processes called down, in the worst scrape | 40 of 161 | 0 |
| `status`, CPU s | 0.68 to 0.84 | 0.29 to 0.32 |
| `status`, wall s | 1.5 to 2.3 | 0.19 to 0.22 |

The first row is what the hosts' reporting gains by itself, and the step from it to the second is what keeping links does.

**480 hosts were not run.** Ten times the figures above gives 0.1 to 0.2 CPU s for a scrape, and 2.5 for a gateway's first. It gives 3 CPU s for `status`, which is under 1 s only where the command has four free cores or more.
Twelve full instruments have more reports to decode, which was not measured.

One run of 192 hosts was tried while other work had the machine, and the load average reached 690. Its status was not clean within the script's 240 s, so nothing was timed. Its last look named two hosts as slow, and no process as down or unknown.

Six hosts were upgraded from 69582fe8 with the beam on, while both programs took the status in turn and the gateways were scraped. The upgrade finished, and each program read the other's hosts. In 107 looks, the old one called processes `unreachable` 65 times. The new one did 5 times, and `unknown` 64 times.

## Options that were not taken

| option | why not |
| --- | --- |
| Only pace the dials, and time each from its own | It is right, but a scrape of the full facility would take 687 to 1,983 handshakes, or 2.4 to 7 s, every time. It is kept for hosts that do not report. |
| Hosts push their reports every second | All would pay when nobody looks, and `upgrade` needs a look that is newer than its last order. |
| `status` asks a gateway, which has the links | It is needed most when gateways are down, and would show their view of the network. It has no links to keep, so it spreads its handshakes over up to 8 threads instead. |
| Name a cheaper group for the key exchange | P-384 was 65% of the profile of `status`. But the machine's OpenSSL configuration chose it, and that is its administrator's policy. Not measured. |
| A host gives one answer, with all that it has heard by a deadline | That needs a second deadline inside the first, and delays the kernel's word. |
| Drop a link that owes an answer at the end of a survey | It would need no ids. But a host whose handshake takes longer than a survey would never be heard. |
| Leave `halvard_up` out when it is unknown | `HalvardLogQuorumLost` adds it up, and would page. NaN makes no comparison true. |

## What it costs

The status no longer tries each process's own port, so it misses a firewall that lets only the host's port through. The processes that need that port complain instead.
A process that hangs without being paused is `unknown` in `halvard status`, which never looks for 5 s, and reaches the alerts one scrape later.

**Tests** `tests/cluster/test_surveys.py`.
