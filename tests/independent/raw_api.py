"""Viewers that speak the documented HTTP and WebSocket API, without the product's clients."""

import asyncio
import contextlib
import json
import random
import ssl
import struct
import time
import tomllib
import urllib.request

import numpy as np
import websockets
from eras import era_of, id_of, with_eras

CELL_TYPES = {"u8": "<u1", "u16": "<u2", "u32": "<u4", "u64": "<u8"}


def access_to(cluster):
    client = tomllib.loads(cluster.client_file.read_text())["client"]
    return (
        client["gateways"],
        client["token"],
        ssl.create_default_context(cadata=client["authority"]),
    )


def compact(counts):
    """A picture's counts in little memory. `judge.dense` undoes it."""
    is_dense = np.count_nonzero(counts) > counts.size / 8
    filled = slice(None) if is_dense else np.flatnonzero(counts).astype(np.uint32)
    narrow = counts[filled].astype(np.min_scalar_type(counts.max(initial=0)))
    return {"size": counts.size, "bins": filled, "counts": narrow}


def opener_for(cluster):
    gateways, token, trust = access_to(cluster)
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
    opener = urllib.request.build_opener(*handlers)
    opener.addheaders = [("Authorization", f"Bearer {token}")]
    return opener, gateways


def health(cluster, name):
    opener, gateways = opener_for(cluster)
    return json.load(opener.open(f"{gateways[0]}/api/instruments/{name}/health", timeout=30))


def history_at_each_gateway(cluster, name, last_seq):
    """Every frame that there has been, as each gateway tells it."""
    (opener, gateways), histories = opener_for(cluster), {}
    for gateway in gateways:
        frames, seq, deadline = histories.setdefault(gateway, []), 0, time.time() + 60
        while seq < last_seq and time.time() < deadline:
            address = f"{gateway}/api/instruments/{name}/frames?after={seq}&wait=1"
            try:
                answer = json.load(opener.open(address, timeout=30))
            except OSError as error:
                print(f"{address}: {error}")
                time.sleep(1)
                continue
            frames += with_eras(answer["frames"])
            seq = answer["seq"]
    return histories


class LiveViews:
    """Sums that a gateway keeps up to date, as the page asks for them. Every few seconds, or
    when its gateway fails, it resumes at any gateway with other views."""

    def __init__(self, cluster, layout, seen):
        self.cluster, self.layout, self.seen, self.after = cluster, layout, seen, None

    def choose_views(self):
        starts = [frame["first_pulse"] for frame in self.seen["summaries"][-200:]] or [0]
        since = random.choice(starts)
        sums = ["window", "run", f"since:{id_of(since)}"]
        sums += [f"last:{seconds}" for seconds in (1, 3, random.randint(4, 60))]
        names = "image", "d_spacing"
        views = [{"histogram": random.choice(names), "sum": s} for s in random.sample(sums, 3)]
        for view in (view for view in views if view["sum"].startswith("since")):
            view["era"] = era_of(since)
        bank = random.choice(self.layout.banks)
        x, y = random.randrange(bank["width"]), random.randrange(bank["height"])
        sides = [random.randint(1, bank["width"] - x), random.randint(1, bank["height"] - y)]
        region = {"bank": bank["name"], "rectangle": [x, y, *sides]}
        return [*views, {"histogram": "image", "region": region}]

    def keep(self, view, header, cells):
        if "region" in view:
            self.seen["regions"].append({**view["region"], "windows": header["windows"]})
            return
        counts = np.frombuffer(cells, CELL_TYPES[header["dtype"]]).astype(np.int64)
        if counts.sum() != header["total"] or counts.max() != header["high"]:
            self.seen["viewer_errors"].append(f"a header does not describe its cells: {header}")
        name, kind = header["histogram"]["name"], f"live {view['sum']}"
        own = header["divisors"]["banks"] if header["divisors"] else {}
        header["charges"] = {
            bank["name"]: own.get(bank["name"], header["exposure"])["charge_uah"]
            for bank in self.layout.banks
        }
        self.seen["pictures"].append({**header, "name": name, "kind": kind, **compact(counts)})

    async def visit(self, socket, token):
        async def acknowledge(number):
            await asyncio.sleep(random.uniform(0.1, 2))
            with contextlib.suppress(websockets.ConnectionClosed):
                await socket.send(json.dumps({"type": "ack", "id": number}))

        resume = {} if self.after is None else {"after": self.after}
        opening = {"type": "subscribe", "token": token, "bytes_per_s": 10**8, **resume}
        views, pending, until = self.choose_views(), [], time.time() + random.uniform(1, 15)
        await socket.send(json.dumps(opening))
        for number, view in enumerate(views):
            await socket.send(json.dumps({"type": "view", "id": number, "view": view}))
        while time.time() < until:
            data = await asyncio.wait_for(socket.recv(), 1.5)
            if isinstance(data, bytes):
                number, length = struct.unpack_from("<II", data)
                header = with_eras(json.loads(data[8 : 8 + length]))
                if header["seq"] < resume.get("after", 0):
                    self.seen["viewer_errors"].append(f"a picture is older than {resume}: {header}")
                self.keep(views[number], header, data[8 + length :])
                pending.append(asyncio.create_task(acknowledge(number)))
            elif (message := with_eras(json.loads(data)))["type"] == "frame":
                self.after = message["seq"]
                fields = "seq", "first_pulse", "complete", "events", "run_events"
                self.seen["resumed"].append({field: message[field] for field in fields})

    async def roam(self):
        while True:
            gateways, token, trust = access_to(self.cluster)
            gateways = gateways[:-1] if self.cluster.unasked.exists() else gateways
            address = f"ws{random.choice(gateways)[4:]}/api/instruments/{self.layout.name}/live"
            options = {"ssl": trust if address.startswith("wss") else None, "max_size": None}
            options.update(open_timeout=1.5, close_timeout=0.1, ping_interval=None)
            with contextlib.suppress(OSError, EOFError, websockets.WebSocketException):
                async with websockets.connect(address, **options) as socket:
                    await self.visit(socket, token)
            await asyncio.sleep(0.1)
