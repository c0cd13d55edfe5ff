# The room that archivers hold back grew into what is left to etcd

**Found by.** An independent test that checked clients' records against the promises, by a model, from reading the code.
A unit test confirmed it.

**How it showed.** On a disk with only the 256 MiB free that log nodes leave to etcd, an archiver still took its room for
deletions, up to 97 MiB. Three archivers on one disk could so take nearly all of it.

**Cause.** It left only 256 KiB, so that it could take its room back after a deletion on a full disk.

**Fix.** It leaves the same 256 MiB as a log node. Below that it takes back only what it has itself given up for a
deletion, and never leaves less free than there was before it did.

**Cost.** An archiver that starts with under 256 MiB free holds nothing back until there is more.

**Test.** The three of `BallastTest`.
