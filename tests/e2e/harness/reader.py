"""Follows a page of the manual as its reader would, in one shell and one Python session.

| block                             | what is done with it                        |
| --------------------------------- | ------------------------------------------- |
| sh, python                        | It is run, and must succeed.                |
| toml whose first line is `# NAME` | It is saved under that name.                |
| text                              | The block before must print it, in the end. |

In a text, any number stands for any other, and `...` for anything.
"""

import contextlib
import re
import subprocess
import sys

import psutil

from .program import ROOT, wait_for

DONE = "the block is done"

# It takes each block as a quoted line, and ends at the first error.
PYTHON = """
import ast, sys
names = {}
for line in sys.stdin:
    exec(ast.literal_eval(line), names)
"""


def blocks_of(page):
    return re.findall(r"^```(\w*)\n(.*?)^```", page, re.S | re.M)


def pattern_of(text):
    def words(piece):
        literals = (re.escape(one) for one in re.split(r"\d[\d.]*(?<!\.)", " ".join(piece.split())))
        return r"[\d.]+".join(literals)

    return ".*".join(words(piece) for piece in text.split("..."))


class Session:
    def __init__(self, command, directory, env, output):
        self.output, self.read = output, 0
        with output.open("a") as file:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=file,
                stderr=file,
                cwd=directory,
                env=env,
                text=True,
            )

    def printed(self):
        """All that has come since the last block began."""
        return self.output.read_text()[self.read :]

    def run(self, block, as_input):
        self.read = len(self.output.read_text())
        self.process.stdin.write(as_input)
        self.process.stdin.flush()

        def is_done():
            assert self.process.poll() is None, f"this failed:\n{block}\n{self.printed()}"
            return DONE in self.printed()

        wait_for(is_done, block)

    def await_text(self, text):
        pattern = pattern_of(text)
        wait_for(lambda: re.search(pattern, " ".join(self.printed().split())), text)


class Reader:
    """`cluster` has not been started. It lends its directory, and its mark on our processes."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.directory = cluster.directory
        (self.directory / "examples").symlink_to(ROOT / "examples")
        cluster.config.unlink()
        env = {name: value for name, value in cluster.env.items() if name != "HALVARD_CLUSTER"}
        self.env = env | {
            "PATH": f"{cluster.program.parent}:{env['PATH']}",
            "PYTHONPATH": str(ROOT / "python/src"),
        }
        self.shell = self._start(["bash", "-e"], "shell.txt")
        self.python = None

    def _start(self, command, output, **env):
        return Session(command, self.directory, self.env | env, self.directory / output)

    def follow(self, page):
        last = None
        for language, block in blocks_of(page):
            if language == "sh":
                last = self.shell
                last.run(block, f"{{\n{block}}} </dev/null\necho {DONE}\n")
            elif language == "python":
                last = self.python = self.python or self._start_python()
                last.run(block, repr(f"{block}print({DONE!r})") + "\n")
            elif language == "toml":
                (self.directory / re.match(r"# (\S+)\n", block)[1]).write_text(block)
            else:
                assert language == "text", f"nobody checks this block:\n{block}"
                last.await_text(block)

    def _start_python(self):
        self.shell.run("", f'echo "$HALVARD_CLUSTER"; echo {DONE}\n')
        client_file = self.shell.printed().splitlines()[-2]
        command = [sys.executable, "-u", "-W", "error", "-c", PYTHON]
        return self._start(command, "python.txt", HALVARD_CLUSTER=client_file)

    def transcript(self):
        sessions = filter(None, (self.shell, self.python))
        return "".join(one.output.read_text().replace(f"{DONE}\n", "") for one in sessions)

    def close(self):
        print(self.transcript())
        while processes := self.cluster.processes():
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
        for session in filter(None, (self.shell, self.python)):
            session.process.communicate()
