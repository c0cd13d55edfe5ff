"""Makes `data.tar.xz` and `exported.json` with a build of the release: `make.py PATH/TO/halvard`.

The data has one finished run. The JSON has some fields of the release's own export of it.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import h5py

HERE = Path(__file__).resolve().parent
FIELDS = [
    *(f"instrument/{bank}/difc" for bank in "abcdefg"),
    *(f"instrument/f/{axis}_pixel_offset" for axis in "xyz"),
    *(f"{name}_histogram/counts" for name in ("d", "beyond")),
]
program = Path(sys.argv[1]).resolve()

with tempfile.TemporaryDirectory() as scratch:
    data, export = Path(scratch) / "data", Path(scratch) / "1.nxs"
    os.environ["HALVARD_CLUSTER"] = str(data / "client.toml")
    up = subprocess.Popen(
        [program, "up", HERE / "facility.toml", "--data", data], stdout=subprocess.PIPE, text=True
    )
    next(line for line in up.stdout if line.startswith("ready"))
    try:
        for words in (
            ("generate", "tables", "--rate", "2k", "--seconds", "1", "--run"),
            ("recount", "tables", "--run", "1"),
            ("export", "tables", "--run", "1", "--output", export),
        ):
            subprocess.run([program, *words], check=True)
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
    with h5py.File(export) as root:
        exported = {path: root["entry"][path][()].tolist() for path in FIELDS}
    (HERE / "exported.json").write_text(json.dumps(exported, separators=(",", ":")) + "\n")
    subprocess.run(
        [
            *("tar", "--sparse", "--owner=0", "--group=0", "--exclude=*.tmp", "--exclude=./logs"),
            *("--exclude=./credentials", "--exclude=./run"),
            *("-cJf", HERE / "data.tar.xz", "-C", data, "."),
        ],
        check=True,
    )
