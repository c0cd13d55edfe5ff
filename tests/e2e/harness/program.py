"""Running the `halvard` program."""

import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = Path(os.environ.get("HALVARD", ROOT / "build" / "halvard"))

# The same with one more format level, from tests/cluster/next_release.
NEXT_PROGRAM = PROGRAM.with_name("halvard_next")

# Seconds. Only a hang takes this long, even on two busy cores under a sanitizer.
PATIENCE = 90


def wait_for(condition, what, timeout=PATIENCE, pause=0.05):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s in vain for {what}"
        time.sleep(pause)
    return value


def halvard(*arguments, check=True, env=None, timeout=2 * PATIENCE, program=PROGRAM, cwd=None):
    """Runs a command to its end, and returns its `CompletedProcess`."""
    command = [str(word) for word in (program, *arguments)]
    done = subprocess.run(
        command, capture_output=True, text=True, env=env, timeout=timeout, cwd=cwd, check=False
    )
    assert not check or done.returncode == 0, (
        f"{command} gave {done.returncode}:\n{done.stdout[-2000:]}\n{done.stderr[-4000:]}"
    )
    return done


class Child:
    """A command in the background. `lines` gathers its output, with the time each line came."""

    def __init__(self, command, log, env):
        self.log = log
        self.lines = []
        with log.open("a") as errors:
            # It is told to stop if the test runner dies.
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "TERM", *map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=errors,
                env=env,
                cwd=log.parent,
                text=True,
            )
        self.pid = self.process.pid
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self):
        with self.process.stdout as output:
            for line in output:
                self.lines.append((time.time_ns(), line))

    def records(self):
        """Its lines so far as JSON objects, each with `received_ns` added."""
        return [json.loads(line) | {"received_ns": when} for when, line in list(self.lines)]

    def running(self):
        return self.process.poll() is None

    def errors(self):
        return self.log.read_text(errors="replace")

    def wait(self, check=True, timeout=2 * PATIENCE):
        code = self.process.wait(timeout)
        # Processes that it started may keep the pipe open.
        self._reader.join(1)
        assert not check or code == 0, f"{self.process.args} gave {code}:\n{self.errors()[-4000:]}"
        return code

    def failure(self):
        """Waits for it to fail, and returns what it said."""
        assert self.wait(check=False) == 1, self.errors()
        return self.errors()

    def stop(self, how=signal.SIGINT):
        """Signals it, and returns its exit code."""
        self.process.send_signal(how)
        return self.wait(check=False, timeout=PATIENCE)
