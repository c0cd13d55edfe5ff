# Supervisors that may die

## The problem

Killing or pausing `halvard up` must not hurt the run, a new one must take over its processes, and
`halvard status` must give the id and state of a process that is paused, quickly, whether or not its
supervisor answers. A node has the same duties towards its workers.

## Options

None of the rejected ones was built; each fails a requirement outright.

- **Children die with their parent.** There are never orphans, but killing `up` stops the host.
- **Files that hold ids.** They go stale, and after a reboot name somebody else's process.
- **Ask the supervisor.** It says nothing just when it is the one that is paused.
- **Locks (taken).** Each process holds a lock on a file named after it, and the length of the locked
  range is its id. The kernel drops it at death, shows it while the process is paused, and refuses a
  second process of that name. Nothing is written, so a full disk does not matter. etcd inherits its
  lock across `exec`.

A supervisor is then stateless. For each process that should run, it finds the lock or starts the
process, and watches a pidfd. Adoption, restart and first start are one path.

A second locked range carries a digest of the program and settings that the process started with.
Reloading, upgrading, adding nodes and a new `up` with a changed file are all the same step: replace,
one at a time, whatever has the wrong digest. The rollout stops at a replacement that crash-loops.

The price is that processes outlive an `up` that is killed and never restarted. `halvard down` ends
them, and all but etcd end by themselves if their data directory is deleted.

## Ports

Hosts share no state but the facility file, so a port must follow from the file alone, and must not
move when nodes or instruments are added to a running cluster. Counting processes along a host would
move them. One port a host, with `up` passing connections on, would put `up` on every failover's path.
So each instrument has a block of 400 by its place in the file, and each role a fixed part of it. That
is why instruments can only be added at the end.

## Figures

`facility.toml`, 3,033 processes on a shared 32-core VM at a load of about 15, one run, taken before
the gateways and archiver were part of it: ready in 4.0 s, `status` in 0.27 s, stopped in 0.75 s. Idle,
it used 1.5 cores, and a worker 1.3 MB of private memory.
