"""What the API gives beyond a token's instruments, and beyond the pulses that there are."""

import json
import tomllib
import urllib.error
import urllib.request

import pytest
from harness.program import PATIENCE, wait_for
from harness.round_trips import FACILITY, SENSORS, RoundTrip


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    trip = RoundTrip(start_shared_cluster, rest=SENSORS + FACILITY.replace('"x"', '"hidden"'))
    trip.count(readings={pulse: {"t": (float(pulse), {})} for pulse in (60, 70, 150)})
    return trip.cluster


def logged(cluster, first, last):
    page = cluster.api("logs", name="x", retry_503=False, era=0, first_pulse=first, last_pulse=last)
    values = [one["value"] for one in page["readings"]]
    while page["next"] is not None:
        query = {"first_pulse": first, "last_pulse": last, "from": page["next"]}
        page = cluster.api("logs", name="x", era=0, **query)
        values += [one["value"] for one in page["readings"]]
    return values


def test_logs_of_pulses_to_come_are_refused_for_now(cluster):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        logged(cluster, 10**9, 10**9 + 5)
    assert refusal.value.code == 503
    assert "no complete frame yet" in refusal.value.__notes__[0]


def test_logs_may_reach_beyond_the_pulses_at_both_ends(cluster):
    assert logged(cluster, 0, 10**9) == [60, 70, 150]
    assert logged(cluster, 0, 5) == []


@pytest.mark.parametrize("path", ["/metrics", "/api/instruments/x/health"])
def test_a_token_for_one_instrument_is_told_of_no_other(cluster, path):
    file = cluster.directory / f"{path.rpartition('/')[2]}.toml"
    cluster.run("token", "create", file.stem, "--watch", "x", "--output", file)
    client = tomllib.loads(file.read_text())["client"]
    headers = {"Authorization": f"Bearer {client['token']}"}
    request = urllib.request.Request(client["gateways"][0] + path, None, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def own_streams():
        try:
            with opener.open(request, timeout=PATIENCE) as answer:
                text = answer.read().decode()
        except urllib.error.HTTPError as error:
            assert error.code in (401, 503), json.load(error)
            return None
        return text if "x/frames" in text else None

    wait_for(lambda: b"hidden/frames" in cluster.fetch(path), "the other's streams")
    assert "hidden" not in wait_for(own_streams, "the token to be known")
