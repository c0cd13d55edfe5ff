# Python sends through a pipe

Python must act as a source with the C++ library's guarantees, at 20 M events/s.

| option | cost |
| --- | --- |
| The protocol again, in Python | A second copy of packing, checksums, resending and switching, which the simulator cannot drive. Its 50 ms timers would share the interpreter's lock with the user's code. |
| An extension module | A compiler or a wheel for each Python, for a package that otherwise needs only numpy. |
| **A child process, `halvard send`** | One copy of 8 bytes an event through a pipe. |

Only the third was built, since it met the target at once, and it serves any other language too. What
it has buffered is still saved if Python crashes.

`python/tests/source_bench.py small bank1 2` had 73, 67 and 85 M events/s acknowledged, in batches of
500,000, on a busy machine (load average 91 on 32 cores).
