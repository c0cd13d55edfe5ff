"""One caller's requests take only so much of a gateway from the others."""

import asyncio
import contextlib
import http.client
import json
import re
import select
import urllib.error
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import websockets
from harness.program import PATIENCE, wait_for

MIB = 1 << 20
MAP = """
[[instrument]]
name = "x"
pulse_hz = 60
moderator_distance = 9
times_from = "own_pulse"
processes = { workers = 1, nodes = 1 }
bank = [{ name = "rear", width = 1000, height = 1000, first_id = 1, first_pixel = [0.5, -0.5, 5], column_step = [-0.001, 0, 0], row_step = [0, 0.001, 0] }]
monitor = [{ name = "monitor", flight_path = 8 }]
histogram = [
  { name = "q", axis = "q", range = [0.004, 0.3], bins = 4000, logarithmic = true, gravity = true },
  { name = "map", axes = [{ quantity = "two_theta", range = [0, 10], bins = 500 }, { quantity = "wavelength", range = [0, 4.5], bins = 500 }] },
  { name = "monitor", axis = "wavelength", range = [0, 9], bins = 1000, monitor = "monitor" },
]
"""  # noqa: E501


def begin(cluster, stack, path, length=None):
    """Sends the head of a request to the first gateway. With a `length`, it is a POST."""
    link = http.client.HTTPConnection(
        cluster.client["gateways"][0].split("//")[1], timeout=PATIENCE
    )
    stack.callback(link.close)
    link.putrequest("POST" if length else "GET", f"/api/instruments/{cluster.name}/{path}")
    link.putheader("Authorization", f"Bearer {cluster.client['token']}")
    if length:
        link.putheader("Content-Length", length)
    link.endheaders()
    return link


def answered(links):
    ready, _, _ = select.select([link.sock for link in links], [], [], 0)
    return [link for link in links if link.sock in ready]


def peak_mib(cluster):
    status = f"/proc/{cluster.process(name='gateway-0')['pid']}/status"
    return int(re.search(r"VmHWM:\s*(\d+)", Path(status).read_text())[1]) >> 10


def test_large_bodies_past_the_limit_are_refused_before_they_are_read(cluster):
    with contextlib.ExitStack() as stack:
        links = [begin(cluster, stack, "reductions/1", 200 * MIB) for _ in range(6)]
        wait_for(lambda: len(answered(links)) >= 4, "four refusals")
        assert [link.getresponse().status for link in answered(links)] == [503] * 4
        assert cluster.api("commands", {"command": "start_run"}, gateway=0)["run"] == 1

    def has_room_again():
        with contextlib.ExitStack() as stack, contextlib.suppress(ConnectionError):
            link = begin(cluster, stack, "reductions/1", 120 * MIB)
            link.send(b"x" * 120 * MIB)
            return link.getresponse().status != 503

    wait_for(has_room_again, "the room of those that hung up")


def test_downloads_of_curves_take_turns_and_so_bounded_memory(start_cluster):
    cluster = start_cluster(text=MAP)
    cluster.check_run(1, cluster.generate(0.3))

    def download(_):
        return len(cluster.fetch("curves/map", sum="run:1", format="csv", gateway=0))

    size = download(0)
    before = peak_mib(cluster)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(40) as pool:
        links = [begin(cluster, stack, "curves/map?sum=run:1&format=csv") for _ in range(40)]
        answers = list(pool.map(read_answer, links))
    assert (200, size) in answers
    assert {status for status, _ in answers} <= {200, 503}
    assert peak_mib(cluster) - before < 150


def test_a_curves_text_files_have_the_limit_on_cells(start_cluster):
    cluster = start_cluster(text=MAP.replace("bins = 500", "bins = 2049"))
    cluster.check_run(1, cluster.generate(0.3))
    for form in ("csv", "gsas"):
        with pytest.raises(urllib.error.HTTPError) as refusal:
            cluster.fetch("curves/map", sum="run:1", format=form)
        assert refusal.value.code == 400
        assert "more than 4194304" in refusal.value.__notes__[0]


def read_answer(link):
    answer = link.getresponse()
    return answer.status, len(answer.read())


