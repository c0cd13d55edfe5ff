"""Usage: scipp_histogram.py FILE.nxs OUT.npz

Histograms an exported run's events with scipp, from what scippnexus makes of the file.
"""

import sys
import warnings

import numpy as np
import scipp as sc
import scippnexus as snx

# scippnexus warns, and falls back to raw fields, when it cannot make sense of a group.
warnings.simplefilter("error", UserWarning)
with snx.File(sys.argv[1]) as file:
    entry = snx.compute_positions(file["entry"][()], store_position="position")

instrument = entry["instrument"]
moderator_distance = sc.norm(instrument["source"]["position"] - entry["sample"]["position"])
edges = entry["d_spacing_histogram"].coords["d_spacing"]
image, spectra = [], []
for name in ("bank1", "bank2"):
    pixels = instrument[name][f"{name}_events"].flatten(to="pixel")
    l2 = sc.norm(pixels.coords["position"])
    sin_theta = sc.sqrt((1 - pixels.coords["position"].fields.z / l2) / 2)
    difc = sc.scalar(505.556827, unit="us/(m*angstrom)") * (moderator_distance + l2) * sin_theta
    tof = pixels.bins.coords["event_time_offset"].to(unit="us", dtype="float64")
    pixels.bins.coords["d_spacing"] = tof / difc
    image.append(pixels.hist().values)
    groups = pixels.fold("pixel", sizes={"group": 4, "pixel": -1}).bins.concat("pixel")
    spectra.append(groups.hist(d_spacing=edges).values)

events = entry["bank1_events"]
times = events.coords["event_time_zero"]
early = events["event_time_zero", times[0] : times[10]]

np.savez(
    sys.argv[2],
    image=np.concatenate(image),
    d_spacing=np.concatenate(spectra),
    early=early.bins.size().values.sum(),
    time_type=str(times.dtype),
    temperature=entry["DASlogs"]["temperature"].values,
)
