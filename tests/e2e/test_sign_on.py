"""Gateways take the tokens of the facility's OpenID Connect provider, and no forged ones."""

import asyncio
import hmac
import json
import random
import subprocess
import time
import urllib.error
import urllib.request

import halvard
import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from harness.cluster import UNRAISED
from harness.program import PATIENCE, wait_for
from harness.provider import Provider, make_key
from harness.viewer import take, viewer
from jwt.utils import base64url_decode, base64url_encode
from test_proposals import KEYS, Floor, check_every_route
from test_slices import FACILITY, open_lab


def ask_once(cluster, token, path="/api/instruments/x", gateway=0):
    url = cluster.client["gateways"][gateway] + path
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, timeout=PATIENCE) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)["error"]
    except OSError as error:
        return 503, str(error)


def ask(*question, **keys):
    """The first answer that is not a 503."""
    return wait_for(
        lambda: (answer := ask_once(*question, **keys))[0] != 503 and answer, "a gateway's verdict"
    )


@pytest.fixture
def provider():
    with Provider() as provider:
        yield provider


@pytest.fixture(scope="module")
def floor(start_shared_cluster, tmp_path_factory):
    """Here ann has signed on."""
    folder = tmp_path_factory.mktemp("visitors")
    keys = f'export = "{folder}/{{run}}.nxs"\nsensor = [{{ name = "t", unit = "K" }}]\n{KEYS}'
    with Provider() as provider, open_lab(start_shared_cluster, keys + provider.table) as lab:
        lab.view.token = lab.cluster.client["token"]
        floor = Floor(lab, folder)
        floor.provider, file, token = provider, floor.ann.file, provider.token()
        file.write_text(file.read_text().replace(floor.ann.token, token))
        floor.ann = halvard.connect("x", file, patience=PATIENCE)
        floor.ann.token = token
        yield floor


def test_a_user_who_signs_on_has_their_own_runs_and_no_others_by_any_route(floor):
    own, run = floor.count(floor.ann), floor.start(floor.bob)
    assert (own.fields, own.started_by) == ({"proposal": "1234"}, "ann@127.0.0.1")
    assert floor.ann.histogram("tof", run=own.id).counts.sum() == 60
    assert floor.ask(floor.ann, "commands", {"command": "stop_run"})[0] == 403
    floor.bob.publish("SECRET", 1, run=run)
    other = floor.stop(run, secret=True)
    floor.bob.wait_for_file(run, PATIENCE)
    check_every_route(floor, own, other)


def test_the_claims_give_the_rights_and_the_name(floor):
    cluster, token = floor.cluster, floor.provider.token
    for claims, rights, proposals in (
        ({"steer": None}, ["watch"], ["1234"]),
        ({"steer": ["y"], "proposals": 7, "aud": ["other", "halvard"]}, ["watch"], ["7"]),
        ({"steer": ["*"], "proposals": [7, "*"]}, ["watch", "steer"], ["7", "*"]),
    ):
        _, seen = ask(cluster, token(**claims))
        assert (seen["rights"], seen["proposals"], seen["may_describe"]) == (rights, proposals, 0)
    for name, shown in (
        ("operator", "operator@127.0.0.1"),
        ("åsa@example.org", "åsa@example.org"),
        (None, "17@127.0.0.1"),
    ):
        assert ask(cluster, token(preferred_username=name), "/api/cluster")[1]["user"] == shown


