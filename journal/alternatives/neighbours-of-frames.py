#!/usr/bin/env python3
"""What made-up work beside the reference instrument costs its frames. Run it from the repository's top."""
import mmap, multiprocessing as mp, os, sys, ctypes
sys.path.insert(0, "tools")
from science_rows import *
K = 1024; SIZE = 1 << 30; BIG = "/var/tmp/neighbours.bin"
libc = ctypes.CDLL(None)

def read(done, me, size):
    fd, buffer, at = os.open(BIG, os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, size), me << 25
    while True:
        done[me] += os.preadv(fd, [buffer], at % SIZE); at += size

def write(done, me, size):
    "At 320 MB/s on average, in bursts of 320 MB."
    data = os.urandom(size)
    while True:
        began, fd = time.time(), os.open("/var/tmp", os.O_RDWR | os.O_TMPFILE)
        for at in range(0, 320 << 20, size):
            done[me] += os.write(fd, data)
            libc.sync_file_range(fd, ctypes.c_long(at), ctypes.c_long(size), 7)
        os.fsync(fd); time.sleep(max(0, began + 1 - time.time()))

def spin(done, me, idle):
    os.nice(19)
    if idle: os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True: pass

CASES = [(read, 0, 0), (read, 32, 2048 * K), (read, 3, 1024 * K), (read, 3, 256 * K), (read, 3, 64 * K), (read, 1, 256 * K),
         (write, 1, 1024 * K), (write, 1, 256 * K), (spin, 32, 0), (spin, 32, 1), (spin, 8, 0), (read, 0, 1)]
o = parse()
with open(BIG, "wb") as f:
    for _ in range(16): f.write(os.urandom(64 << 20))
    os.fsync(f.fileno())
with powder(o) as lab:
    beam = lab.beam(); out = []
    for work, count, size in CASES:
        done = mp.RawArray("q", 32)
        all = [mp.Process(target=work, args=(done, me, size)) for me in range(count)]
        for one in all: one.start()
        began = time.time_ns(); lab.cluster.until(lambda: False, 4)
        out.append((f"{work.__name__} {count}x{size // K or size}", (began, time.time_ns()), sum(done) / 4e6))
        for one in all: one.kill(); one.join()
        time.sleep(0.4)
    beam.terminate()
    for name, span, rate in out: print(name, "p50=%.0f p99=%.0f" % lab.waits_ms([span]), f"{rate:.0f}MB/s")
os.unlink(BIG)
