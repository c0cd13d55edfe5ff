"""The HTTP and WebSocket API of real gateways."""

import asyncio
import contextlib
import http.client
import itertools
import json
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import websockets
from harness import wait_for
from harness.program import PATIENCE
from harness.viewer import take, viewer

pytestmark = pytest.mark.sanitized

SMALL = "/api/instruments/small"
STOP_NO_RUN = json.dumps({"command": "stop_run", "run": 999})


@pytest.fixture(scope="module")
def playing(start_shared_cluster):
    cluster = start_shared_cluster()
    cluster.generator = cluster.start_generator(3600)
    wait_for(lambda: sum(frame["complete"] for frame in cluster.frames()) >= 10, "frames")
    return cluster


def ask(cluster, path, body=None, token=None, **headers):
    """The status, the text and the headers of gateway 1's first answer that is not "try again"."""
    if token:
        headers["Authorization"] = f"Bearer {token}"
    address = cluster.client["gateways"][1].removeprefix("http://")

    def attempt():
        with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE)) as link:
            link.request("GET" if body is None else "POST", path, body, headers)
            answer = link.getresponse()
            text = answer.read().decode(errors="replace")
            return answer.status != 503 and (answer.status, text, answer.headers)

    return wait_for(attempt, f"an answer to {path[:100]}")


def create_token(cluster, name, *rights):
    file = cluster.directory / f"{name}.toml"
    cluster.run("token", "create", name, *rights, "--output", file)
    token = tomllib.loads(file.read_text())["client"]["token"]
    wait_for(lambda: ask(cluster, "/api/cluster", token=token)[0] == 200, "the token to be known")
    return token


def test_a_viewer_that_acknowledges_nothing_gets_two_pictures_and_every_frame(playing):
    async def watch():
        others = []
        async with viewer(playing, [{"histogram": "image"}]) as socket:
            await take(socket, "picture", 2, ack=False, others=others)
            others += await take(socket, "frame", 15, ack=False, others=others)
        return others

    messages = asyncio.run(watch())
    assert not [message for message in messages if message["type"] == "picture"]
    (hello,) = (message for message in messages if message["type"] == "hello")
    seqs = [message["seq"] for message in messages if message["type"] == "frame"]
    all_frames = playing.api("frames", after=hello["seq"])["frames"]
    assert seqs[:-1] == [frame["seq"] for frame in all_frames][: len(seqs) - 1]


def test_a_restarted_gateway_resumes_from_any_frame_and_shows_no_lower_count(playing):
    first = playing.api("frames", after=0)["frames"][0]["first_pulse"]
    views = [{"histogram": "image", "sum": span} for span in ("run", f"since:{first}")]

    async def watch(**subscription):
        pictures = {}
        async with viewer(playing, views, gateway=0, **subscription) as socket:
            while len(pictures) < len(views):
                (picture,) = await take(socket, "picture")
                pictures.setdefault(picture["id"], picture)
        return pictures

    def attempt(**subscription):
        with contextlib.suppress(OSError, websockets.WebSocketException):
            return asyncio.run(watch(**subscription))

    before = attempt()
    history = playing.api("frames", after=0)["frames"]
    playing.signal(playing.process("gateway", name="gateway-0"), signal.SIGKILL)
    seen = max(picture["seq"] for picture in before.values())
    after = wait_for(lambda: attempt(after=seen), "the gateway to be back")
    for view, picture in after.items():
        assert picture["seq"] >= seen
        assert picture["total"] >= before[view]["total"] > 0
        assert picture["first_pulse"] == before[view]["first_pulse"]

    async def replay():
        async with viewer(playing, gateway=0, after=0) as socket:
            return await take(socket, "frame", len(history))

    again = asyncio.run(replay())
    assert [f | {"stamps": 0} for f in again] == [f | {"stamps": 0} for f in history]


def test_watch_repeats_and_skips_nothing_while_gateways_fail(playing):
    watch = playing.spawn("watch", "small", "--json")

    def more_frames():
        seen = len(watch.lines)
        wait_for(lambda: len(watch.lines) >= seen + 8, "more frames")

    more_frames()
    for name in ("gateway-0", "gateway-1"):
        with playing.paused(playing.process("gateway", name=name)):
            more_frames()
        playing.signal(playing.process("gateway", name=name), signal.SIGKILL)
        more_frames()
        playing.process("gateway", name=name, state="running")
    assert watch.stop() == 0
    seqs = [frame["seq"] for frame in watch.records()]
    wait_for(lambda: playing.api("frames", last=0)["seq"], "a gateway to be ready")
    truth = wait_for(lambda: playing.api("frames", after=seqs[0] - 1)["frames"], "the frames")
    assert seqs[: len(truth)] == [frame["seq"] for frame in truth][: len(seqs)]