def test_a_token_that_is_forged_or_meant_for_something_else_is_refused(floor):
    provider, token = floor.provider, floor.provider.token
    head, body, signature = token().split(".")
    others = token(proposals="99").split(".")[1]
    public = provider.keys["first"].public_key()
    secret = public.public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    signed = base64url_encode(b'{"alg":"HS256","kid":"first"}') + b"." + body.encode()
    confused = signed + b"." + base64url_encode(hmac.digest(secret, signed, "sha256"))
    provider.keys["weak"] = make_key(bits=1024)
    provider.more_keys = [{"kty": "oct", "kid": "shared", "k": "c2VjcmV0"}, {"kty": "RSA"}, 7]
    for wrong, cause in (
        (token(iss=provider.issuer + "/"), "issuer"),
        (token(iss=None), "issuer"),
        (token(aud="other"), "audience"),
        (token(aud=None), "audience"),
        (token(exp=time.time() - 1), "expired"),
        (token(exp=0), "expired"),
        (token(exp=None), "'exp' must be a time"),
        (token(exp="never"), "'exp' must be a time"),
        (token(nbf=time.time() + 600), "not valid yet"),
        (token(proposals=None), "names no proposal"),
        (token(proposals=[]), "names no proposal"),
        (token(proposals=""), "1 to 64 bytes"),
        (token(proposals=[["1234"]]), "must be text"),
        (token(proposals=list(range(65))), "at most 64 proposals"),
        (token(preferred_username="a\nb"), "on one line"),
        (token(algorithm="none"), "algorithm"),
        (confused.decode(), "algorithm"),
        (token("shared", "secret", "HS256"), "algorithm"),
        (token(header={"crit": ["new"], "new": 1}), "extensions"),
        (token(key=make_key()), "signature is wrong"),
        (token(key=make_key("ES256"), algorithm="ES256"), "signature is wrong"),
        (f"{head}.{others}.{signature}", "signature is wrong"),
        (f"{head}.{body}.{signature[:8]}", "signature is wrong"),
        (f"{head}.{body}.", ""),
        (token("unheard of", make_key()), "none of the keys"),
        (token(None, make_key()), "none of the keys"),
        (token("weak"), "none of the keys"),
        *((text, "not a signed") for text in (".", "..", "a.b.c", "e30.e30.e30", "W10.e30.e30")),
    ):
        status, error = ask(floor.cluster, wrong)
        assert (status, cause in error) == (401, True), (wrong, error)
    assert ask(floor.cluster, token(None, provider.keys["first"]))[0] == 200


def test_no_damaged_token_is_taken_or_harms_a_gateway(floor):
    cluster, provider, chance = floor.cluster, floor.provider, random.Random(5)
    provider.keys["curve"] = make_key("ES256")
    before = cluster.roll_call(roles=["gateway"])
    for kid, algorithm in ("first", "RS256"), ("first", "PS256"), ("curve", "ES256"):
        token = provider.token(kid, algorithm=algorithm)
        assert ask(cluster, token)[0] == 200
        for _ in range(150):
            parts = [base64url_decode(part) for part in token.split(".")]
            which = chance.randrange(3)
            at = chance.randrange(len(parts[which]))
            rest = chance.choice([b"", parts[which][at:], parts[which][at + 2 :]])
            parts[which] = parts[which][:at] + bytes([parts[which][at] ^ 1]) + rest
            damaged = b".".join(map(base64url_encode, parts)).decode()
            assert ask_once(cluster, damaged)[0] in (401, 503), damaged
    after = cluster.roll_call(roles=["gateway"])
    assert [one["pid"] for one in after] == [one["pid"] for one in before]


def test_an_expired_tokens_stream_ends(floor):
    expiry = time.time() + 10

    async def watch():
        async with viewer(floor.cluster, token=floor.provider.token(exp=expiry)) as socket:
            await take(socket, "state")
            (error,) = await take(socket, "error")
            await socket.wait_closed()
            return error

    error = asyncio.run(watch())
    assert (error["status"], error["error"]) == (401, "the token has expired")
    assert time.time() > expiry


def test_new_keys_are_taken_and_withdrawn_ones_refused(start_cluster, provider):
    cluster, old = start_cluster(text=FACILITY + provider.table), provider.token()

    async def watch():
        async with viewer(cluster, token=old, gateway=0) as socket:
            await take(socket, "state")
            provider.keys = {"PS256": make_key(), "ES256": make_key("ES256")}
            for name in provider.keys:
                assert ask(cluster, provider.token(name, algorithm=name))[0] == 200
            await take(socket, "error")
            await socket.wait_closed()

    assert ask(cluster, old)[0] == 200
    asyncio.run(watch())
    assert ask(cluster, old)[0] == 401
    asked, begun = len(provider.asked), time.monotonic()
    for number in range(100):
        assert ask_once(cluster, provider.token(f"{number}", provider.keys["PS256"]))[0] == 503
    # Each round asks for two documents, and the other gateway has its own rounds.
    assert len(provider.asked) - asked <= 2 * (time.monotonic() - begun + 3)


