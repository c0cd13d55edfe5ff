# A sample with a moving or idle motor was taken to be at the file's origin

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** The origin was the moderator, and the sample was scanned by 5 mm. `draft` put a bank of 2 m
at 20 m, and `replay` refused an instrument that fitted. The refusal came after 8c0f843.

**Cause** A sample's chain that could not be used was treated like none, and all other places were still
measured from it.

**Fix** A scanned sample is where it stood at the first pulse. A rotation with no value is passed over for
points on its axis. If the chain still cannot be used, no other chain gives a place, and `draft` says why.

**Cost** A file whose sample has an idle linear motor drafts without places, even where its origin happens to
be the sample.

**Test** `test_places_are_seen_from_a_sample_that_is_scanned_or_has_an_idle_turntable` and
`test_nothing_is_placed_from_a_sample_whose_own_place_is_unknown`, in `tests/nexus/test_places.py`.
