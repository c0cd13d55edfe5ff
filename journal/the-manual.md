# A manual that a newcomer can read

## The problem

The manual had grown by one sentence for each fix: 49,000 words at 14da856, and 68,000 at f716f8f8, with a changelog of 8,200 more. A model that tried it as a new
scientist could not follow it. Words were used before they were defined, such as *life* and *cursor* in the README. No page went by a reader's tasks, there was no worked
experiment, and no limit was a scientific one. An operator had to find backups and deletions among the byte layouts of `storage.md`.

## How it is organised

| part | for | rule |
| --- | --- | --- |
| README | Someone who decides whether to try it | What it does, two commands, limits, and known issues in a user's words. |
| Three guides | A scientist, a detector engineer, an operator | One worked session each, in the order of their tasks. Each defines its own words, since nobody reads another's guide first. |
| `docs/reference/` | Looking up a key, command or limit | What a user can see or set. One glossary. |
| `docs/internals/` | Someone who changes the code | Rules and their reasons. Durations that only tune stay in `durations.hpp`, beside their reasons. |
| `docs/performance.md` | | The newest figure of each kind. The rest went to [earlier-figures.md](earlier-figures.md). |
| Changelog | Someone who upgrades | Gains, steps, and a table of what changed with what to do. Fixes that ask nothing of a user are in `journal/bugs`. |

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How are examples kept true? | A test runs the page itself, block by block, in one shell and one Python session. Printed output must match, with any number standing for any other. The test then asserts the numbers that matter. | Scripts that the pages quote: the two drift apart. Exact output: ports, times and random counts differ on each run. |
| What does the operator practise on? | Hosts on loopback addresses, so that losing, adding and draining one are really run. | Examples with `ssh`, which nothing would run. |
| Does the bin rule get a page? | No. Tests execute its code from `instrument.md`, and it was being changed at the time. | |
| What does the version do to sources' builds? | `find_package(halvard 0.1)` still finds 0.4.0, and `tests/e2e/consumer` keeps asking for 0.1 to show that. | The former `SameMinorVersion`, under which the new number would have broken every build that followed the old manual. |

## What went wrong

**The worked experiment passed its test and would have failed its reader.** It took silicon's 111 line within 0.03 Å of 3.136 Å. The generator warms the sample by 2 K a second, and the test
gets there in 2 s. A person takes a minute, and by then the line is at 3.17 Å. The window is now wider, and the test compares the result with the run's temperature. In seven runs over a
minute, from 282 to 398 K, it was within 0.0004 Å.

**One statement was out of date, and contradicted another page.** `kafka.md` said that readings beside the bridge are early by the producers' delay. Its test shows that they are marked with a range.
It was found only when the two pages' sections on marks were merged.

**We expected the whole to shrink, and it did not.** A compressed sentence gets longer when it is made plain, by about as much as the repeats and tuning constants that went. Nearly all the rest is a rule or a limit
that a user can meet. Counted by `wc -w`:

| | f716f8f8 | after |
| --- | --- | --- |
| README and the three guides | 1,400 | 7,500 |
| The pages that there were, with what other features added to them meanwhile | 66,900 | 64,500 |
| The glossary, the contents, and three pages for new features | | 3,300 |
| Changelog | 8,200 | 2,400 |
| In all | 76,600 | 77,800 |

To go much lower would mean dropping rules of NeXus, Kafka and the API that still hold, or having fewer such rules.

## How we checked that no promise was lost

- The five promises, their assumptions and the table of failures in `promises.md` kept every row.
- A script took every distinct name in backticks and every quantity with a unit from each page of f716f8f8, 2,730 in all, and listed those that no page has now. We read that list. It holds options of the
  benchmarks that `--help` gives, tuning constants of the internals, superseded figures and mended issues. Four that were limits or pointers to the source were put back. It cannot see a lost sentence that
  has no name or number, or a number that some other page happens to have, so for those there was only our reading of each old page beside the new.
- The tests that are expected to fail were listed from `tests/`, and compared both ways with the README's known issues.
- Each bullet of the old changelog was read for anything that a user must do, since many such steps stood outside its lists. One step was dropped: emptying a spool after a restart of timing, as such a spool is now set aside.
- `test_manual_links.py` follows every link and anchor, the journal's too.
