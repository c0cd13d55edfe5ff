# A CI whose verdict repeats

## The problem

CI refused six of nine finished pieces of work. With 1,500 process tests, that takes only one failure in 1,400. Eight of the twelve failures that were explained
were real bugs, so retries were never an option. Others were put down to starvation, [without proof](bugs/failures-in-repeated-runs.md).
A run took 37 minutes: 1,331 s of builds, linters and unit tests, 742 s of process tests, and 113 s of the rest.

All figures below are from a 32-core machine that compilers kept at a load of 30 to 190. The whole of CI was not run while this was written.

## What tests use

We sampled the processor time and writes of each test's processes every second, for one test of nearly every file, and then for the tests on sites.

| tests | cores on average | in their busiest 3 s | MB/s written |
| --- | --- | --- | --- |
| All 134 of the sample, by their time | 0.72 | | |
| Most, with one small cluster | 0.4 to 0.8 | about 1 | under 5 |
| Hosts on loopback | 0.9 to 1.5 | up to 2.4 | under 3 |
| Sites and racks in namespaces | 1.0 to 2.0 | up to 3.6 | up to 20 |
| Restores, upgrades and overload | 0.4 to 1.3 | up to 1.6 | 26 to 85 |
| `test_a_third_of_three_minutes_backlog_takes_a_third_of_five_seconds` | 5.5 | | 650 |
| Three files of the page's tests | about 0.9 | | |

The last process test there wrote more than all of its neighbours together, beside fault tests that wait for syncs. It now runs alone.

## Cores

| design | why, or why not |
| --- | --- |
| Two cores for each test, and no others | With sites at four, fewer tests fit than the 16 that ran before, while most would leave over half of theirs idle. A site's bursts would pass two. Not built. |
| Control groups, with weights and caps on the disk | They need root, and a capped disk changes the timing of faults. Not built. |
| Own cores by need, and eight that all share | Chosen. A test's own cores cover its average, whatever its neighbours do. The common ones take its bursts. |

So a test gets one core, two with hosts on loopback, and three on a site. Under ASan it gets twice as many, and under TSan four times, which are guesses.
The page's tests get three. If three tenths of the 8,900 test-seconds need two cores, the 24 that can be owned should do the stage in about 670 s.

Each core and each share of the disk is a lock on a file, so the runners of the release build, of the sanitizers and of the page need no server between them.
Only the first in line gathers, so a large need is not passed for ever. Shares of the disk only decide who runs together.

**A wrong guess.** We expected programs to start fewer threads on fewer cores, which would have changed the tests' workloads. With Debian 12's glibc,
`hardware_concurrency` gives 32 even under `taskset -c 0,1`. Only programs that ask for their affinity, such as etcd, see the allotment.
It also means that Halvard sizes its pools by the whole machine when it is confined to a few cores.

## Evidence

A failure now shows the load, how busy and how much stolen its cores were, the kernel's counts of stalls, and the six threads that waited longest for a core, with their niceness.
That last is what would prove starvation. A test on a site used to show the status from after its hosts had been stopped, which looked like a disaster each time. It now asks before.

## Sleeps in set-up

We read the 74 sleeps outside the harness, expecting many to stand for a state. Nearly all are a fault's length, the pace of a source, or a time in which something must not happen.
The rest come after a fault, where no wait may be added, or only make a race likely. None was changed.

## Fuzzing

We compared the inputs that repeated runs of one target had kept.

| options beside `-seed=1` and a fixed number of inputs | targets that repeated |
| --- | --- |
| None | 5 of 16 |
| `setarch -R`, for fixed addresses | 4 of 6 |
| The same, with no thread that watches memory and no timed purge of the allocator | 2 of 4 |
| `-use_cmp=0` | 4 of 6 |
| `setarch -R`, `-use_cmp=0` and no timed purge | 16 of 16, the second time at a load of up to 190 |

A seed alone was the first guess. But the logs showed heap addresses among the mutations, taken from traced comparisons. We take those for UBSan's checks of pointers.
Without comparisons a search from nothing is far weaker: in 30,000 inputs `decode_fuzz` reached 129 edges against 381. So CI begins from a corpus of 200 kB, which searches with comparisons have found.
It then reaches more than the 10 s from nothing did: 651 edges against 437 for `decode_fuzz`, and 617 against 342 for `calibration_fuzz`. That costs about 500 s of processor time instead of 180.

## Time

| change | what it gains by itself |
| --- | --- |
| clang-tidy's passes are kept under a digest of all that it reads | Two unchanged files took 3.6 s with all other linters. Nothing from a cold cache. `-frewrite-includes` keeps comments, so a `NOLINT` that goes is noticed, which plain preprocessing would miss. |
| The release build joins folders on every machine | [About two thirds](build-time.md) of the time to compile `src/`. What CI tests is what the scripts build, and clang-tidy still reads each file alone. |
| ASan's chain gets 24 jobs instead of 16 | It ended 236 s after all others, on half of the cores. Not measured. |
| 16 process tests at once instead of 12 | See above. Not measured. |
| ASan keeps two frames of each allocation's stack in the unit tests | One storm took 9.0 and 10.1 s of CPU against 10.8 and 11.4, side by side. A planted leak and a use after free were still found. A smaller quarantine gained nothing more, and never giving memory back gained 6%. |

A storm's profile is flat, with no function over 8%, so the simulator has no cheap gain either. Under ASan, 55% of the time is in the instrumented code itself, and 29% in the sanitizer's library.

