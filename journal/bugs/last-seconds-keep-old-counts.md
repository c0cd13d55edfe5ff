# `last:2` kept old counts while the beam was off

**Found by** A lead from the tests of the clients, by a model.

**How it showed** Timing closed two seconds of IDs without declaring a pulse. `last:2` still had the counts from before, and so had `window`.

**Cause** A sliding sum dropped a window only when newer ones had enough declared pulses. Windows without beam have none, and
empty ones never reach a sum.

**Fix** A sliding sum also drops the windows that lie that many IDs behind the published ones. A skip of under a second drops
nothing from `window`, so a beam that takes every second pulse does not make it flicker.

**Cost** After a jump of the IDs or a restart of timing, `last:N` begins afresh.

**Test** `test_a_sliding_sum_loses_its_counts_as_the_ids_go_on_without_beam`.
