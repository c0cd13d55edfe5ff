# Half the machines

## The question

Do four instruments at 40 M events/s keep up on eight hosts of 8 cores, which is the load of twelve on 24? If not, which stage and which resource hold them back?

One machine of 32 cores cannot say. The hosts alone take 35 to 50 cores, and the generators and viewers more. The rig has shown one instrument on narrow ports, but it has no disks, no delay on the wire, and one kernel for all.
The smallest cluster that answers it has those eight hosts, and four clients.
