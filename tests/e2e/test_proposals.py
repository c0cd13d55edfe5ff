"""A token that is limited to proposals sees and steers only their runs, by any way."""

import asyncio
import contextlib
import http.client
import json
import re
import time
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import halvard
import numpy as np
import pytest
from halvard import RefusedError
from harness.cluster import UNRAISED
from harness.program import PATIENCE, wait_for
from harness.viewer import take, viewer
from test_results import KEYS
from test_slices import FACILITY, open_lab

SERVE = Path(__file__).parents[2] / "src/serve"
KEYS = KEYS.replace("histogram = [", 'histogram = [{ name = "image" },')
# All that is of the other proposal has one of these.
SECRETS = re.compile(rb"SECRET|777\.25|\b5862\b")
SHAPE = {"bank": "a", "rectangle": [0, 0, 2, 1]}


class Floor:
    """An instrument that plays pulses only when a test says so, with two visitors."""

    def __init__(self, lab, folder):
        self.lab, self.staff, self.cluster, self.folder = lab, lab.view, lab.cluster, folder
        self.pulse = 600
        self.play()
        self.ann = self.admit("ann", "--steer", "x", "--proposal", "1234")
        self.bob = self.admit("SECRET-bob", "--steer", "x", "--proposal", "99,98")

    def admit(self, name, *options):
        file = self.folder / f"{name}.toml"
        self.cluster.run("token", "create", name, *options, "--output", file)
        client = halvard.connect("x", file, patience=PATIENCE)
        client.file, client.token = file, tomllib.loads(file.read_text())["client"]["token"]
        return client

    def play(self, secret=False):
        count, value = (977, 777.25) if secret else (5, 300)
        for pulse in range(self.pulse, self.pulse + 12):
            self.lab.play(pulse, {"a": ([0] * count, [3_000_000] * count)})
            self.lab.read(pulse, t=value)
        self.pulse, self.is_secret = self.pulse + 12, secret
        self.lab.flush()

        def is_shown():
            shown = self.staff.histogram("tof", last=1)
            return shown.complete and shown.last_pulse == self.pulse - 1

        wait_for(is_shown, "the pulses to be shown")

    def start(self, who):
        secret = who is not self.ann
        fields = {"proposal": 99, "sample": "SECRET", "scan": "theirs"}
        more = {"title": "SECRET", "fields": fields} if secret else {}
        if self.is_secret and not secret:
            self.play()  # A run has the readings that are in force at its start.
        run = who.start_run(at=self.pulse, **more)
        self.play(secret)
        return run

    def stop(self, run, secret=False):
        self.cluster.api("commands", {"command": "stop_run", "run": run, "at": self.pulse})
        self.play(secret)
        return self.staff.wait_for_run(run, PATIENCE)

    def count(self, who):
        return self.stop(self.start(who), who is not self.ann)

    def ask(self, who, path, body=None, gateway=0):
        """The status and the body."""
        path = path if path.startswith("/") else f"/api/instruments/x/{path}".rstrip("/")
        request = urllib.request.Request(
            self.cluster.client["gateways"][gateway] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {who.token}", "Content-Type": "application/json"},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def attempt():
            try:
                with opener.open(request, timeout=PATIENCE) as response:
                    return response.status, response.read()
            except urllib.error.HTTPError as error:
                return error.code != 503 and (error.code, error.read())

        return wait_for(attempt, f"an answer to {path}")

    def get(self, who, path):
        status, body = self.ask(who, path)
        assert status == 200, body
        return json.loads(body)


@pytest.fixture(scope="module")
def floor(start_shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("visitors")
    keys = f'export = "{folder}/{{run}}.nxs"\nsensor = [{{ name = "t", unit = "K" }}]\n{KEYS}'
    with open_lab(start_shared_cluster, keys) as lab:
        lab.view.token = lab.cluster.client["token"]
        yield Floor(lab, folder)


def probes(floor, own, other):
    """By route, the requests about `other`. Each is refused, or else answered without secrets."""
    run, pulses = other.id, f"{other.first_pulse}-{other.first_pulse + 11}"
    mark = next(one["mark"] for one in floor.cluster.frames() if one["run"] == run)
    logs = f"logs?era=0&first_pulse={other.first_pulse}&last_pulse={other.first_pulse + 11}"
    sums = "window", "last:60", "run", f"run:{run}", f"pulses:{pulses}", f"since:{own.first_pulse}"
    known = re.findall(r'(?:word|text) == "(\w+)"', (SERVE / "api/view.cpp").read_text())
    # A scan is no run's, so `check_scans` has it. The last two are normalisations.
    assert set(known) == {one.split(":")[0] for one in sums} | {"scan", "charge", "monitor"}
    kinds = "", "&format=csv", "&mask=true", "&places=true", "&stale=true"
    recipes = [f"{key}={run}" for key in ("also", "background", "reference")]
    recipes += [f"reference={own.id}&reference_background={run}", f"factor=SECRET&factor_run={run}"]
    axis = {"quantity": "tof", "low": 0, "high": 1, "bins": 1}
    refused = {
        "runs": [f"runs/{run}{query}" for query in ("", "?rates=true", "?stale=true")],
        "files": [f"files/{run}"],
        "histograms": [f"histograms/tof?sum={one}{kind}" for one in sums for kind in kinds]
        + [f"histograms/tof?sum=run:{run}&part=all"],
        "curves": [f"curves/tof?sum={one}" for one in sums]
        + [f"curves/tof?sum=run:{own.id}&{recipe}" for recipe in recipes],
        "logs": [logs + more for more in ("", f"&run={run}", f"&run={own.id}", "&gaps=true")],
        "readings": [f"readings?mark={mark}"],
        "results": [f"results/{run}", f"results/{run}?name=SECRET"],
        "publications": [
            (f"publications/{run}", {"name": "a", "value": 1}),
            (f"publications/{run}", {"name": "SECRET", "withdraw": True}),
            (f"publications/{own.id}", {"name": "a", "value": 1, "used": [{"run": run}]}),
        ],
        "reductions": [(f"reductions/{run}", {"name": "again", "axis": axis})],
        "openings": [(f"openings/{one}", {"open": True}) for one in (run, own.id)],
        "description": [("description/changes", {"command": "set_description", "parts": {}})],
        "commands": [("commands", {"command": "start_run", "fields": {"proposal": 99}})],
        "metrics": ["/metrics"],
    }
    answered = {
        "": [""],
        "cluster": ["/api/cluster"],
        "sign-on": ["/api/sign-on"],
        "state": ["state"],
        "health": ["health"],
        "description": ["description"],
        "frames": ["frames?last=1000", "frames?after=0"],
        "runs": ["runs", "runs?title=SECRET", "runs?field.proposal=99", "runs?stale=true"],
        "orders": ["orders?limit=100"],
        "ticket": ["ticket"],
    }
    return refused, answered


def check_scans(floor, gateway):
    """Another proposal's scan is like one that nobody has made, also once staff have summed it."""
    kinds = "", "&format=csv", "&mask=true", "&stale=true", "&part=all"
    for path in [f"histograms/tof?sum=scan:NAME{kind}" for kind in kinds] + [
        "curves/tof?sum=scan:NAME"
    ]:
        theirs, nobodys = (path.replace("NAME", name) for name in ("theirs", "nobodys"))
        assert floor.ask(floor.staff, theirs, gateway=gateway)[0] == 200, path
        status, body = floor.ask(floor.ann, nobodys, gateway=gateway)
        expected = status, body.replace(b"nobodys", b"theirs")
        assert (status, floor.ask(floor.ann, theirs, gateway=gateway)) == (404, expected), path


def check_every_route(floor, own, other):
    refused, answered = probes(floor, own, other)
    source = (SERVE / "gateway/gateway.cpp").read_text()
    routes = re.findall(r'Route\{\s*\.name = "(\w*)"', source)
    assert len(routes) == source.count("Route{") > 15
    routes += re.findall(r'path\[\d\] [!=]= "([\w-]+)"', source)
    # The WebSocket has a test of its own.
    assert set(routes) - {"api", "instruments", "live"} == {*refused, *answered}
    for gateway in 0, 1:
        for probe in (one for some in refused.values() for one in some):
            request = probe if isinstance(probe, tuple) else (probe,)
            status, body = floor.ask(floor.ann, *request, gateway=gateway)
            assert (status, SECRETS.search(body)) == (403, None), (probe, body)
        for probe in (one for some in answered.values() for one in some):
            status, body = floor.ask(floor.ann, probe, gateway=gateway)
            assert (status, SECRETS.search(body)) == (200, None), (probe, body)
        if other.state == "finished":
            check_scans(floor, gateway)
    for route in "runs", "frames", "orders":
        assert SECRETS.search(floor.ask(floor.staff, answered[route][0])[1]), route


def test_no_route_gives_another_proposals_run_while_it_goes_on_or_later(floor):
    own, run = floor.count(floor.ann), floor.start(floor.bob)
    floor.bob.publish("SECRET", np.ones(4), of=floor.bob.curve("tof", run=run))
    floor.bob.set_veto_mask(7)
    check_every_route(floor, own, floor.bob.run(run))
    state = floor.ann.state()
    assert (state["run"], state["last_run"], state["withheld"]) == (None, None, True)
    assert floor.get(floor.ann, "/api/cluster")["instruments"][0]["events_per_s"] is None
    assert not any(one["metrics"] for one in floor.get(floor.ann, "health")["processes"])
    other = floor.stop(run, secret=True)
    floor.bob.wait_for_file(run, PATIENCE)
    check_every_route(floor, own, other)
    floor.cluster.kill_all("gateway")
    wait_for(lambda: floor.staff.state()["next_window"], "a new gateway")
    for gateway in 0, 1:
        floor.cluster.api("runs", gateway=gateway)
    floor.play(secret=True)
    assert not SECRETS.search(floor.ask(floor.ann, "frames?after=0")[1])
    assert [one.id for one in floor.ann.runs(limit=1)] == [own.id]


def test_a_visitor_has_all_of_its_own_runs(floor, tmp_path):
    ann = floor.ann
    ann.set_histogram("mine", halvard.Axis("tof", 0, 16000, 2))
    first, second = floor.count(ann), floor.count(ann)
    assert (first.fields, first.started_by) == ({"proposal": "1234"}, "ann")
    assert ann.histogram("mine").counts.sum() == 60
    assert ann.curve("tof", run=second.id, reference=first.id).values[0] == pytest.approx(1, 0.02)
    assert ann.histogram("tof", pulses=(first.first_pulse, second.last_pulse)).counts.sum() == 180
    with pytest.raises(RefusedError, match="not in a run of your proposals"):
        ann.histogram("tof", pulses=(first.first_pulse, second.last_pulse + 6))
    assert ann.reduce("again", halvard.Axis("tof", 0, 16000, 8), run=first.id).counts.sum() == 60
    ann.publish("a", 2, run=second.id)
    assert (ann.result("a").value, len(ann.scan([first, second]).runs)) == (2, 2)
    assert ann.fetch_file(second.id, tmp_path, timeout=PATIENCE).stat().st_size > 0
    pulses = f"first_pulse={first.first_pulse}&last_pulse={first.last_pulse}"
    assert len(floor.get(ann, f"logs?era=0&{pulses}&run={first.id}")["readings"]) >= 12
    frames = floor.get(ann, "frames?last=1000")["frames"]
    mark = next(one["mark"] for one in frames if one["run"] == first.id and one["complete"])
    assert len(floor.get(ann, f"readings?mark={mark}")["readings"]) == 6
    orders = [(one["command"], one["run"]) for one in ann.orders(limit=5)]
    assert orders[:2] == [("stop_run", second.id), ("start_run", second.id)]
    assert orders[4][0] == "set_histogram"
    listed = floor.cluster.run("run", "list", "x", "--json", "--cluster", ann.file).stdout
    assert {one["fields"]["proposal"] for one in json.loads(listed)["runs"]} == {"1234"}


def test_a_scan_whose_name_two_proposals_use_sums_only_ones_own_runs(floor):
    runs = {floor.ann: [], floor.bob: []}
    for who, proposal in (floor.ann, 1234), (floor.bob, 99), (floor.ann, 1234):
        floor.play()
        run = who.start_run(at=floor.pulse, fields={"proposal": proposal, "scan": "rock"})
        floor.play(secret=who is floor.bob)
        runs[who].append(floor.stop(run).id)
    for who, counts in (floor.staff, 11_844), (floor.ann, 120), (floor.bob, 11_724):
        assert who.histogram("tof", scan="rock").counts.sum() == counts
    own = floor.ann.curve("tof", run=runs[floor.ann][0]).values
    assert floor.ann.curve("tof", scan="rock").values == pytest.approx(own)
    (other,) = runs[floor.bob]
    for key in "also", "background", "reference":
        assert floor.ask(floor.ann, f"curves/tof?sum=scan:rock&{key}={other}")[0] == 403, key

    async def watch():
        views = [{"histogram": "tof", "sum": "scan:rock"}]
        for who, seen in (floor.staff, 3), (floor.ann, 2):
            async with viewer(floor.cluster, views, token=who.token) as socket:
                (picture,) = await take(socket, "picture")
                assert len(picture["runs"]) + picture["runs_to_come"] == seen
        assert other not in picture["runs"]

    asyncio.run(watch())


def test_between_runs_the_sensors_are_for_whoever_had_the_last_run_and_counts_for_nobody(floor):
    floor.count(floor.ann)
    for who, withheld, readings in (floor.ann, "counts", 6), (floor.bob, "all", 0):
        frames = floor.get(who, "frames?last=1000")["frames"]
        last = [one for one in frames if one["complete"]][-1]
        assert (last["withheld"], last["events"], len(last["readings"])) == (withheld, 0, readings)
        assert floor.ask(who, "histograms/tof?sum=window")[0] == 403


def test_python_skips_withheld_frames_and_says_when_it_cannot_wait_for_a_sensor(floor):
    ann = floor.ann
    windows = ann.windows("tof", timeout=PATIENCE)
    floor.count(floor.bob)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ann.wait_for_reading, "t", 1, tolerance=1, timeout=PATIENCE)
        wait_for(lambda: floor.play() or waiting.done(), "the wait to end")
    with pytest.raises(halvard.HalvardError, match="start a run first"):
        waiting.result()
    own = floor.count(ann)
    first = next(windows)
    assert (first.run, first["tof"].counts.sum()) == (own.id, 30)


def test_a_visitor_steers_nothing_while_anothers_run_goes_on_or_waits(floor):
    ann, run = floor.ann, floor.start(floor.bob)
    source = (SERVE / "api/orders.cpp").read_text()
    orders = {
        "start_run": [{}, {"queue": True}, {"at": floor.pulse + 600}],
        "stop_run": [{}, {"run": run}, {"all": True}],
        "pause_run": [{}, {"run": run}],
        "resume_run": [{}, {"run": run}],
        "set_histogram": [{"name": "tof"}],
        "remove_histogram": [{"name": "tof"}],
        "set_mask": [{"mask": [[0, 0]]}],
        "set_veto_mask": [{"veto_mask": 1}],
        "close_source": [{"name": "a"}],
        "restart_timing": [{}],
        "set_description": [{"parts": {"sensor/u": {}}}],
    }
    assert set(re.findall(r'Form\{"(\w+)"', source)) == set(orders)
    for command, forms in orders.items():
        for keys in forms:
            status, body = floor.ask(ann, "commands", {"command": command, **keys})
            assert status == 403, (command, keys, body)
    assert floor.stop(run, secret=True).exposure.good_pulses == 12

    own = floor.start(ann)
    with pytest.raises(RefusedError, match="later pulse"):
        ann.set_mask([0], at=floor.pulse + 600)
    queued = floor.staff.start_run("SECRET", queue=True)
    for keys in {"all": True}, {"run": queued}:
        assert floor.ask(ann, "commands", {"command": "stop_run", **keys})[0] == 403
    for command in "set_histogram", "remove_histogram", "set_mask", "set_veto_mask":
        status, body = floor.ask(ann, "commands", {"command": command, **orders[command][0]})
        assert status == 403, (command, body)
    assert json.loads(floor.ask(ann, "commands", {"command": "stop_run"})[1])["run"] == own
    floor.play()
    assert floor.staff.run(queued).state == "running"
    floor.stop(queued)
    with pytest.raises(RefusedError, match="must be one of yours: 99, 98"):
        floor.bob.start_run()


def test_a_visitors_frames_tell_of_no_other_runs_late_events(floor):
    other, run = floor.count(floor.bob), floor.start(floor.ann)
    for pulse, events in (other.first_pulse, 31), (floor.pulse - 12, 4):
        floor.lab.sources["a"].send_events(pulse, [0] * events, [3_000_000] * events, late=True)
    floor.lab.flush()
    floor.play()
    floor.stop(run)
    for who, late in (floor.staff, 35), (floor.ann, 4):
        frames = floor.get(who, "frames?last=1000")["frames"]
        own = {one["first_pulse"]: one for one in frames if one["run"] == run}
        assert sum(one["late"] for one in own.values()) == late


def test_a_refusal_does_not_tell_what_histograms_another_proposal_had(floor):
    floor.bob.set_histogram("guess", halvard.Axis("tof", 0, 16000, 2))
    first = floor.count(floor.bob).first_pulse
    floor.bob.remove_histogram("guess")
    floor.play()
    paths = [
        f"{route}/{name}?sum=pulses:{first + offset}-{first + 5}"
        for route in ("histograms", "curves")
        for name, offset in (("guess", 0), ("wrong", 0), ("guess", 1))
    ]
    assert [floor.ask(floor.staff, path)[0] for path in paths] == [200, 404, 404] * 2
    answers = [floor.ask(floor.ann, path) for path in paths]
    assert answers == [(403, answers[0][1])] * 6


def test_a_visitor_cannot_hold_the_instrument_with_a_run_far_ahead(floor):
    with pytest.raises(RefusedError, match="at most 60 s ahead"):
        floor.ann.start_run(at=floor.pulse + 2 * 3600)
    floor.count(floor.bob)
    for who, ahead in (floor.ann, 3000), (floor.staff, 2 * 3600):
        run = who.start_run(at=floor.pulse + ahead)
        assert floor.ask(who, "commands", {"command": "stop_run", "run": run})[0] == 200


def test_only_a_gateway_takes_such_a_token(floor):
    sent = floor.cluster.run(
        "generate", "x", "--seconds", 1, "--run", "--cluster", floor.ann.file, check=False
    )
    assert (sent.returncode != 0, "ann may not" in sent.stderr) == (True, True), sent.stderr


def test_describing_is_a_right_of_its_own(floor):
    with pytest.raises(RefusedError, match="right to describe x"):
        floor.ann.add_sensor("u")
    trusted = floor.admit("trusted", "--steer", "x", "--proposal", "7", "--describe", "x")
    trusted.add_sensor("u")
    floor.admit("staff", "--steer", "x").remove_sensor("u")
    assert (floor.ann.description["may_describe"], trusted.description["proposals"]) == (0, ["7"])
    assert "trusted steer:x describe:x proposal:7\n" in floor.cluster.run("token", "list").stdout
    for options, cause in (
        (("--send", "x", "--proposal", "7"), "can only watch, steer and describe"),
        (("--watch", "x", "--proposal", "a b"), "no spaces"),
        (("--watch", "x", "--proposal", ""), "proposal"),
        (("--watch", "x", "--expires", "7"), "such as 90s"),
    ):
        made = floor.cluster.run("token", "create", "wrong", *options, check=False)
        assert (made.returncode != 0, cause in made.stderr) == (True, True), options


def test_staff_open_a_run_to_be_seen_but_not_changed(floor):
    ann, own = floor.ann, floor.count(floor.ann)
    vanadium = floor.count(floor.staff)
    floor.cluster.run("run", "open", "x", "--run", vanadium.id)
    for gateway in 0, 1:
        assert floor.ask(ann, f"runs/{vanadium.id}", gateway=gateway)[0] == 200
    curve = ann.curve("tof", run=own.id, reference=vanadium.id)
    assert curve.values[0] == pytest.approx(5 / 977, rel=0.01)
    ann.publish("ratio", 1, of=curve)
    assert [one.id for one in ann.runs(limit=2)] == [vanadium.id, own.id]

    def is_in_frames():
        return any(one["run"] == vanadium.id for one in floor.get(ann, "frames?last=99")["frames"])

    wait_for(is_in_frames, "its frames")
    for change in (
        lambda: ann.publish("a", 1, run=vanadium.id),
        lambda: ann.reduce("again", halvard.Axis("tof", 0, 1, 1), run=vanadium.id),
    ):
        with pytest.raises(RefusedError, match="not of your proposals"):
            change()
    floor.staff.close_run(vanadium.id)
    for gateway in 0, 1:
        assert floor.ask(ann, f"histograms/tof?sum=run:{vanadium.id}", gateway=gateway)[0] == 403
    wait_for(lambda: not is_in_frames(), "its frames to be withheld")


def test_a_scan_has_only_the_runs_that_a_token_sees(floor):
    def count(who, scan):
        secret = who is not floor.ann
        fields = {"scan": scan, "proposal": 99 if secret else 1234}
        floor.play()
        run = who.start_run(at=floor.pulse, fields=fields)
        floor.play(secret)
        return floor.stop(run, secret).id

    def check(who, runs):
        counts = sum(floor.staff.histogram("tof", run=run).counts for run in runs)
        whole = who.histogram("tof", scan="shared")
        assert (whole.runs, whole.counts.tolist()) == (runs, counts.tolist())
        assert who.curve("tof", scan="shared").runs == runs

    ann, bob = floor.ann, floor.bob
    runs = [count(who, "shared") for who in (ann, bob, ann)]
    count(bob, "theirs")
    for who, its in (floor.staff, runs), (bob, runs[1:2]), (ann, runs[::2]):
        check(who, its)
    floor.staff.curve("tof", scan="theirs")
    floor.staff.histogram("tof", scan="theirs")
    for route in "histograms", "curves":
        answers = [floor.ask(ann, f"{route}/tof?sum=scan:{name}") for name in ("theirs", "nobody")]
        assert answers[0] == (404, answers[1][1].replace(b"nobody", b"theirs"))
    assert floor.ask(ann, f"curves/tof?sum=scan:shared&reference={runs[1]}")[0] == 403
    floor.staff.open_run(runs[1])
    check(ann, runs)
    floor.staff.close_run(runs[1])
    check(ann, runs[::2])


def test_a_websocket_follows_whose_run_it_is(floor):
    views = [{"histogram": "tof", "sum": one} for one in ("window", "run")]
    views += [{"histogram": "tof", "sum": "run", "curve": {}}]
    views += [{"histogram": "image", "region": SHAPE}]

    async def until_now(socket):
        """All that comes until the last pulse has been shown, and a heartbeat after that."""
        found = []
        while True:
            found += await take(socket, "frame", others=found)
            if found[-1]["complete"] and found[-1]["last_pulse"] == floor.pulse - 1:
                await take(socket, "state", 2, others=found)
                return found

    async def watch():
        own = floor.count(floor.ann).id
        async with (
            viewer(floor.cluster, views, token=floor.staff.token) as staffs,
            viewer(floor.cluster, views, token=floor.ann.token, after=0) as anns,
        ):
            await take(staffs, "hello")
            other = floor.start(floor.bob)
            hidden, whole = await asyncio.gather(until_now(anns), until_now(staffs))
            floor.stop(other, secret=True)
            hidden += await until_now(anns)
            assert SECRETS.search(repr(whole).encode())
            assert not SECRETS.search(repr(hidden).encode())
            pictures = [one for one in hidden if one["type"] == "picture" and one["id"] < 3]
            assert {one["run"] for one in pictures} <= {own}
            assert {one["id"] for one in hidden if one["type"] == "error"} == {0, 1, 2}

            run = floor.start(floor.ann)
            shown = await until_now(anns)
            floor.stop(run)
            pictures = {one["id"]: one for one in shown if one["type"] == "picture"}
            assert [pictures[view]["run"] for view in range(3)] == [run] * 3
            assert {one["counts"] for one in pictures[3]["windows"] if one["complete"]} == {30}
            frames = [one for one in shown if one["type"] == "frame" and one["complete"]]
            assert (frames[-1]["run"], frames[-1]["events"]) == (run, 30)

    asyncio.run(watch())


def test_an_expired_tokens_stream_ends_and_its_name_is_free(floor):
    begun = time.time()
    brief = floor.admit("brief", "--watch", "x", "--proposal", "1234", "--expires", "15s")

    async def watch():
        async with viewer(floor.cluster, token=brief.token) as socket:
            await take(socket, "state")
            (error,) = await take(socket, "error")
            await socket.wait_closed()
            return error

    error = asyncio.run(watch())
    assert (error["status"], error["error"]) == (401, "the token has expired")
    assert time.time() > begun + 15
    assert floor.ask(brief, "state")[0] == 401
    assert "brief watch:x proposal:1234 expired:" in floor.cluster.run("token", "list").stdout
    floor.cluster.run("token", "create", "brief", "--watch", "x")


def test_such_tokens_wait_for_the_format_level(start_cluster):
    cluster = start_cluster(text=FACILITY, env=UNRAISED)
    for limit in ("--proposal", "1"), ("--expires", "1d"):
        made = cluster.run("token", "create", "ann", "--watch", "x", *limit, check=False)
        assert "halvard level --raise" in made.stderr
    cluster.run("level", "--raise", "--yes")
    cluster.run("token", "create", "ann", "--watch", "x", "--proposal", "1")


def test_a_visitor_who_holds_every_sum_of_a_scan_keeps_nobody_from_theirs(floor):
    run = floor.ann.start_run(at=floor.pulse, fields={"scan": "many"})
    floor.play()
    floor.stop(run)

    def status_of(who, columns):
        gateway = urllib.parse.urlsplit(floor.cluster.client["gateways"][0]).netloc
        path = f"/api/instruments/x/curves/tof?sum=scan:many&columns={columns}"
        with contextlib.closing(http.client.HTTPConnection(gateway, timeout=PATIENCE)) as link:
            link.request("GET", path, headers={"Authorization": f"Bearer {who.token}"})
            return link.getresponse().status

    def is_full():
        with ThreadPoolExecutor(8) as pool:
            return 503 in list(pool.map(lambda one: status_of(floor.ann, one), range(1, 300)))

    # Sums that are unused for 3 s give way by themselves, so it may take a quicker round.
    assert floor.ask(floor.staff, "histograms/tof?sum=scan:many")[0] == 200
    wait_for(is_full, "a full gateway")
    assert [status_of(floor.staff, one) for one in (1, 2, 3)] == [200] * 3
