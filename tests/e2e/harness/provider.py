"""An OpenID Connect provider on loopback, as far as a gateway sees one."""

import http.server
import json
import ssl
import threading
import time

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from jwt.utils import base64url_encode


def make_key(algorithm="RS256", bits=2048):
    if algorithm == "ES256":
        return ec.generate_private_key(ec.SECP256R1())
    return rsa.generate_private_key(65537, bits)


def _as_jwk(name, key):
    if isinstance(key, rsa.RSAPrivateKey):
        return json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(key.public_key())) | {"kid": name}
    point = key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
    x, y = (base64url_encode(half).decode() for half in (point[1:33], point[33:]))
    return {"kty": "EC", "crv": "P-256", "x": x, "y": y, "kid": name}


class Provider:
    def __init__(self, certificate=None):
        """`certificate` is a file with a key and its certificate, for HTTPS."""
        self.keys = {"first": make_key()}
        self.more_keys = []
        self.configuration = {}
        # Or `refusing`, or `silent`.
        self.state = "up"
        self.asked = []
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                provider.asked.append((provider.state, self.path))
                while provider.state == "silent":
                    time.sleep(0.05)
                if provider.state == "refusing":
                    return
                body = json.dumps(provider._document(self.path)).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        self._server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.handle_error = lambda *_: None
        origin = "http://127.0.0.1"
        if certificate:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(certificate)
            self._server.socket = tls.wrap_socket(self._server.socket, server_side=True)
            origin = "https://localhost"
        self.issuer = f"{origin}:{self._server.server_port}/users"
        self.table = f'[cluster.sign_on]\nissuer = "{self.issuer}"\nclient_id = "halvard"\n'

    def __enter__(self):
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.state = "refusing"
        self._server.shutdown()
        self._server.server_close()

    def _document(self, path):
        if path == "/users/.well-known/openid-configuration":
            parts = "authorization_endpoint", "token_endpoint", "jwks_uri"
            named = {part: f"{self.issuer}/{part}" for part in parts}
            return {"issuer": self.issuer} | named | self.configuration
        assert path == "/users/jwks_uri"
        return {"keys": [_as_jwk(*one) for one in dict(self.keys).items()] + self.more_keys}

    def token(self, kid="first", key=None, algorithm="RS256", header=None, **claims):
        """One of ann's. A claim that is `None` is left out."""
        usual = {"iss": self.issuer, "aud": "halvard", "exp": time.time() + 3600, "sub": "17"}
        usual |= {"preferred_username": "ann", "proposals": ["1234"], "steer": "x"}
        claims = {name: value for name, value in (usual | claims).items() if value is not None}
        if key is None and algorithm != "none":
            key = self.keys[kid]
        return jwt.encode(claims, key, algorithm, ({"kid": kid} if kid else {}) | (header or {}))
