# A state of over 8 KiB stopped following its run

Filed as `clients/large-state-freezes`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** With a mask of 900 single pixels, a viewer got one state in 10 s, and its run stood at 1.0
s.

**Cause** A large state was sent only when a signature of chosen fields changed, and the run's totals were not
among them.

**Fix** A large state is compared with the one that the viewer last got. If only totals are new, it is sent
within a quarter of the viewer's bytes a second, because states go before pictures and a mask can be a
megabyte.

**Cost** Up to 500 kB/s more for each viewer, at the default rate. A state of over 250 kB follows its run less
often than twice a second.

**Test** `LiveStateTest.ALargeStateFollowsItsRunsTotals`.
