"""A viewer on a gateway's WebSocket."""

import asyncio
import contextlib
import json
import struct

import websockets

from .program import PATIENCE


@contextlib.asynccontextmanager
async def viewer(cluster, views=(), gateway=1, **subscription):
    url = (
        cluster.client["gateways"][gateway].replace("http", "ws")
        + f"/api/instruments/{cluster.name}/live"
    )
    async with websockets.connect(url, max_size=None, max_queue=None, ping_interval=None) as socket:
        await socket.send(json.dumps({"type": "subscribe", **subscription}))
        for number, view in enumerate(views):
            await socket.send(json.dumps({"type": "view", "id": number, "view": view}))
        yield socket


async def take(socket, kind, count=1, ack=True, others=None):
    """The next messages of one type. A picture is its header, with `id` and `cells` added."""
    found = []
    async with asyncio.timeout(PATIENCE):
        while len(found) < count:
            data = await socket.recv()
            if isinstance(data, str):
                message = json.loads(data)
            else:
                view, length = struct.unpack_from("<II", data)
                message = json.loads(data[8 : 8 + length])
                message |= {"type": "picture", "id": view, "cells": data[8 + length :]}
                if ack:
                    await socket.send(json.dumps({"type": "ack", "id": view}))
            (found if message["type"] == kind else others if others is not None else []).append(
                message
            )
    return found
