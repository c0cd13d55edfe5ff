"""Live frames, run control and event sources for a Halvard cluster."""

from ._bluesky import BlueskyDetector
from ._curve import Curve
from ._errors import HalvardError, RefusedError, UnavailableError
from ._histogram import Axis, Histogram, Slices
from ._instrument import Instrument, connect
from ._records import Exposure, Frame, LatePart, Reading, Region, Run, SensorSummary, SourceTally
from ._results import Result, ResultAxis
from ._scan import Scan
from ._subscription import Subscription
from .source import Source, SourceError

__all__ = [
    "Axis",
    "BlueskyDetector",
    "Curve",
    "Exposure",
    "Frame",
    "HalvardError",
    "Histogram",
    "Instrument",
    "LatePart",
    "Reading",
    "RefusedError",
    "Region",
    "Result",
    "ResultAxis",
    "Run",
    "Scan",
    "SensorSummary",
    "Slices",
    "Source",
    "SourceError",
    "SourceTally",
    "Subscription",
    "UnavailableError",
    "connect",
]
