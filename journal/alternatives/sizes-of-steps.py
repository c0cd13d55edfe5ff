"""Frames beside a reduction, for several sizes of step and numbers of slots in one cluster.

It needs a DiskBudget that reads both numbers from the file /dev/shm/xstep.
"""
import sys, time, struct, json, os
sys.path.insert(0, "tools")
import science_rows as s
from statistics import median
o = s.parse()
def knob(kb, slots):
    fd = os.open("/dev/shm/xstep", os.O_RDWR | os.O_CREAT); os.pwrite(fd, struct.pack("QQ", kb << 10, slots), 0); os.close(fd)
knob(256, 3)
new = os.path.exists("src/storage/store/disk_budget.hpp")
cases = [None, (256, 3), (128, 3), (128, 2), (64, 3)] if new else [None, (256, 3)]
with s.powder(o) as lab:
    def reduce():
        d = lab.cluster.ask("reduce", "powder", "pattern", "--run=1", "--replace", *s.REDUCTIONS["pattern"])
        return d["events"] / d["seconds"] / 1e6
    beam = lab.beam(); lab.audited(lab.start_run(4))
    spans = {c: [] for c in cases}; rates = {c: [] for c in cases}
    for c in cases * (2 if new else 3):
        if c: knob(*c)
        t = time.time_ns()
        while time.time_ns() < t + 1.9e9:
            rates[c].append(reduce() if c else time.sleep(.1) or 0)
        spans[c].append((t, time.time_ns()))
        time.sleep(0 if new else .5)
    beam.terminate(); knob(256, 3); time.sleep(2.5)
    idle = median(reduce() for _ in range(3))
    assert lab.cluster.ask("recount", "powder", "--run", 1)["equal"]
    for c in cases: print(c, "p50 %.1f p99 %.1f" % lab.waits_ms(spans[c]), "M/s %.0f" % median(rates[c]))
    print("no beam %.0f" % idle)
