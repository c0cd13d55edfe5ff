"""Replays of small files on an instrument called `plain`."""

import h5py


class Played:
    """A file's run, as its record and its export have it."""

    def __init__(self, cluster, file, *options):
        played = cluster.run("replay", file, "--instrument", "plain", "--run", "--fast", *options)
        run = int(played.stdout.split()[1])
        self.said, self.record = played.stderr, cluster.audited_run(run)
        self.file = file.with_name(f"run{run}.nxs")
        cluster.run("export", "plain", "--run", run, "--output", self.file)
        self.image = self["image_histogram/counts"]

    def __getitem__(self, path):
        with h5py.File(self.file) as root:
            return root["entry"][path][()].tolist()


def refusal(cluster, file, *options):
    arguments = ("replay", file, "--instrument", "plain", "--run", "--fast", *options)
    refused = cluster.run(*arguments, check=False)
    assert (refused.returncode, refused.stdout) == (1, "")
    return refused.stderr
