#!/usr/bin/env python3
"""Lists each run's files in an SQLite catalogue. In the facility file:

    after_export = ["/usr/local/bin/catalogue.py", "/data/catalogue.db"]

It stores no file, so leave `after_export_stores` out. A real catalogue's client takes the place of
the SQL, and like this must take a repeat for the same file as a success.
"""

import contextlib
import json
import sqlite3
import sys

run = json.load(sys.stdin)
file, fields = run["this_file"], run["fields"]
with contextlib.closing(sqlite3.connect(sys.argv[1], timeout=30)) as catalogue, catalogue:
    catalogue.execute(
        "CREATE TABLE IF NOT EXISTS files"
        " (path PRIMARY KEY, xxh3, instrument, run, title, start_ns, fields)"
    )
    row = file["path"], file["xxh3"], run["instrument"], run["id"], run["title"], run["start_ns"]
    catalogue.execute("REPLACE INTO files VALUES (?, ?, ?, ?, ?, ?, ?)", (*row, json.dumps(fields)))
