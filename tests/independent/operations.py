"""What operators do to a running cluster. A part of `Faults`."""

import os
import re
import shutil
import time

from cluster import all_are, wait_until


def runs_program(pid, program):
    return os.path.samefile(f"/proc/{pid}/exe", program)


class Operations:
    def command(self, *arguments):
        done = self.cluster.run(*arguments)
        if done.returncode:
            self.notes["failed"] = f"{arguments}: {done.stderr}"
        return done.returncode == 0

    def redeploy(self):
        workers = [process["pid"] for process in self.known if process["role"] == "worker"]
        return self.command("redeploy", self.name) and all_are(workers, "X")

    def build_anew(self, name):
        """A file that works as the program does, and has other bytes."""
        draft = shutil.copy(self.cluster.program, self.cluster.folder / "draft")
        with open(draft, "ab") as file:
            file.write(os.urandom(16))
        return draft.rename(self.cluster.folder / name)

    def all_run(self, program, *roles):
        def all_do():
            pids = [p["pid"] for p in self.cluster.processes() if p["role"] in roles]
            return pids and all(pid and runs_program(pid, program) for pid in pids)

        return wait_until(all_do, 10)

    def redeploy_new(self):
        program = self.build_anew("next")
        fired = self.command("redeploy", self.name, "--program", program)
        return fired and self.all_run(program, "worker")

    def redeploy_broken(self):
        """A program that ends at once must cost one worker, until a redeploy of one that works."""
        workers = [process["pid"] for process in self.known if process["role"] == "worker"]
        done = self.cluster.run("redeploy", self.name, "--program", shutil.which("false"))
        left = {process["pid"] for process in self.cluster.processes()} & set(workers)
        if not done.returncode or len(left) != len(workers) - 1:
            self.notes["failed"] = f"{len(left)} of {len(workers)} workers are left: {done}"
        self.notes.update(ridden_out=True, held=(self.notes["start"], time.time()))
        return self.redeploy_new()

    def upgrade(self):
        """Installs a new program at the old one's path, and has every process replaced."""
        program = self.build_anew("halvard")
        roles = "log", "archiver", "gateway", "ingest", "root", "merger", "node"
        return self.command("reload", "--all") and self.all_run(program, *roles)

    def grow(self, what):
        """Adds a log node or a node, as the runbook says."""
        role, text = what.removesuffix("s"), self.cluster.config.read_text()
        count = sum(process["role"] == role for process in self.known)
        self.cluster.config.write_text(re.sub(rf"\b{what} = \d+", f"{what} = {count + 1}", text))
        if advice := re.search(r"keep (shares = .*)", self.cluster.run("reload").stderr):
            text = self.cluster.config.read_text()
            self.cluster.config.write_text(text.replace("processes =", f"{advice[1]}\nprocesses ="))
        self.command("reload")
        return sum(process["role"] == role for process in self.cluster.processes()) == count + 1

    def drain(self):
        self.choose("node")
        order = "drain", self.name, self.notes["victims"][0]
        self.command(*order)
        time.sleep(2)
        fired = any(process["state"] == "draining" for process in self.cluster.processes())
        return self.command(*order, "--undo") and fired