Clang for the sanitizers is still the largest saving in sight. It was not taken, since its UBSan has more checks and it may order arguments differently, so every simulation would have to be run under it first.
Whether these changes reach 25 minutes from a cold cache is not known. CI now prints each job's processor time, which will say what to cut next.

## Processor time is no test

The two tests of the log nodes' capacity and that of an unchanged curve are now `tests/e2e/capacity_bench.py`, with the same loads, formulas and limits.
Two of them had [failed for the machine's sake](bugs/capacity-test-measures-its-host.md), or come near it. The cost is that CI no longer notices a log node that has become dearer.

## A trap when running tests by hand

One test failed with "crashed: Hangup" for every process of a paused host. pytest had been started in the background of a shell that ended just then.
We take it that the kernel sent SIGHUP, as it does to an orphaned process group with a stopped member. The test passed under `setsid`.

## The first whole run

At ec9123e2, on 32 cores of which the host stole 14 to 43% whenever we looked under load. The sanitizers' builds and most of clang-tidy's verdicts were not cached. It took 3,418 s, against an aim of 1,500.

| job | seconds | seconds of CPU |
| --- | --- | --- |
| ASan: build and unit tests | 2,126 | 21,442 |
| TSan: the same | 1,872 | 8,713 |
| Linters | 2,116 | 6,733 |
| Release build and unit tests | 1,390 | 6,238 |
| Fuzzers | 1,237 | 4,329 |
| Then 1,562 process tests, beside the page and the sanitizers' processes | 1,144 | 5,582 |
| Then those that run alone | 105 | 33 |

The first five ran side by side, and their 47,000 s of CPU alone would take 25 minutes on 32 whole cores. So the aim needs less work, and ASan's simulations are the place to look.
Four storms under ASan took 1,015 to 1,161 s each, where ctest gives them up at 1,200. Each runs several seeds in turn, and could be split by seed.
The process tests took 1,144 s where they had taken 742. We do not know how much of that is the stolen time, and how much the allotments.

Three tests failed, none from starvation: [a fault of the page](page-numbers.md#a-run-that-waits-for-workers-blamed-its-sources), an outdated value, and [a race in a test's set-up](bugs/restored-log-had-every-event.md).

## The second whole run

At 887ca284 the builds, linters and unit tests took 1,937 s, with the release build cached. ASan took 21,500 s of CPU as before, since new storms used up what the shorter stacks saved. Five of its storms took 794 to 939 s of their 1,200.
The nearest to that limit was a test of placement under TSan, at 1,024 s. It listed all the facility's processes again for each share, and takes 1.4 s instead of 62 in the release build now that it does so once.

## A test starved on its own core

The next run failed in `test_history.py`: with no faults, half of the frames took over 0.34 s, against a limit of 0.25. The host stole 40%, and log nodes had waited 3.5 s for a core to run 0.4 s.
The test's own core had 23% to spare, and the eight common ones 6%.

We ran a fixed shuffle of ten files' tests, 22 at once, on an idle 32-core machine. Every fourth was a calm experiment, whose median wait we kept. Real-time processes stood in for the host, and took a share of each core in bursts of about 8 ms.
Each row is one run, so small differences mean nothing.

| design | stolen | common and other cores busy | tests in 55 s | medians, ms |
| --- | --- | --- | --- | --- |
| Own cores, and eight in common | 0 | 69%, 25% | 87 or more | 5 to 12 |
| The same | 40% | 89%, 63% | 73 | 19 to 69 |
| All cores in common | 40%, and 6% really | 76% | not counted | 22 to 102 |
| The same, and above eight tests wait until half is idle | 40% | 60% | 38 or more | 10 to 27 |
| No common cores, and one more of its own for each test | 40% | 70% | 64 or more | 21 to 48 |

**The cause** is in the first row. A cluster is dozens of threads that wake together, and the scheduler spreads them over all nine cores that they may use. So the common cores do half of all the work, and not only bursts.
They are 69% busy with nothing stolen, and a host that takes 40% leaves too little, while most of the machine idles.

**Wrong guesses.** Pooling all cores gained nothing. The kernel does not pack threads on its first cores: sleepers spread evenly over ten. A shared cluster does keep its allotment.
Our thieves are also kinder than the host. Even at 60% no median passed 105 ms, perhaps because the scheduler sees them, and because the disk's side of the host is not slowed.
We got the failure only when another login's compilers shared the cores. Their niceness of 10 did not help, as the kernel shares cores out between logins first (autogroups).

Cores that nobody shares look best for their cost. But they would give a site's start four cores instead of eleven, and so change every test's timing. We kept the layout, and wait for room on the common cores and the disk:

| stolen | tests started in 45 s, without and with the wait | medians, ms |
| --- | --- | --- |
| 0 | 78, 73 | 6 to 10, and 5 to 9 |
| 40% | with it, 45 | 14 to 44 |
| 60% | 54, 38 | 37 to 105, and 45 to 62 |

Those runs waited once half of the cores were taken, which costs a pressed machine 30% of its pace. It now waits from two thirds on, which was not measured.

No such wait can foresee the host. So the three tests that judge a calm median, which we found by listing experiments with no fault, now run alone, as the others that measure time already did. Their limits are the same.

## Storms under ASan

Running each storm with three copies too had doubled them, and five series already took 800 to 940 s of their 1,200. A series cannot simply be cut up, since it must show that every kind of fault fired.
But that is the same in every build. So the release build runs the series, and ASan runs the same 370 seeds as tests of their own, and 51 of them with three copies too. The slowest kinds start first.
In the release build the longest seed takes 51 s, where the longest series took 91. It has not yet been timed under ASan.