def test_a_region_counts_its_pixels_in_each_window(playing):
    shape = {"bank": "bank2", "rectangle": [10, 5, 30, 40]}

    async def watch():
        async with viewer(playing, [{"histogram": "image", "region": shape}]) as socket:
            picture = (await take(socket, "picture", 6))[-1]
            while not any(window["complete"] for window in picture["windows"]):
                (picture,) = await take(socket, "picture")
            return picture

    picture = asyncio.run(watch())
    complete = [window for window in picture["windows"] if window["complete"]]
    assert picture["pixels"] == 1200
    assert sum(window["counts"] for window in complete) > 0
    for window in complete:
        pulse = window["first_pulse"]
        image, _ = playing.bins(
            "image", f"pulses:{pulse}-{pulse}", bank="bank2", after=picture["seq"]
        )
        assert window["counts"] == image.reshape(64, 128)[5:45, 10:40].sum()


def test_a_sliding_sum_is_the_sum_of_the_windows_that_it_names(playing):
    async def watch():
        async with viewer(playing, [{"histogram": "d_spacing", "sum": "last:1"}]) as socket:
            await take(socket, "picture", 15)
            while not (picture := (await take(socket, "picture"))[0])["complete"]:
                pass
            return picture

    picture = asyncio.run(watch())
    span = f"pulses:{picture['first_pulse']}-{picture['last_pulse']}"
    counts, header = playing.bins("d_spacing", span, after=picture["seq"])
    assert picture["exposure"]["pulses"] == 60
    assert picture["exposure"] == header["exposure"]
    cells = np.frombuffer(picture["cells"], f"<u{int(picture['dtype'][1:]) // 8}")
    np.testing.assert_array_equal(cells, counts)


def test_steering_needs_a_token_with_the_right(playing):
    watcher = create_token(playing, "wanda", "--watch", "small")
    steerer = create_token(playing, "stella", "--steer", "small")
    commands = SMALL + "/commands"
    assert ask(playing, SMALL + "/state")[0] == 200
    assert ask(playing, SMALL + "/state", token="wrong")[0] == 401
    statuses = [ask(playing, commands, STOP_NO_RUN, t)[0] for t in (None, "x", watcher, steerer)]
    assert statuses == [401, 401, 403, 409]
    assert "valid token" in ask(playing, commands, " " * 9000 + STOP_NO_RUN)[1]
    close = json.dumps({"command": "close_source", "name": "bank1"})
    assert ask(playing, commands, close, steerer)[0] == 403

    async def watch_until_revoked():
        async with viewer(playing, token=watcher) as socket:
            await take(socket, "frame")
            playing.run("token", "revoke", "wanda")
            return (await take(socket, "error"))[0]

    assert asyncio.run(watch_until_revoked())["status"] == 401
    assert ask(playing, SMALL + "/state", token=watcher)[0] == 401


def test_a_foreign_page_can_neither_steer_nor_read(playing):
    token, sibling = playing.client["token"], playing.client["gateways"][0]
    commands = SMALL + "/commands"
    for foreign in (
        {"Origin": "http://foreign.invalid"},
        {"Origin": "null"},
        {"Host": "a.invalid"},
    ):
        status, _, headers = ask(playing, commands, STOP_NO_RUN, token, **foreign)
        assert (status, headers["Access-Control-Allow-Origin"]) == (403, None)
        assert ask(playing, SMALL, **foreign)[0] == 403
    status, _, headers = ask(playing, commands, STOP_NO_RUN, token, Origin=sibling)
    assert (status, headers["Access-Control-Allow-Origin"]) == (409, sibling)

    async def connect():
        url = playing.client["gateways"][1].replace("http", "ws") + SMALL + "/live"
        await websockets.connect(url, origin="http://foreign.invalid")

    with pytest.raises(websockets.InvalidHandshake, match="403"):
        asyncio.run(connect())


MANY_CORNERS = {"bank": "bank1", "polygon": [[0, 0]] * 257}


