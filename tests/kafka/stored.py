"""Batches that no producer's library would send. The mock brokers store them unchecked."""

import socket
import struct
import time

CONTROL = 0x30


def _crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def _varint(number):
    number, out = (number << 1) ^ (number >> 63), b""
    while number > 127:
        number, out = number >> 7, out + bytes([number & 127 | 128])
    return out + bytes([number])


def _sized(data):
    return _varint(-1) if data is None else _varint(len(data)) + data


def store(kafka, topic, values, *, key=None, damaged=False, attributes=0, created_ns=None):
    """Appends one batch to partition 0, whose leader must be the first broker."""
    kafka.flush()
    created_ms = (created_ns or time.time_ns()) // 10**6
    count = len(values)
    body = struct.pack(
        ">hiqqqhii", attributes, count - 1, created_ms, created_ms, -1, -1, -1, count
    )
    for delta, value in enumerate(values):
        body += _sized(b"\0" + _varint(0) + _varint(delta) + _sized(key) + _sized(value) + b"\0")
    batch = struct.pack(">qiibI", 0, len(body) + 9, 0, 2, _crc32c(body) ^ damaged) + body
    name = struct.pack(">h", len(topic)) + topic.encode()
    request = struct.pack(">hhihhhii", 0, 3, 1, -1, -1, 1, 1000, 1) + name
    request += struct.pack(">iii", 1, 0, len(batch)) + batch
    host, port = kafka.brokers.split(",")[0].split(":")
    with socket.create_connection((host, int(port)), 60) as link:
        link.sendall(struct.pack(">i", len(request)) + request)
        assert link.recv(1024)[20 + len(name) :][:2] == b"\0\0"


def store_commit_marker(kafka, topic):
    """It takes an offset, and no consumer is given it."""
    store(kafka, topic, [bytes(6)], key=struct.pack(">hh", 0, 1), attributes=CONTROL)
