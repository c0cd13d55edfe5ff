"""A host's own disk: ext4 in a file, which forgets what was not synced when its power is cut."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

SIZE_BYTES = 16 << 30  # sparse
EXT4_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


class LoopDisk:
    def __init__(self, folder):
        self.folder, self.image = folder, folder.resolve().with_name(f"{folder.name}.img")
        self.witness = folder / "never-synced"
        folder.mkdir()
        with self.image.open("xb") as image:
            image.truncate(SIZE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=64", self.image], check=True)
        self.mount()
        (folder / "lost+found").rmdir()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,discard", self.image, self.folder], check=True)

    def unmount(self):
        deadline = time.time() + 20
        while subprocess.run(["umount", self.folder], capture_output=True).returncode:
            if time.time() > deadline:
                raise RuntimeError(f"{self.folder} is still in use")
            time.sleep(0.1)

    def cut(self):
        # The call would stop any file system, the machine's own too.
        device = self.folder.stat().st_dev
        backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
        if Path(backing.read_text().strip()) != self.image:
            raise RuntimeError(f"{self.image} is not mounted on {self.folder}")
        with self.witness.open("wb", 0) as file:
            file.write(b"lost")
            fcntl.ioctl(file, EXT4_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    def restore(self):
        """Returns whether a write that was not synced has indeed been lost."""
        self.unmount()
        self.mount()
        lost = not self.witness.exists() or self.witness.read_bytes() != b"lost"
        self.witness.unlink(missing_ok=True)
        return lost
