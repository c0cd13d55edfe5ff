"""Bins events by the code that docs/reference/instrument.md prints, for banks on an arc."""

import collections
import re

import numpy as np

from .program import ROOT

RULE = {}
exec(
    "\n".join(
        re.findall(
            r"```python\n(.*?)```", (ROOT / "docs/reference/instrument.md").read_text(), re.S
        )
    ),
    RULE,
)


def edges_of(axis):
    first = {"period": 0, "group": 1, "column": 0, "row": 0}.get(axis["quantity"])
    low, high = axis.get("range") or (first, first + axis["bins"])
    return RULE["bin_edges"](low, high, axis["bins"], axis.get("logarithmic", False))


class Reduction:
    """Each bank is a source of its own, and each histogram has `axes`."""

    def __init__(self, pulses, tables):
        """`pulses` has (vetoed, period) by declared ID, and `tables` arrays by pixel id."""
        self.ids = np.array(sorted(pulses))
        self.vetoed, self.periods = np.array([pulses[one] for one in self.ids]).T
        self.tables = tables
        self.counts = collections.defaultdict(int)
        self.tallies = collections.defaultdict(collections.Counter)

    @np.errstate(all="ignore")
    def add(self, instrument, source, pulse, ids, tofs_ns):
        bank = next((one for one in instrument["bank"] if one["name"] == source), None)
        if bank:
            row, column = np.divmod(ids - bank["first_id"], bank["width"])
            angle = RULE["ramp"](*bank["two_theta"], column.astype(float), bank["width"])
            place = RULE["arc_place"](
                bank["distance"], angle, bank["pixel_height"], row, bank["height"]
            )
            l1 = instrument["moderator_distance"]
            fixed = {
                "ei": instrument.get("incident_energy", 0),
                "ef": instrument.get("final_energy", 0),
            }
        else:
            (monitor,) = (one for one in instrument["monitor"] if one["name"] == source)
            place, l1, fixed = np.zeros((3, 1)), monitor["flight_path"], {}
        path, difc = RULE["geometry"](l1, *place)
        terms = {"difc": difc}
        if bank and "difc_file" in bank:
            terms = {name: self.tables[name][ids] for name in ("difc", "difa", "tzero")}
        hz = instrument["pulse_hz"]
        delay = {"delay_ns": 1000 * instrument.get("emission_delay_us", 0)}
        band = [
            instrument.get(*one)
            for one in (
                ("wavelength_start", 0),
                ("wavelength_end", np.nan),
                ("pulse_stride", 1),
                ("pulse_phase", 0),
            )
        ]
        made_by, flight_ns, out = RULE["unwrap"](pulse, tofs_ns, path, hz, *band, **delay)
        undeclared = (pulse - made_by > 63) | ~np.isin(made_by, self.ids)
        vetoed = ~undeclared & np.isin(made_by, self.ids[self.vetoed > 0])
        self.tallies[source].update(
            out_of_band=(out & ~undeclared & ~vetoed).sum(),
            undeclared=undeclared.sum(),
            vetoed=vetoed.sum(),
        )

        def values(quantity, **axis):
            if quantity == "group":
                return self.tables["group"][ids]
            if quantity in ("column", "row"):
                return column if quantity == "column" else row
            if quantity == "period":
                l2 = np.sqrt(sum(one * one for one in place))
                passing = RULE["passing_pulse"](
                    made_by, flight_ns, hz, instrument["period_distance"], l1, l2, **fixed, **delay
                )
                period = self.periods[np.searchsorted(self.ids, passing, side="right") - 1]
                return np.where((made_by <= passing) & (passing <= pulse), period, np.nan)
            more = {"gravity": axis.get("gravity", quantity in ("qx", "qy", "qz"))}
            if "vector" in axis:
                more["row"] = RULE["vector_row"](
                    quantity, axis["vector"], instrument.get("ub"), instrument.get("goniometer")
                )
                quantity = "h"
            elif quantity in ("h", "k", "l"):
                more["row"] = RULE["hkl_row"](
                    instrument["ub"], instrument["goniometer"], "hkl".index(quantity)
                )
            return RULE["any_value"](
                quantity, flight_ns, l1, *place, **terms, **fixed, **more, **delay
            )

        for spec in instrument["histogram"]:
            if spec.get("monitor") != (None if bank else source) or source not in spec.get(
                "banks", [source]
            ):
                continue
            bins = [RULE["axis_bin"](edges_of(axis), values(**axis)) for axis in spec["axes"]]
            shape = [axis["bins"] for axis in spec["axes"]]
            if groups := spec.get("groups_per_bank"):
                within = (ids - bank["first_id"]) * groups // (bank["width"] * bank["height"])
                bins.insert(0, instrument["bank"].index(bank) * groups + within)
                shape.insert(0, groups * len(instrument["bank"]))
            bins = np.array(bins).T
            inside = ~(undeclared | vetoed) & ((bins >= 0) & (bins < shape)).all(axis=1)
            for quantity, cut in spec.get("where", {}).items():
                keys = cut if isinstance(cut, dict) else {"range": cut}
                its = values(quantity, **keys)
                inside &= (keys["range"][0] <= its) & (its < keys["range"][1])
            flat = np.ravel_multi_index(bins[inside].T, shape)
            self.counts[spec["name"]] += np.bincount(flat, minlength=np.prod(shape)).reshape(shape)