def test_curves_that_need_solid_angles_hold_up_no_other_kind(start_cluster):
    cluster = start_cluster(text=MAP)
    cluster.check_run(1, cluster.generate(0.3))
    gateway = psutil.Process(cluster.process(name="gateway-0")["pid"])
    cluster.fetch("curves/q", sum="run:1", gateway=0)
    used = gateway.cpu_times().user
    with contextlib.ExitStack() as stack:
        slow = "curves/q?sum=run:1&incident=monitor&columns="
        links = [begin(cluster, stack, f"{slow}{columns}") for columns in range(100, 500, 50)]
        wait_for(lambda: gateway.cpu_times().user > used + 1, "the work to begin")
        before = len(answered(links))
        others = ("curves/monitor?sum=run:1", "histograms/monitor?sum=run:1&format=csv")
        for link in [begin(cluster, stack, path) for path in others]:
            assert read_answer(link)[0] == 200
        assert len(answered(links)) <= before + 1 < len(links)


def test_one_cell_of_a_sliced_histogram_has_only_its_own_divisors(start_cluster):
    banks = [f'{{name="b{n}",width=2,height=1,first_id={1 + 2 * n},source="a"}}' for n in range(50)]
    cluster = start_cluster(
        text=f"""[[instrument]]
name = "x"
pulse_hz = 60
processes = {{ workers = 1, nodes = 1 }}
bank = [{",".join(banks)}]
histogram = [{{ name = "rates", axis = "run_time", range = [0, 900], bins = 900, groups_per_bank = 1 }}]
"""  # noqa: E501
    )
    cluster.check_run(1, cluster.generate(0.3))
    size = len(cluster.fetch("histograms/rates", sum="run:1", bank="b1", columns=1))
    assert size < 100_000
    with pytest.raises(urllib.error.HTTPError) as refusal:
        cluster.fetch("curves/rates", sum="run:1", bank="b1", x=800, width=1)
    assert "these slices have no beam" in "".join(refusal.value.__notes__)


@pytest.mark.parametrize(
    "path",
    [
        "histograms/rates?sum=run:1&columns=",
        "histograms/rates?sum=run:1&format=csv&normalise=charge&columns=",
        "curves/rates?sum=run:1&columns=",
    ],
)
def test_many_slices_take_little_from_the_thread_that_paints(start_cluster, path):
    banks = [f'{{name="b{n}",width=2,height=1,first_id={1 + 2 * n}}}' for n in range(20)]
    cluster = start_cluster(
        text=f"""[[instrument]]
name = "x"
pulse_hz = 60
processes = {{ workers = 1, nodes = 1 }}
bank = [{",".join(banks)}, {{ name = "large", width = 1000, height = 1000, first_id = 100 }}]
monitor = [{{ name = "m1" }}, {{ name = "m2" }}]
histogram = [{{ name = "image" }}, {{ name = "rates", axis = "run_time", range = [0, 8000], bins = 8000, groups_per_bank = 1 }}]
"""  # noqa: E501
    )
    cluster.check_run(1, cluster.generate(0.3))
    gateway = psutil.Process(cluster.process(name="gateway-0")["pid"])

    def seconds_by_thread(start, columns):
        before = Counter({one.id: one.user_time for one in gateway.threads()})
        for count in columns:
            cluster.fetch(f"{start}{count}", gateway=0)
        return Counter({one.id: one.user_time for one in gateway.threads()}) - before

    seconds_by_thread(path, [1])
    images = seconds_by_thread("histograms/image?sum=run:1&width=", range(900, 1000))
    ((painter, _),) = images.most_common(1)
    sliced = seconds_by_thread(path, range(2, 8))
    assert sliced[painter] < sliced.total() / 3


def test_live_curves_take_turns_and_so_bounded_memory(start_cluster):
    cluster = start_cluster(text=MAP)
    cluster.check_run(1, cluster.generate(0.3))
    cluster.fetch("curves/map", sum="run:1", gateway=0)
    before = peak_mib(cluster)

    async def show_all():
        url = f"ws{cluster.client['gateways'][0][4:]}/api/instruments/x/live"
        async with websockets.connect(url, max_size=None, max_queue=None) as link:
            await link.send(json.dumps({"type": "subscribe", "bytes_per_s": 1e12}))
            for n in range(60):
                view = {"histogram": "map", "sum": "run:1", "coarse": True, "curve": {}}
                await link.send(
                    json.dumps({"type": "view", "id": n, "view": view | {"width": 500 + n}})
                )
            shown = set()
            while len(shown) < 60:
                message = await link.recv()
                if isinstance(message, str):
                    assert "error" not in json.loads(message), message
                    continue
                shown.add(number := int.from_bytes(message[:4], "little"))
                await link.send(json.dumps({"type": "ack", "id": number}))

    asyncio.run(asyncio.wait_for(show_all(), PATIENCE))
    # The finished curves take 120 MiB, and copies of all their counts would take 240 more.
    assert peak_mib(cluster) - before < 200
