# Where the time goes

## The question for separate machines

One machine cannot run the main job: twelve instruments at 40 M events/s need some 160 cores, and 48 disks and ports. The earlier figures at that size give each stage's
*latest* part only. So they cannot say whether all hosts are slow, or a few, or whether hosts mostly wait. Which is it, in each phase, and who is last? The answer decides what to speed up.
The smallest cluster that answers it is the job's own: 48 hosts and 12 machines for sources and viewers, for about a quarter of an hour.
