# A source stayed with an ingest that saved nothing

**Found by.** A test of grey failures on nine hosts, by a model. The ingest's host lost its packets of over 1,400 bytes, as with a wrong MTU.

**How it showed.** Nothing was acknowledged for 20 to 41 s, while the standby was healthy. Losing all packets cost 0.1 s.

**Cause.** A source took each new sentence of trouble from its ingest for a step forward, so that a slow takeover would not be broken off. A writer that keeps trying other log nodes has a new sentence each time.

**Fix.** What an ingest says of its tries no longer counts. Only a parcel that is held back on purpose excuses it. A slow takeover still finishes, since the limit doubles each time that it is broken off.

**Rejected.** Counting only sentences that are new within one wait would have been one more rule, and with 480 log nodes there are enough new ones for minutes.

**Test.** `Failover.AnIngestThatSavesNothingIsLeftWhateverItSaysOfItsTries`. `SlowSyncs` holds the other side.

**What stays (open).** In the last check of 0.5.0, that test of nine hosts waited 3.1, 8.7, 8.3, 5.9, 4.3 and 8.5 s, where it allows 7.5. The last three were on a machine that had grown quiet, so load alone does not explain it.
It was not traced. The limit that doubles is the first suspect, since a source may be sent back to the same ingest.
