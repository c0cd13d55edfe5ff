# Building on two cores

## The problem

A newcomer's first command is `scripts/demo`, perhaps on two cores. The code is about 250 small files, and
each took 5 to 15 s of CPU. Every one instantiates MessagePack's, fmt's and often nlohmann's templates anew.

All figures here were taken on a 32-core machine that other work kept at a load of 35 to 240.

## What was tried

| CPU seconds for one file | as it was | precompiled header | no debug lines | parsing only |
| --- | --- | --- | --- | --- |
| `cli/run.cpp` | 15.7 | 17.7 | 14.0 | 6.5 |
| `gateway/runs.cpp` | 10.8 | 9.6 | 10.0 | 4.6 |
| `log/reader.cpp` | 4.5 | 4.8 | 5.0 | 2.8 |

A precompiled header of the standard library, spdlog, fmt, nlohmann and MessagePack was the first guess, and
gained nothing. The time goes into instantiating and optimising, which it does not save.

Compiling a folder as one file does save them:

| folder | files | apart (sum of wall times) | as one (CPU) |
| --- | --- | --- | --- |
| `gateway` | 28 | 316 s | 92 s |
| `cluster` | 19 | 135 s | 36 s |
| `ingest` | 9 | 70 s | 23 s |

Compiling the command-line files without optimisation was not tried. They share inline functions with the hot
path, and the linker may keep either copy.

## The choice

`scripts/build` joined folders on machines with under 16 cores, and [now does on all](repeatable-ci.md#time). Larger ones kept files apart, so that an edit
recompiled one file. CI's sanitizer stages always join them, so a clash of private names cannot creep in. Five
files had one.

From a bare Debian 12 with the packages installed, `scripts/demo` then took 17 CPU-minutes, and the tests 10
more to compile. The command-line files, which each define the same private names, are the largest part left.

## CI in two phases

CI took 1,604 s on 32 cores, against a limit of 1,500: tests 344 s (without the page's, which never started), linters
140, ASan 532, TSan 416, fuzzers 56 and models 106. The stages ran one after another. The guess was that a few huge
unity files left the cores idle. That was the smaller part. These figures were taken at a load of 25 to 50:

| | CPU seconds to compile | slowest file | unit tests: sum, and slowest | real processes: sum, and slowest |
| --- | --- | --- | --- | --- |
| release | about 3,500 (wall times) | | 410 s | 1,970 s, 58 s |
| ASan | 4,700 | 197 s | 2,500 s, 164 s | 220 s, 46 s |
| TSan | 2,100 | 82 s | 640 s, 245 s | 305 s, 57 s |
| fuzzers, folders joined | 1,500 | | | |
| clang-tidy | at most 4,500 | | | |
| the page | | | | 124 s |

Each stage ended with most cores waiting for one thing: a file, one simulation of many seeds, a model, or a pytest
worker that had been dealt a row of slow tests. No stage can be made to fill the machine, but all together do.

- All that needs only CPU runs side by side, each job on half of the cores. ASan's chain is the longest, so other
  builds give way to it, and the linter to everything. The sum is about 20,000 CPU seconds, or 630 s.
- Tests with real processes come afterwards, as some measure waits and capacity. They mostly sleep, so 12 run at once,
  beside 4 under a sanitizer and the browser. They are dealt out one by one, except that those which share a cluster
  stay together. That should take about 220 s.

A jobserver would share the cores exactly, but Debian 12's Ninja has none. Smaller unity files would cost more CPU,
which is now what counts. The linker was already mold.

| CPU seconds for `catalogue` as one file, under ASan and UBSan | |
| --- | --- |
| `-O1 -g1` | 35 |
| `-O1 -g0`, which loses the lines in reports | 29 |
| `-O0` | 20 |
| Clang 22, `-O1` | 19 |
| `-Og` | 17 |

Files of tests are now compiled with `-Og` in every build. Fifty of them took 552 CPU seconds under ASan instead of
822. The linker may then pick their slower copies of inline functions, but three long simulations took 7.8, 9.5 and
11.3 s against 7.8, 9.6 and 12.9. The core stays at `-O1`, since the simulations run in it. Clang for the sanitizers is
the next thing to try, and was not tried beyond that one file.

## Linting

Debian's default clang-tidy is 14, which cannot parse libstdc++ 12's ranges. Debian 12 also has 22, which can.
The static analyser's checks are off. Clang 22 builds the fuzzers too, which gives the code a second compiler.

## Decoders that no file used, and the command line

A profile of one file (`clang -ftime-trace`, `root/root.cpp`) showed why the precompiled header had gained nothing: 3.4 of
the front end's 10.4 s went into `define_array<...>::msgpack_unpack`. The library's `MSGPACK_DEFINE` makes `msgpack_unpack`
an ordinary member, so every file instantiated the decoder of every struct in every header that it included, used or not.
`base/codec.hpp` now defines the macro with a template, and with fold expressions in place of tuples. The bytes are the same.

| GCC 12, `-O2 -g1`, CPU seconds, one run each | before | after |
| --- | --- | --- |
| `root/root.cpp` | 19.4 | 14.1 |
| `cli/timing.cpp` | 15.9 | 11.9 |
| `cli/run.cpp` | 17.2 | 18.8 |

The first try made the parameter a deduced `const Object&`. That fails, as the library passes a proxy that only converts
to `msgpack::object`.

The command line's files took 575 of the program's 2,340 s, since each compiled CLI11 anew. Their private names now
differ, so they are joined like any other folder.

Lower optimisation gains less than was hoped. `root` as one file took 48 s at `-O2 -g1`, 35 at `-O1`, 30 at `-Og` and 32 at
`-O0`. Clang 22 took 35 at `-O1`, and 19 at `-O0`.
