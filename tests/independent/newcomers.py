"""Viewers with no past: each request has a new connection to one gateway, and no `after`."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import random
import struct
import time
import urllib.parse

from eras import era_of, id_of, with_eras
from raw_api import access_to

KINDS = "totals", "list", "pulses", "run"
# Requests do not wait for each other, so a gateway that wakes or starts finds recent ones.
INTERVAL_SECONDS = 0.03
TIMEOUT_SECONDS = 3
LISTED = 3
ONE_CELL = "histograms/image?columns=1&rows=1&sum="


def claims_of_run(run):
    return {"run": run["id"], "state": run["state"], "events": run["exposure"]["events"]}


def claims_in(kind, body):
    if kind == "run":
        return claims_of_run(json.loads(body))
    if kind == "list":
        return {"runs": [claims_of_run(run) for run in json.loads(body)["runs"]]}
    header = with_eras(json.loads(body[8 : 8 + struct.unpack_from("<I", body, 4)[0]]))
    fields = "seq", "run", "first_pulse", "last_pulse", "complete", "total"
    return {"events": header["exposure"]["events"], **{field: header[field] for field in fields}}


class Newcomers:
    """They have a process of their own, and also note when each gateway shows each frame."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.access = cluster, name, access_to(cluster)
        self.told = [[] for _ in self.access[0]]
        self.asks, self.shown, self.starts, self.run = [], {}, [], None
        # For each gateway, when the last request for totals that it answered was sent.
        self.served = multiprocessing.Array("d", len(self.access[0]), lock=False)
        self.pipe, far_end = multiprocessing.Pipe()
        multiprocessing.Process(target=lambda: asyncio.run(self.work(far_end)), daemon=True).start()

    def all_served_since(self, moment):
        return min(self.served) > moment

    def finish(self):
        self.pipe.send(None)
        return self.pipe.recv()

    async def get(self, gateway, path):
        """The status is 0 if no whole answer comes."""
        gateways, token, trust = self.access
        url = urllib.parse.urlsplit(gateways[gateway])
        head = f"GET /api/instruments/{self.name}/{path} HTTP/1.1\r\nHost: {url.netloc}\r\n"
        head += f"Authorization: Bearer {token}\r\n\r\n"
        with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                secure = trust if url.scheme == "https" else None
                reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=secure)
                stack.callback(writer.transport.abort)
                writer.write(head.encode())
                words = (await reader.readuntil(b"\r\n\r\n")).lower().split()
                length = int(words[words.index(b"content-length:") + 1])
                return int(words[1]), await reader.readexactly(length)
        return 0, b""

    async def witness(self, gateway):
        told = self.told[gateway]
        while True:
            after = f"&after={told[-1]['seq']}" if told else ""
            status, body = await self.get(gateway, f"frames?wait=1{after}")
            for frame in with_eras(json.loads(body)["frames"]) if status == 200 else []:
                if frame["seq"] not in self.shown and not frame["provisional"]:
                    self.run = frame["run"] or self.run
                    self.starts += [frame["first_pulse"]] * (not frame["correction"])
                told.append(frame)
                self.shown.setdefault(frame["seq"], time.time())
            await asyncio.sleep(0 if status == 200 else 0.05)

    async def ask(self, gateway, kind):
        if kind == "pulses" and self.starts:
            # Mostly the newest windows, which a gateway that is behind would lack.
            back = random.randrange(100) if random.random() < 0.1 else 0
            starts = sorted(self.starts[: max(1, len(self.starts) - back)][-4:])
            era = era_of(starts[-1])
            of = next(start for start in starts if era_of(start) == era), starts[-1]
            path = f"{ONE_CELL}pulses:{id_of(of[0])}-{id_of(of[1])}&era={era}"
        elif kind == "run" and self.run:
            of, path = self.run, f"runs/{self.run}"
        elif kind == "list":
            of, path = None, f"runs?limit={LISTED}"
        else:
            kind, of, path = "totals", None, f"{ONE_CELL}run"
        ask = {"gateway": gateway, "kind": kind, "of": of, "sent": time.time()}
        status, body = await self.get(gateway, path)
        ask.update(answered=time.time(), status=status)
        ask.update(claims_in(kind, body) if status == 200 else {"error": body[:200].decode()})
        self.asks.append(ask)
        if kind == "totals" and status == 200:
            self.served[gateway] = max(ask["sent"], self.served[gateway])

    async def work(self, pipe):
        gateways = range(len(self.served))
        async with asyncio.TaskGroup() as tasks:
            witnesses = [tasks.create_task(self.witness(gateway)) for gateway in gateways]
            for kind in itertools.takewhile(lambda _: not pipe.poll(), itertools.cycle(KINDS)):
                spared = kind in ("totals", "pulses") and self.cluster.unasked.exists()
                for gateway in gateways[:-1] if spared else gateways:
                    tasks.create_task(self.ask(gateway, kind))
                await asyncio.sleep(INTERVAL_SECONDS)
            for witness in witnesses:
                witness.cancel()
        asks = sorted(self.asks, key=lambda ask: ask["sent"])
        pipe.send({"asks": asks, "shown": self.shown, "told": self.told})