@pytest.mark.parametrize(
    ("path", "body", "status", "cause"),
    [
        ("/commands", "x" * (2**22 + 1), 413, "4194304 bytes"),
        ("/" + "x" * 9000, None, 431, "8192 bytes"),
        ("/commands", "[" * 100_000, 400, "nested"),
        ("/commands", b'{"command": "start_run", "title": "\xff"}', 400, "UTF-8"),
        ("/commands", {"command": "start_run", "titel": ""}, 400, "did you mean 'title'"),
        ("/commands", {"command": "stop_run", "at": -1}, 400, "'at' must be a whole number"),
        ("/commands", {"command": "set_mask", "shapes": [MANY_CORNERS]}, 400, "3 to 256"),
        ("/commands", {"command": "set_histogram", "name": '../"x\r\n'}, 400, "name"),
        ("/histograms/a%0d%0aSet-Cookie:x?format=csv", None, 400, "no name"),
        ("/histograms/image?sum=last:61", None, 400, "1 to 60 seconds"),
        ("/histograms/image?columns=0", None, 400, "at least 1"),
        ("/histograms/image?x=128", None, 400, "outside"),
        ("/histograms/monitor?bank=bank1", None, 400, "not grouped by bank"),
        ("/histograms/image?sum=run:77", None, 404, "no run 77"),
        ("/runs?limit=0", None, 400, "from 1 to 1000"),
        ("/runs?befor=3", None, 400, "did you mean 'before'"),
        ("/frames?after=%zz", None, 400, "hexadecimal"),
        ("/../../../../etc/passwd", None, 404, "there is no"),
    ],
    ids=itertools.count(),
)
def test_bad_requests_are_refused_with_their_cause(playing, path, body, status, cause):
    text = json.dumps(body) if isinstance(body, dict) else body
    answer = ask(playing, SMALL + path, text, playing.client["token"])
    assert answer[0] == status
    assert cause in json.loads(answer[1])["error"]


def test_only_the_right_to_steer_allows_a_body_of_over_a_mebibyte(playing):
    sender = playing.run("token", "create", "large-bodies", "--send", "small").stdout.strip()
    for token in (None, sender):
        status, text, _ = ask(playing, SMALL + "/commands", "x" * (2**20 + 1), token)
        assert status == 413
        assert "1048576 bytes" in json.loads(text)["error"]


def test_a_viewer_past_its_limits_is_told(playing):
    async def watch():
        views = [{"histogram": "monitor", "columns": 1}] * 65
        async with viewer(playing, views) as socket:
            (too_many,) = await take(socket, "error", ack=False)
            await socket.send("x" * 70_000)
            with pytest.raises(websockets.ConnectionClosed):
                await take(socket, "nothing", ack=False)
        return too_many

    error = asyncio.run(watch())
    assert (error["id"], error["error"]) == (64, "a viewer may have 64 views")


def test_commands_past_the_rate_limit_are_refused(playing):
    token = create_token(playing, "hasty", "--steer", "small")
    with ThreadPoolExecutor(8) as pool:

        def burst():
            answers = pool.map(lambda _: ask(playing, SMALL + "/commands", "{}", token), range(200))
            return 429 in [status for status, _, _ in answers]

        wait_for(burst, "a refusal")
    assert ask(playing, SMALL + "/commands", "{}", playing.client["token"])[0] == 400


def test_health_and_metrics_name_a_paused_worker(playing):
    def workers():
        nodes = [one for one in playing.api("health")["processes"] if one["role"] == "node"]
        return {part["name"]: part["state"] for node in nodes for part in node["parts"]}

    down = 'halvard_up{instrument="small",role="worker",process="worker-002"} 0\n'
    with playing.paused(playing.process("worker", name="worker-002")):
        wait_for(lambda: workers()["worker-002"] == "paused", "health to show the pause")
        wait_for(lambda: down in playing.fetch("/metrics").decode(), "metrics to show the pause")
    assert sorted(workers()) == [f"worker-00{index}" for index in range(4)]


def test_viewers_are_told_why_frames_stall(playing):
    # This takes a while, and whatever states came meanwhile would pass for answers to the pause.
    logs = playing.status("log")[:2]

    def explains(state):
        # The last frames before the stall may be partial, which a state rightly says too.
        if state["live"] and "windows stay partial" in "".join(state["problems"]):
            return False
        # A survey that the third was too slow for rightly names it too, until the next one.
        return state["problems"] and "log-0, log-1 and log-2" not in state["problems"][0]

    async def watch():
        async with viewer(playing) as socket:
            await take(socket, "frame")
            while not (state := (await take(socket, "state"))[0])["live"] or state["problems"]:
                pass
            with playing.paused(*logs):
                while not explains(state := (await take(socket, "state"))[0]):
                    pass
            await take(socket, "frame")
            return state

    state = asyncio.run(watch())
    assert not state["live"]
    (problem,) = state["problems"]
    assert problem.startswith("The log nodes log-0 and log-1 are down or out of reach")
    assert "What was saved is safe" in problem
