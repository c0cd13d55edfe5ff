"""What a cluster tells of frames and runs."""

from __future__ import annotations

import math
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from json import loads
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    from ._histogram import Histogram

Json = Mapping[str, Any]


def known_fields(record: Any, json: Json) -> dict[str, Any]:
    """The items that the dataclass `record` has fields for. A newer gateway may send more."""
    return {item.name: json[item.name] for item in fields(record) if item.name in json}


def split_picture(picture: bytes) -> tuple[dict[str, Any], memoryview]:
    """Its header and its cells."""
    (length,) = struct.unpack_from("<I", picture, 4)
    return loads(picture[8 : 8 + length]), memoryview(picture)[8 + length :]


def _number(value: float | None) -> float:
    return math.nan if value is None else value


@dataclass(frozen=True)
class Exposure:
    """What some counts are normalised by: of exactly their pulses, less the vetoed ones."""

    pulses: int
    good_pulses: int
    seconds: float
    charge_uah: float
    events: int
    """All saved events, of detectors and monitors, binned or not."""
    counts: int
    """The detectors' events that a preset goes by: not vetoed, masked or unknown."""
    masked: int
    unknown: int
    undeclared: int
    monitors: Mapping[str, int]
    first_description: int = 0
    last_description: int = 0
    """The versions of the description at its first and its last pulse."""
    doubtful_pulses: int = 0
    """Those whose events may have another pulse's veto, because the band lagged its motor."""
    beam_doubt: float = 0
    """By what fraction a rate by charge may be off, as slow neutrons arrive after later pulses."""
    monitor_doubt: float = 0
    """The same for a rate by any monitor."""


@dataclass(frozen=True)
class SourceTally:
    """A detector's or monitor's part in a run. The first four are what it was live for."""

    pulses: int
    good_pulses: int
    seconds: float
    charge_uah: float
    events: int
    counts: int
    vetoed: int
    masked: int
    unknown: int
    undeclared: int
    not_live: int
    late: int
    left_out: int
    out_of_band: int = 0
    beam_doubt: float = 0
    """As in `Exposure`."""


@dataclass(frozen=True)
class Reading:
    pulse: int
    name: str
    value: float
    time_ns: int
    placement: Literal["exact", "estimated", "late", "unplaced"] = "exact"
    """How well its own pulse is known."""
    earliest_pulse: int | None = None
    latest_pulse: int | None = None
    """If it is estimated or late, these bound its own pulse, as far as they are known."""
    other_sensor: bool = False
    """It is not known to be of the sensor that has its name in this window."""
    unit: str | None = None
    """That of such a reading, if it is known."""
    text: str | None = None
    """With one, `value` is NaN unless it numbers that text."""
    alarm: Literal["none", "minor", "major", "invalid", "disconnected"] = "none"

    @property
    def comes_into_force(self) -> bool:
        """If not, its sensor has no value from its pulse on."""
        has_value = self.text is not None or not math.isnan(self.value)
        return has_value and not self.other_sensor and self.placement != "unplaced"

    @classmethod
    def from_json(cls, json: Json) -> Reading:
        return cls(
            json["pulse"],
            json["name"],
            _number(json["value"]),
            json["time_ns"],
            json.get("placement", "exact"),
            json.get("earliest_pulse"),
            json.get("latest_pulse"),
            json.get("other_sensor", False),
            json.get("unit"),
            json.get("text"),
            json.get("alarm", "none"),
        )


@dataclass(frozen=True)
class Frame:
    """One publication of one window. A later one with the same `start` replaces it."""

    seq: int
    run: int | None
    era: int
    """How often timing had been restarted. Pulse IDs may repeat in another era."""
    first_pulse: int
    last_pulse: int
    complete: bool
    correction: bool
    provisional: bool
    """It only says that the timing system is late."""
    missing: Sequence[str]
    events: int
    run_events: int
    vetoed: int
    masked: int
    unknown: int
    undeclared: int
    not_live: int
    late: int
    left_out: int
    absent: Sequence[str]
    """The sources that were not live for all of its pulses."""
    time_ns: int | None
    pulses: int
    good_pulses: int
    seconds: float
    charge_uah: float
    monitors: Mapping[str, int]
    readings: Sequence[Reading]
    unlisted_readings: int
    """How many of those so far a partial frame leaves out, for being too many."""
    in_force: Mapping[str, float]
    """Each sensor's last reading before the window, or NaN if it has lost its value."""
    histograms: Mapping[str, Histogram] = field(default_factory=dict, repr=False, compare=False)
    """Those that were asked for."""
    description_version: int = 0
    written_off: bool = False
    """It lacks only what has been written off, so no correction follows."""
    out_of_band: int = 0
    beam_doubt: float = 0
    monitor_doubt: float = 0
    """Both as in `Exposure`."""
    mark: str = field(default="", repr=False, compare=False)
    in_force_from: Mapping[str, Json] = field(default_factory=dict, repr=False)
    """For each value in force, its reading's `pulse`, `age_s` and any mark of its placement."""
    sensor_gaps: Sequence[Json] = ()
    """Each `sensor` that had lost its value from a `first_pulse` to a `last_pulse`."""
    lagging: Sequence[str] = ()
    """The motors that were not where the description has them."""
    sensor_doubts: Sequence[Json] = ()
    """Like `sensor_gaps`, the pulses that a reading which is listed later may be of."""
    rivals: Mapping[str, Sequence[float] | None] = field(default_factory=dict, repr=False)
    """By sensor, the least and the most of those readings, or `None` if one has no value."""
    withheld: Literal["counts", "all"] | None = None
    """It is in no run of the token's proposals, so its counts are blank, or its sensors too."""

    @property
    def start(self) -> tuple[int, int]:
        """Its era and first pulse, which put windows in order."""
        return self.era, self.first_pulse

    @property
    def end(self) -> tuple[int, int]:
        """Its era, and the pulse after its last."""
        return self.era, self.last_pulse + 1

    def __getitem__(self, histogram: str) -> Histogram:
        return self.histograms[histogram]

    @classmethod
    def from_json(cls, json: Json) -> Frame:
        items = known_fields(cls, json)
        items["readings"] = [Reading.from_json(one) for one in json["readings"]]
        items["in_force"] = {name: _number(value) for name, value in json["in_force"].items()}
        return cls(**items)


