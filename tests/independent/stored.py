"""What can be read back of finished runs: exports, and recounts that lack a disk."""

from concurrent.futures import ThreadPoolExecutor

import h5py
import numpy as np
from eras import in_era
from truth import fingerprint

LARGEST_EXPORT = 150_000_000  # events, of 8 bytes each


def fingerprint_of(group, pulse_ids, era):
    tofs, index = group["event_time_offset"][()], group["event_index"][()].astype(int)
    pulses = np.repeat(pulse_ids[()].astype(np.uint64), np.diff([*index, len(tofs)]))
    ids = group["event_id"][()] if "event_id" in group else 0 * tofs
    return fingerprint(pulses + np.uint64(in_era(era, 0)), ids, tofs)


def export(cluster, layout, run, *options):
    """The facts of a run's export, or why there is none."""
    path = cluster.folder / f"{run['id']}.nxs"
    done = cluster.run("export", layout.name, "--run", run["id"], "--output", path, *options)
    if done.returncode:
        return done.stderr
    with h5py.File(path) as file:
        entry, names = file["entry"], [bank["name"] for bank in layout.banks]

        def under(name):
            return list(entry.get(f"{name}_events", {}).values())

        groups = [entry[f"{name}_events"] for name in names] + under("rejected") + under("masked")
        groups += [entry[name] for name in layout.monitors]
        total = sum(fingerprint_of(g, entry["DASlogs/pulse_id/value"], run["era"]) for g in groups)
        total += sum(fingerprint_of(g, g["pulse_id"], run["era"]) for g in under("undeclared"))
        facts = {"fingerprint": total % 2**64, "charges": {}, "counts": 0}
        for name in "undeclared", "late":
            facts[name] = sum(len(group["event_time_offset"]) for group in under(name))
        for name in names:
            bank = entry["instrument"][name]
            facts["charges"][name] = float(bank["proton_charge"][()])
            ids = bank["detector_number"][()]
            masked = ids[bank["pixel_mask"][()] != 0] if "pixel_mask" in bank else []
            facts["counts"] += int((~np.isin(entry[f"{name}_events/event_id"], masked)).sum())
    path.unlink()
    return facts


def failed_recounts(cluster, name, runs, without):
    """Recounts from the archives' directories alone, lacking in turn each of those in `without`
    and any other of its host."""

    def recount(job):
        run, lost = job
        left = [folder for folder in cluster.archives() if folder != lost]
        left = [folder for folder in left if not cluster.network or folder.parent != lost.parent]
        options = [word for folder in left for word in ("--archive", folder)]
        done = cluster.run("recount", name, "--run", run["id"], *options)
        return done.returncode and f"run {run['id']} without {lost}: {done.stdout}{done.stderr}"

    with ThreadPoolExecutor(3) as pool:
        return list(filter(None, pool.map(recount, [(r, lost) for r in runs for lost in without])))
