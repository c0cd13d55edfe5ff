# An export succeeded although a write failed

Filed as `connectors/export_ignores_failed_write`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** One write failed with ENOSPC, injected by strace. The export exited 0 with a wrong dataset,
for 77 of its first 130 writes. `archive delete` would then have trusted the file.

**Cause.** HDF5 buffers a small contiguous dataset, and writes it when it is closed. The destructor that
closes it dropped the result, and the last flush does not write it again.

**Fix.** That buffer is turned off, so such a write fails where it is made. `Node::create` now also owns the
file's whole life, and throws if the closing of any identifier failed, the file's own included.

**Cost.** None seen. Each small dataset is still one write.

**Test.** `test_one_failed_write_fails_the_export`, in `tests/nexus/test_export_faults.py`.
