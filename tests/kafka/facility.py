"""A facility's side of the bridge: librdkafka's mock cluster, and messages built slot by slot."""

import ctypes
import re
import struct
import subprocess
from pathlib import Path

import flatbuffers
import numpy as np
from flatbuffers import number_types
from harness.program import PROGRAM

POINTER = ctypes.c_void_p
BROKERS = 3


def build_setting(name):
    """What CMake has for the program under test, or nothing if that is an installed one."""
    cache = Path(PROGRAM).with_name("CMakeCache.txt")
    found = cache.exists() and re.search(rf"^{name}:\w+=(.*)", cache.read_text(), re.MULTILINE)
    return found[1] if found else ""


def load_librdkafka():
    """The bridge's own, since later clients cannot read the offsets that 2.0's mock lists."""
    prefix = build_setting("HALVARD_RDKAFKA")
    if not prefix:
        return ctypes.CDLL("librdkafka.so.1")
    # The prefix's own libcurl needs a newer OpenSSL than the one that Python has loaded.
    ctypes.CDLL("libcurl.so.4")
    return ctypes.CDLL(f"{prefix}/lib/librdkafka.so.1")


class Kafka:
    """Three mock brokers on loopback, and a producer. Each partition keeps its last 5 MB."""

    def __init__(self, topics, copies=1):
        self._library = load_librdkafka()
        self._host = self._client({})
        self._mock = self._make("mock_cluster_new", self._host, BROKERS)
        self.brokers = ctypes.string_at(self._make("mock_cluster_bootstraps", self._mock)).decode()
        for topic, partitions in topics.items():
            shape = (topic.encode(), partitions, copies)
            assert self._call("mock_topic_create", self._mock, *shape) == 0
        self._producer = self._client(
            {"bootstrap.servers": self.brokers, "enable.idempotence": "true"}
        )
        self._topics = {
            topic: self._make("topic_new", self._producer, topic.encode(), None) for topic in topics
        }

    def _call(self, name, *arguments, returns=ctypes.c_int):
        function = self._library[f"rd_kafka_{name}"]
        function.restype = returns
        return function(*arguments)

    def _make(self, name, *arguments):
        made = self._call(name, *arguments, returns=POINTER)
        assert made, name
        return POINTER(made)

    def _client(self, properties):
        conf = self._make("conf_new")
        cause = (ctypes.create_string_buffer(256), ctypes.c_size_t(256))
        for name, value in (properties | {"log_level": "0"}).items():
            assert self._call("conf_set", conf, name.encode(), value.encode(), *cause) == 0
        return self._make("new", 0, conf, *cause)

    def send(self, topic, value, partition=0):
        copy, no_key = 2, (None, ctypes.c_size_t(0))
        payload = (value, ctypes.c_size_t(len(value)))
        handle = self._topics[topic]
        assert self._call("produce", handle, partition, copy, *payload, *no_key, None) == 0

    def flush(self):
        assert self._call("flush", self._producer, 90_000) == 0

    def set_brokers(self, state, brokers=range(1, BROKERS + 1)):
        """`state` is "up" or "down"."""
        for broker in brokers:
            assert self._call(f"mock_broker_set_{state}", self._mock, broker) == 0

    def set_topic_error(self, topic, code):
        self._call("mock_topic_set_error", self._mock, topic.encode(), code)

    def set_leader(self, topic, partition, broker):
        """With -1, the partition has none."""
        arguments = (self._mock, topic.encode(), partition, broker)
        assert self._call("mock_partition_set_leader", *arguments) == 0

    def set_delay(self, milliseconds):
        """Every broker holds each answer back for this long."""
        for broker in range(1, BROKERS + 1):
            assert self._call("mock_broker_set_rtt", self._mock, broker, milliseconds) == 0

    def has_version(self, major, minor):
        """Whether librdkafka is of that version or later."""
        return self._call("version") >= (major << 24) + (minor << 16)

    def kcat(self, *arguments):
        command = ["kcat", "-q", "-b", self.brokers, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, check=True, timeout=90).stdout

    def read(self, topic):
        """Every message of partition 0, by way of kcat."""
        rest, values = self.kcat("-C", "-t", topic, "-p", 0, "-e", "-f", "%R%s"), []
        while rest:
            (size,) = struct.unpack_from(">i", rest)
            values.append(rest[4 : 4 + size])
            rest = rest[4 + size :]
        return values

    def close(self):
        for topic in self._topics.values():
            self._call("topic_destroy", topic)
        self._call("destroy", self._producer)
        self._call("mock_cluster_destroy", self._mock)
        self._call("destroy", self._host)


