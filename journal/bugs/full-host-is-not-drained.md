# A host whose file system is full could not be drained

**Found by.** An independent test of the operator's procedures, by a model. There the drain [never ended](drain-never-ends-on-full-host.md).

**How it showed.** `drain --host` failed after 20 s. It advised making room, or stopping the host and treating it as lost.

**Cause.** A host does not act on new places of the processes that it cannot save, since it would forget them at a restart.

**First attempt.** Only the advice was added. It remains for a directory that is read-only or damaged.

**Fix.** A data directory has 24 spare files whose space is allocated. If the places cannot be saved in the usual way, one is written over and renamed.
Freeing a ballast would not do, since whatever fills the disk takes that space too.

**Copy-on-write.** A file system that never writes in place needs free space even for that. So the host then removes a ballast of 1 MiB after all, and tries again.
That frees nothing if a snapshot holds the file, and whatever fills the disk may be quicker. Acting on unsaved places is no way out, since the host's processes read them from the file.

**Cost.** Up to 60 times the size of `client.toml`, and the ballast.

**Test.** `test_a_host_whose_file_system_is_full_is_drained`. Its second case stands for such a file system by emptying the
spare files, and failed before there was a ballast. Its third stands for a snapshot, and is expected to fail. No real ZFS or Btrfs was tried.