@pytest.mark.parametrize("outage", ["refusing", "silent"])
def test_viewers_go_on_while_the_provider_is_down_and_gateways_restart(
    start_cluster, provider, outage
):
    cluster = start_cluster(text=FACILITY + provider.table)
    cluster.start_generator(600, rate="1k", run=False)
    for gateway in 0, 1:
        assert ask(cluster, provider.token(), gateway=gateway)[0] == 200
    provider.state = outage
    provider.keys["new"] = make_key()

    async def watch():
        async with viewer(cluster, token=provider.token(), gateway=0) as socket:
            assert ask_once(cluster, provider.token("new"))[0] == 503
            cluster.says("It goes by the last ones")
            await take(socket, "frame", 100)

    asyncio.run(watch())
    assert outage in dict(provider.asked)
    cluster.kill_all("gateway")
    for gateway in 0, 1:
        assert ask(cluster, provider.token(), gateway=gateway)[0] == 200
    asyncio.run(watch())
    provider.state = "up"
    assert ask(cluster, provider.token("new"))[0] == 200
    wait_for(lambda: "sign-on" not in cluster.run("status").stdout, "the problem to end")


def test_a_provider_is_trusted_only_with_a_good_certificate(start_cluster, tmp_path):
    def certify(name):
        file = tmp_path / name
        options = f"-x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {file} -out {file}"
        subprocess.run(["openssl", "req", *options.split()], check=True, capture_output=True)
        return file

    trusted = tmp_path / "trusted"
    trusted.write_text(certify("elsewhere").read_text())
    own = certify("localhost")
    with Provider(own) as provider, Provider(tmp_path / "elsewhere") as misnamed:
        cluster = start_cluster(text=FACILITY + misnamed.table, env={"SSL_CERT_FILE": str(trusted)})
        for one in misnamed, provider:
            cluster.config.write_text(FACILITY + one.table)
            cluster.run("reload")
            cluster.says(f"{one.issuer}/.well-known/openid-configuration: certificate verify")
            assert (ask_once(cluster, one.token())[0], one.asked) == (503, [])
        provider.configuration = {"issuer": "https://localhost/other"}
        trusted.write_text(own.read_text())
        cluster.says("it names the issuer")
        provider.configuration = {"jwks_uri": provider.issuer.replace("https", "http")}
        cluster.says("its 'jwks_uri' must begin with https://")
        provider.configuration = {}
        assert ask(cluster, provider.token())[0] == 200
        cluster.config.write_text(FACILITY)
        cluster.run("reload")
        assert ask(cluster, provider.token())[0] == 401


def test_signing_on_waits_for_the_format_level(start_cluster, provider):
    cluster = start_cluster(text=FACILITY, env=UNRAISED)
    cluster.config.write_text(FACILITY + provider.table)
    assert "halvard level --raise" in cluster.run("reload", check=False).stderr
    assert ask(cluster, provider.token())[0] == 401
    cluster.stop()
    begun_with = start_cluster(text=FACILITY + provider.table, env=UNRAISED)
    for path in "/api/cluster", "/api/sign-on":
        assert "needs format level 4" in ask_once(begun_with, provider.token(), path)[1]
    begun_with.run("level", "--raise", "--yes")
    assert ask(begun_with, provider.token())[0] == 200


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ('issuer = "http://login.invalid"\nclient_id = "a"', "unless it is on loopback"),
        ('issuer = "https://a@login.invalid"\nclient_id = "a"', "a host's name"),
        ('issuer = "https://login.invalid"', "client_id"),
        ('issuer = "https://login.invalid"\nclient_id = ""', "cannot be empty"),
        ('issuer = "https://login.invalid"\nclient_id = "a"\nscope = "email"', "include openid"),
    ],
)
def test_wrong_settings_are_refused(start_cluster, keys, cause):
    cluster = start_cluster(text=f"{FACILITY}[cluster.sign_on]\n{keys}\n", up=False)
    assert cause in cluster.run("up", cluster.config, "--data", cluster.data, check=False).stderr
