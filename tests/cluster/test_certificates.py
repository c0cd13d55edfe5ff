"""Renewing certificates, and the names under which gateways are reached."""

import contextlib
import http.client
import json
import shutil
import socket
import ssl
import subprocess
import urllib.parse

import pytest
from harness import ROOT, halvard, wait_for

SMALL = (ROOT / "examples" / "small.toml").read_text()
ALIAS = "live.example.org"


def openssl(*arguments):
    words = ["openssl", *map(str, arguments)]
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def shorten(credentials, member, days):
    """Signs a member's certificate again, to expire in so many days."""
    file, draft = credentials / "members" / f"{member}.crt", credentials / "draft"
    authority = ("-CA", credentials / "authority.crt", "-CAkey", credentials / "authority.key")
    request, copying = credentials / "request", ("-copy_extensions", "copy")
    key = file.with_suffix(".key")
    openssl("x509", "-x509toreq", "-in", file, "-key", key, *copying, "-out", request)
    openssl("x509", "-req", "-in", request, *authority, *copying, "-days", days, "-out", draft)
    draft.rename(file)


@contextlib.contextmanager
def connected(cluster, name=None, **trust):
    url = urllib.parse.urlsplit(cluster.client["gateways"][0])
    context = ssl.create_default_context(**(trust or {"cadata": cluster.client["authority"]}))
    with (
        socket.create_connection((url.hostname, url.port), timeout=30) as plain,
        context.wrap_socket(plain, server_hostname=name or url.hostname) as secure,
    ):
        yield secure


def days_shown(cluster, name=None, **trust):
    with connected(cluster, name, **trust) as secure:
        shown = secure.getpeercert()
    first, last = (ssl.cert_time_to_seconds(shown[end]) for end in ("notBefore", "notAfter"))
    return round((last - first) / 86400)


def every_pid(cluster):
    return [one["pid"] for one in cluster.roll_call()]


def overview(cluster, headers):
    url = urllib.parse.urlsplit(cluster.client["gateways"][0])
    with contextlib.closing(http.client.HTTPConnection(url.hostname, url.port)) as proxy:
        proxy.request("GET", "/api/cluster", headers=headers)
        answer = proxy.getresponse()
        return answer.status, json.loads(answer.read())


def test_certificates_are_renewed_in_mid_run_and_nothing_restarts(loopback_hosts):
    hosts, cluster = loopback_hosts, loopback_hosts.cluster
    hosts.describe_as_one_list([1, 2, 9])
    for number in (1, 2, 9):
        shorten(cluster.directory / "credentials", f"{hosts.stem}{number}", 10)
    hosts.start_all(1, 2)
    generator = cluster.start_generator(600)
    hosts.says("expires in 9 days. Run `halvard init --renew`")
    cluster.wait_for_health()
    assert days_shown(cluster) == 10
    before = every_pid(cluster)

    assert "4 new certificates" in halvard("init", cluster.config, "--renew").stdout
    hosts.says("Nothing is wrong")
    wait_for(lambda: 365 < days_shown(cluster) <= 825, "the gateway to show the new one")
    cluster.run("reload", "--all")
    assert every_pid(cluster) == before
    assert generator.stop() == 0
    cluster.check_run(1, generator.ledger())


def test_one_machine_renews_its_own(cluster):
    file = cluster.data / "credentials" / "members" / "127.0.0.1.crt"
    shorten(cluster.data / "credentials", "127.0.0.1", 10)
    lasts = ["openssl", "x509", "-in", file, "-checkend", str(700 * 86400)]
    wait_for(lambda: subprocess.run(lasts, capture_output=True).returncode == 0, "a new one")


def test_gateways_answer_under_an_alias_with_its_own_certificate(start_cluster):
    keys = f'gateway_aliases = ["https://{ALIAS.title()}:443/"]\n'
    keys += 'gateway_certificate = "site.crt"\ngateway_key = "site.key"\n'
    cluster = start_cluster(text=f"[cluster]\n{keys}{SMALL}", up=False)
    certificate, key = (cluster.directory / f"site.{kind}" for kind in ("crt", "key"))

    def issue(days):
        names = ("-subj", f"/CN={ALIAS}", "-addext", f"subjectAltName=DNS:{ALIAS}")
        files = ("-keyout", key, "-out", certificate)
        openssl("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", days, *names, *files)

    issue(90)
    cluster.start()
    assert days_shown(cluster, ALIAS, cafile=certificate) == 90
    assert days_shown(cluster) > 365
    status, answer = overview(cluster, {"Host": ALIAS, "Origin": f"https://{ALIAS}"})
    assert (status, answer["gateways"]) == (200, [f"https://{ALIAS}"])
    assert overview(cluster, {})[1]["gateways"] == cluster.client["gateways"]
    assert overview(cluster, {"Host": ALIAS, "Origin": "https://other.example.org"})[0] == 403
    assert overview(cluster, {"Host": "other.example.org"})[0] == 403

    def shows_the_new_one():
        with contextlib.suppress(ssl.SSLCertVerificationError):
            return days_shown(cluster, ALIAS, cafile=certificate) == 12

    issue(12)
    wait_for(shows_the_new_one, "the new certificate")
    wait_for(lambda: "site.crt expires in 11 days" in cluster.run("status").stdout, "a warning")
    shutil.copy(cluster.data / "credentials" / "members" / "operator.key", key)
    assert "is not the key of" in cluster.run("reload", check=False).stderr
    assert shows_the_new_one()


def test_certificates_have_long_names_and_new_aliases(tmp_path):
    host = "detector-readout-node-07.instrument-hall-two.target-station.example.org"
    host = f"a.{host}"
    file = tmp_path / "facility.toml"
    start = f'[cluster]\ncredentials = "credentials"\nhosts = "{host}"\n'
    file.write_text(start + SMALL)
    halvard("init", file)
    file.write_text(f'{start}gateway_aliases = ["https://{ALIAS}:7010"]\n{SMALL}')
    halvard("init", file)
    assert "0 new certificates" in halvard("init", file).stdout
    shown = openssl("x509", "-in", tmp_path / f"credentials/members/{host}.crt", "-text")
    assert f"DNS:{host}, DNS:{ALIAS}" in shown


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        (f'gateway_aliases = ["{ALIAS}"]', "does not begin with https://"),
        (f'gateway_aliases = ["https://{ALIAS}/halvard"]', "has a path"),
        (f'gateway_aliases = ["https://{ALIAS}:web"]', "no port number"),
        ('gateway_certificate = "a"\ngateway_key = "b"', "names in 'gateway_aliases'"),
        ("replace_after_s = 5", "at least 10"),
    ],
)
def test_wrong_keys_are_refused(tmp_path, keys, cause):
    (tmp_path / "facility.toml").write_text(f"[cluster]\n{keys}\n{SMALL}")
    assert cause in halvard("check", tmp_path / "facility.toml", check=False).stderr
