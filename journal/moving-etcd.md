# Moving a member of etcd

## The problem

When healing moved a member off an unplugged host, the other two once answered nothing for 10 s. Seven more moves did not repeat it.
Frames need etcd only for a takeover, so at first that looked harmless.

It is not, since a move causes takeovers. Roots and ingests avoid etcd's hosts, so they leave the host that gets the member, at the same moment. We computed the places after the loss of each member's host:

| hosts | 4 | 5 | 6 | 7 | 8 | 12 | 24 | 48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Roots that leave a live host, with one small instrument | 0 | 0 | 0 to 1 | 0 to 1 | 0 | 0 | 0 | 0 |
| With twelve | 4 | 8 to 9 | 8 | 7 | 4 to 5 | 2 to 3 | 1 | 0 |

Their successors raced the new member, which removes its predecessor as soon as it starts. A drain also killed the old member at that moment, even if it led etcd.

Why etcd fell silent is still not known. Our guess is that a member blocks while it stops talking to the dead peer, and with two members left, one is enough to stop etcd.

## The options

| option | verdict |
| --- | --- |
| Move no root in a change that moves a member | Not built. Each host computes the places again from the ones it is told, and so do hosts of 0.4.0. They would move the root all the same. |
| Keep the old root until etcd is whole again | Not built. Two processes would have one name, and the routes already lead to the new one. |
| Have the new member wait until all takeovers are seen to be over | Not built. An ingest takes a stream over only when its source next speaks, so nothing shows that none is due. |
| **The new member waits 2 s before it removes its predecessor** | Taken. etcd has two members for that much longer. |
| **A drain first passes etcd's lead to a member that stays** | Taken, with the code that a reboot uses. It also serves when members are parted. |

## Figures

All were run on six hosts as namespaces of one shared machine, at 600,000 events a second. The leading root and an ingest move with the member. Every run's count was exact.

| the slowest frame, ms | before | after | the change that it shows |
| --- | --- | --- | --- |
| The member's host is lost. etcd is paused for 10 s once that member is removed. | 150 | 259 | None. The takeover won the race. |
| The same, and the standby root wakes 1 s late | 11,300 | 1,248 | The wait of 2 s |
| The host of etcd's leader is drained, three runs each | 245, 381, 417 | 98, 249, 84 | Both, which were not timed apart |

The first two rows are single runs at a load of about 100. In the third, both programs ran side by side on ten cores of their own.

## What stays

- A takeover that is not over in 2 s, or that another fault causes during the move, still waits for etcd.
- A member that moves because its host has left the facility file does not pass the lead on first. Drain the host before that.

**Test.** `test_moving_etcd.py`. Passing the lead at a drain has only the measurement above.
