# Twelve instruments on one machine have frames over 20 s late (open)

**Found by** Independent test of `examples/facility.toml` at 4 M events/s for each instrument, by a model.

**How it showed** The worst instrument's p99 was 21 and 23 s, with exact counts, while a quarter of the cores were idle.

**Likely cause** A log node serves all its links on one thread, and the example has six. With only its first two
instruments, and the data in memory, each of those threads ran for 0.20 to 0.28 s a second, and no other process's main thread for
over 0.10. Twelve would need about 1.5 s a second of each, however many cores are idle. The machine was busy, which
makes such times longer.

**Tried** Only that measurement. A profile of one such thread was led by the kernel's wake-ups and by `malloc`, and
showed no loop of ours. Twelve instruments were not run again, with six log nodes or with more, for want of a quiet machine.
Separate machines, which have a log node each, are unmeasured.

**Test** None. Start the example, and then twelve of `halvard generate NAME --rate 4M --seconds 20 --run` together.