def _table(builder, slots):
    """A slot is text, an array, a list of slots, a pair of a type's name and a number, or None."""
    offsets = {}
    for slot, value in enumerate(slots):
        if isinstance(value, str):
            offsets[slot] = builder.CreateString(value)
        elif isinstance(value, np.ndarray):
            offsets[slot] = builder.CreateNumpyVector(value)
        elif isinstance(value, list):
            offsets[slot] = _table(builder, value)
    builder.StartObject(len(slots))
    for slot, value in enumerate(slots):
        if slot in offsets:
            builder.PrependUOffsetTRelativeSlot(slot, offsets[slot], 0)
        elif value is not None:
            getattr(builder, f"Prepend{value[0]}Slot")(slot, value[1], None)
    return builder.EndObject()


def _message(identifier, *slots):
    builder = flatbuffers.Builder()
    builder.Finish(_table(builder, list(slots)), identifier.encode())
    return bytes(builder.Output())


def ev44(source, times_ns, firsts, tofs_ns, pixels, number=1):
    columns = (np.array(column, np.int32) for column in (firsts, tofs_ns, pixels))
    return _message("ev44", source, ("Int64", number), np.array(times_ns, np.int64), *columns)


def f144(source, time_ns, value):
    tag, kind = (5, "Int32") if isinstance(value, int) else (10, "Float64")
    return _message("f144", source, ("Int64", time_ns), ("Uint8", tag), [(kind, value)])


def al00(source, time_ns, severity):
    return _message("al00", source, ("Int64", time_ns), ("Int16", severity), "")


def ep01(source, time_ns, state):
    return _message("ep01", ("Int64", time_ns), ("Int16", state), source)


def da00(source, time_ns):
    return _message("da00", source, ("Int64", time_ns), np.array([], np.int32))


def pu00(time_ns, charge_uah, veto_bits=0):
    scalars = ("Int64", time_ns), ("Uint32", veto_bits), ("Uint32", 3), ("Float32", charge_uah)
    return _message("pu00", "timing", ("Int64", 1), *scalars)


def pl72(name, start_ns):
    start = ("Uint64", start_ns // 1_000_000)
    return _message("pl72", start, None, name, "small", "{}", f"job of {name}", "broker")


def run_stop(name, stop_ns):
    return _message("6s4t", ("Uint64", stop_ns // 1_000_000), "", f"job of {name}", "service")


def vc00(time_ns, mask):
    return _message("vc00", ("Int64", time_ns), ("Uint32", mask))


def un00(source, time_ns, unit):
    return _message("un00", source, ("Int64", time_ns), unit)


def aborted_gps_run(start_ns, stop_ns):
    """Its start and stop, from a computer whose clock is 2 s ahead of the pulses'."""
    start, stop = (("Uint64", time_ns // 1_000_000 + 2000) for time_ns in (start_ns, stop_ns))
    return [
        _message("pl72", start, None, "a", "small", "{}", "a", *[None] * 7, ("Uint64", start_ns)),
        _message("6s4t", stop, "", "a", None, None, ("Bool", True), ("Uint64", stop_ns)),
    ]


def read_da00(value):
    """Returns the source's name, the time, and each variable's values, axes and unit."""
    assert value[4:8] == b"da00"

    def field(table, slot):
        return table.Offset(4 + 2 * slot)

    def items(table, slot):
        start = table.Vector(field(table, slot))
        return range(start, start + 4 * table.VectorLen(field(table, slot)), 4)

    def text(table, slot):
        return table.String(table.Pos + field(table, slot)).decode() if field(table, slot) else None

    root = flatbuffers.Table(value, struct.unpack_from("<I", value)[0])
    variables = {}
    for place in items(root, 2):
        one = flatbuffers.Table(value, root.Indirect(place))
        dtype = {7: "<i8", 10: "<f8"}[one.Get(number_types.Int8Flags, one.Pos + field(one, 4))]
        shape = one.GetVectorAsNumpy(number_types.Int64Flags, field(one, 6))
        data = one.GetVectorAsNumpy(number_types.Uint8Flags, field(one, 7))
        axes = [one.String(axis).decode() for axis in items(one, 5)]
        variables[text(one, 0)] = (data.view(dtype).reshape(shape), axes, text(one, 1))
    return text(root, 0), root.Get(number_types.Int64Flags, root.Pos + field(root, 1)), variables
