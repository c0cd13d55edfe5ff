# A standby root had a backlog read again five times a second

**Found by.** A model's trace of [a merger that had stopped](merger-stops-at-an-idle-window.md).

**How it showed.** While some shares of a source were behind and others live, the node that was behind began to read its whole backlog anew every 200 ms. That alone filled its port.

**Cause.** A standby leaves a source's backlog to the leader, and judged that by each frame alone. A frame of the live shares ended the backlog, so it subscribed from where the
slow ones stood. The next frame found it far behind, so it gave up again.

**Fix.** A frame tells only whether the standby is behind with that frame's shares. A backlog ends when the leader has caught up with all of them.

**Cost.** While some shares stand still, the standby stays subscribed. So their backlog goes to both roots until the leader has published its first window.

**Test.** `AStandby.DoesNotKeepSubscribingWhileSomeSharesAreBehind`, which counted 15 subscriptions in 4 s.