Part = Literal["on_time", "late", "all"]


@dataclass(frozen=True)
class LatePart:
    """A run's events that were saved after their pulses had closed. It only grows."""

    events: int
    """All that it has, of detectors and monitors, binned or not."""
    counts: int
    """The detectors' events that reach its histograms."""
    uncounted: int
    """Saved late events that it lacks, as it does for a moment after they come."""
    sources: Mapping[str, Mapping[str, int]]
    """Each source that has any, with its `events`, `counts`, `masked` and other tallies."""


@dataclass(frozen=True)
class SensorSummary:
    """A sensor over the good pulses of a run."""

    mean: float
    min: float
    max: float
    unit: str
    unknown_pulses: int
    """Those for which it had no value, or had another unit."""
    marked: bool
    """Whether it rests on readings whose own pulses are not known exactly."""


@dataclass(frozen=True)
class Run:
    id: int
    title: str
    state: Literal["planned", "running", "stopping", "finished"]
    era: int
    first_pulse: int | None
    """None while it is queued."""
    last_pulse: int | None
    start_ns: int
    end_ns: int
    started_by: str
    stopped_by: str
    exposure: Exposure
    sources: Mapping[str, SourceTally]
    gaps: Sequence[Json]
    """Each `source` that was not live from a `first_pulse` to a `last_pulse`, timing too."""
    lost: Sequence[Json]
    """The same for stretches whose saved data lost every copy before it was counted."""
    omissions: Sequence[Json]
    """Each `source` that left input out, with a `count` of times and the `latest` cause."""
    audit: Literal["pending", "equal", "different", "impossible"]
    recount: Json | None
    """The verdict of `halvard recount`, if there has been one."""
    histograms: Sequence[Json] = field(repr=False)
    """Each binning that it has had, with its `name`, `id`, `first_pulse` and `last_pulse`."""
    deleted: Json | None = None
    """Once its raw events have been deleted, `by` whom and at which `time_ns`."""
    export: Json | None = None
    """The manifest of its last export: the file's `path`, and what it holds of the `sources`."""
    late: LatePart | None = None
    """None while the gateway cannot tell. The run's other counts are of its on-time events."""
    sensor_gaps: Sequence[Json] = ()
    """Each `sensor` that had lost its value from a `first_pulse` to a `last_pulse`."""
    presumed: Sequence[Json] = ()
    """Like `gaps`, the pulses that count as live only because a source is presumed to resume."""
    fields: Mapping[str, Any] = field(default_factory=dict)
    sensors: Mapping[str, SensorSummary] = field(default_factory=dict)
    """Those that had a value in any of its good pulses."""
    queued: bool = False
    cancelled: bool = False
    """It was stopped before it began."""
    paused: bool = False
    gated: bool = False
    """Whether its gate is shut just now."""
    paused_pulses: Sequence[Json] = ()
    gated_pulses: Sequence[Json] = ()
    """Each stretch, from a `first_pulse` to a `last_pulse`."""
    gates: Mapping[str, Json] = field(default_factory=dict)
    """By sensor, its `range`, and as `unguarded` the pulses that counted before the gate shut."""
    file: Json | None = None
    """The `path` of the file that was written by itself, or the `error` that holds it up."""
    reductions: Sequence[Json] | None = field(default=(), repr=False)
    """Each with its `name`, `id`, `state` and `progress`. None while the gateway cannot tell."""
    makeup: int = field(default=0, repr=False)
    """The number of the set of banks and sources that it had."""
    sensor_doubts: Sequence[Json] = ()
    """Like `sensor_gaps`, the pulses that a reading which is listed later may be of."""
    waiting_for: Sequence[str] = ()
    """Once it has been stopped, the late sources and workers that keep it from finishing."""
    results: Mapping[str, Json] | None = field(default_factory=dict[str, Json], repr=False)
    """Those published, by name, without arrays' values. None while the gateway cannot tell."""
    after_export: Json | None = field(default=None, repr=False)
    """The files that the operator's command has `done`, and any `error`."""
    open: Json | None = field(default=None, repr=False)
    """If it is open to every proposal, `by` whom and since which `time_ns`."""

    @classmethod
    def from_json(cls, json: Json) -> Run:
        items = known_fields(cls, json)
        items["sources"] = {
            name: SourceTally(**known_fields(SourceTally, tally))
            for name, tally in json["sources"].items()
        }
        items["exposure"] = Exposure(**known_fields(Exposure, json["exposure"]))
        items["sensors"] = {
            name: SensorSummary(**known_fields(SensorSummary, one | {"mean": _number(one["mean"])}))
            for name, one in json.get("sensors", {}).items()
        }
        if late := json.get("late"):
            items["late"] = LatePart(**known_fields(LatePart, late))
        return cls(**items)


@dataclass(frozen=True)
class Region:
    """The pixels of a bank whose centres lie in a polygon. Pixel (x, y) reaches to (x+1, y+1)."""

    bank: str
    polygon: Sequence[tuple[float, float]]

    @classmethod
    def rectangle(cls, bank: str, x: float, y: float, width: float, height: float) -> Region:
        return cls(bank, [(x, y), (x + width, y), (x + width, y + height), (x, y + height)])
