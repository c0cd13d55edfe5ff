"""The detector for Bluesky, under the real RunEngine."""

import json

import pytest
from harness.with_scipp import run_with_scipp

PLAN = """
import json, threading, time, warnings
warnings.simplefilter("ignore")  # Those of Bluesky's own imports.
import halvard
from bluesky import RunEngine, plans, protocols
from bluesky.utils import FailedStatus, RunEngineInterrupted

small = halvard.connect("small")
engine, events = RunEngine(), []
engine.subscribe(lambda _, event: events.append(event["data"]), "event")
ends = []
engine.subscribe(lambda _, stop: ends.append(stop["exit_status"]), "stop")

def failure_of(detector):
    try:
        engine(plans.count([detector], 2))
    except FailedStatus as failure:
        return str(failure.__cause__)

def once_counting(act):
    def wait():
        while not small.state()["run"]:
            time.sleep(0.05)
        act()
    threading.Thread(target=wait, daemon=True).start()

def publish_once_finished(run, width):
    while not small.runs(limit=1) or small.runs(limit=1)[0].id < run:
        time.sleep(0.05)
    small.wait_for_run(run)
    small.publish("width", width, run=run)

def tell(found):
    print(json.dumps({"found": found, "events": events, "ends": ends}))
"""


@pytest.fixture
def plan(cluster):
    cluster.start_generator(600, run=False)
    return lambda text: json.loads(run_with_scipp(cluster, PLAN + text).splitlines()[-1])


def test_a_scan_records_the_rows_of_halvards_own_table(plan):
    told = plan("""
class Motor:
    name, parent, position, done, success = "omega", None, 0, True, True
    def set(self, position):
        self.position = position
        return self
    def add_callback(self, callback): callback(self)
    def exception(self, timeout=0): return None
    def read(self): return {"omega": {"value": self.position, "timestamp": time.time()}}
    def describe(self): return {"omega": {"source": "test", "dtype": "number", "shape": []}}

def fit():
    for run in range(1, 5):
        publish_once_finished(run, 10 * run)
threading.Thread(target=fit, daemon=True).start()

signal = {"histogram": "d_spacing", "within": (1, 3)}
detector = halvard.BlueskyDetector(small, counts=20_000, results=["width"], **signal)
for kind in "Readable", "Triggerable", "Stageable", "Pausable", "HasHints":
    assert isinstance(detector, getattr(protocols, kind)), kind
engine(plans.scan([detector], Motor(), 0, 30, 4))
table = small.scan(detector.scan, **signal)
tell({name: column.tolist() for name, column in table.items()})
""")
    assert told["ends"] == ["success"]
    assert [event["omega"] for event in told["events"]] == [0, 10, 20, 30]
    assert told["found"]["width"] == [10, 20, 30, 40]
    assert min(told["found"]["counts"]) >= 20_000
    for column in "run", "width", "counts", "counts_per_uah", "error_per_uah", "seconds":
        assert [event[f"small_{column}"] for event in told["events"]] == told["found"][column]


def test_a_point_without_a_number_fails_the_plan_and_leaves_no_run_counting(plan):
    told = plan("""
Detector, causes = halvard.BlueskyDetector, []
small.start_run("another's")
causes.append(failure_of(Detector(small, seconds=0.1)))
assert small.stop_run().stopped_by != "preset"

once_counting(small.stop_run)
causes.append(failure_of(Detector(small, seconds=300)))
causes.append(failure_of(Detector(small, seconds=300, timeout=0.5)))
assert small.wait_for_run(3, timeout=60).exposure.seconds < 300
causes.append(failure_of(Detector(small, seconds=0.1, columns=["colour"])))

threading.Thread(target=publish_once_finished, args=(5, float("nan")), daemon=True).start()
causes.append(failure_of(Detector(small, seconds=0.1, results=["width"])))
tell(causes)
""")
    assert (told["events"], told["ends"]) == ([], ["fail"] * 5)
    expected = (
        "run 1",
        "run 2 was stopped by",
        "run 3 has not finished after 0.5 s",
        "run 4 has no 'colour'",
        "the 'width' of run 5 is not a number",
    )
    for cause, words in zip(told["found"], expected, strict=True):
        assert words in cause


def test_a_pause_stops_the_run_and_the_point_is_taken_again(plan):
    told = plan("""
detector = halvard.BlueskyDetector(small, seconds=300)
once_counting(engine.request_pause)
try:
    engine(plans.count([detector]))
except RunEngineInterrupted:
    stopped = small.wait_for_run(1, timeout=60)
detector.options["seconds"] = 1
engine.resume()
tell(stopped.exposure.seconds)
""")
    assert told["found"] < 300
    assert told["ends"] == ["success"]
    assert [event["small_run"] for event in told["events"]] == [2]
