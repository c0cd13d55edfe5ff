# On a bank with listed ids, commands stalled frames for seconds

Filed as `limits/region-commands-stall`.

Also found as `planned-commands-wedge`.

**Found by.** Independent test of the stated limits, by a model.

**How it showed.** With a million listed ids, each added region held frames up for up to 4 s. With eight
regions, planning masks held them up for 16 s, and the seventh order failed. Loading 31 regions took 58 s.

**Cause.** Every check of a region or a mask sorted all of the instrument's ids. Ingest checked all the settings
again for every planned step, on its main thread. Workers sorted them for each source and each version of the
settings.

**Fix.** A description is sorted once, into stretches by bank, and its copies share the ids. A planned step is
checked only for what it can spoil. A worker sorts each source's ids once.

**Cost.** 12 bytes in every process for each stretch of consecutive ids. A worker keeps 40 bytes for each listed
id of its sources.

**Test.** `Planning.OfRegionsAndMasksOnListedIdsTakesLessThanLoadingThemOnce`.
