# A process that outlived its cluster

Each CI run left one `halvard serve etcd-0` behind. There were two causes.

- **The harness** killed a cluster's processes before the other hosts' `halvard up`, which it counted as clients. Those started their children
  again, and were then killed. It now stops and kills all as one.
- **Processes outlive their supervisor by design,** and end when their data directory is deleted. But that check began only once a role had
  started. A member of etcd that waits for the other two, or a log node that waits for etcd, never got there. The check now runs in those
  waits too. etcd itself, once started, still does not notice.
