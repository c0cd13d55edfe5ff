# Under a band, a replay lost the periods of events that were stamped at skipped IDs

**Found by** The seeded test of random exports and replays, on its first run.

**How it showed** In four of six runs with a band, a histogram by period had fewer counts in the replay, such as 25 for 40 in one period.

**Cause** An export lists such events under a declared pulse, with longer times, since other readers know no other. The replay sent them with that stamp. A neutron
that seems to pass the flipper after its stamp has no period. They could also meet another mask or slice of time.

**Fix** The export says in `moved_events` which they are, and the replay gives them their own stamps and times. A time that is not known
is no longer shifted, so the message about such times counts them all.

**On the way** The times alone cannot tell a moved event from one that a detector held over a pulse. So earlier exports still go by the
guess that mends only events under a lost pulse.

**Cost** Exports gain a group, with 32 bytes for each bank and skipped ID that has counted events.

**Tests** `test_events_of_skipped_ids_keep_their_periods_and_masks` in `tests/nexus/test_replayed_state.py`, and `tests/nexus/test_random_trips.py`.
