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

`scripts/build` joins folders on machines with under 16 cores. Larger ones keep files apart, so that an edit
recompiles one file. CI's sanitizer stages always join them, so a clash of private names cannot creep in. Five
files had one.

From a bare Debian 12 with the packages installed, `scripts/demo` then took 17 CPU-minutes, and the tests 10
more to compile. The command-line files, which each define the same private names, are the largest part left.

## Linting

Debian's default clang-tidy is 14, which cannot parse libstdc++ 12's ranges. Debian 12 also has 22, which can.
The static analyser's checks are off. Clang 22 builds the fuzzers too, which gives the code a second compiler.
