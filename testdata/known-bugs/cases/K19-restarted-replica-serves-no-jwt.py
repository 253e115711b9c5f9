#!/usr/bin/env python3
"""A replica's restart costs its clients nothing, and an issuer's keys outlast its outage.

A JWT is served. Its identity provider goes away, and a1 is restarted. The same JWT must be served there within 10 s.
In the control a1 is not restarted.
"""
import json
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from issuer import add_issuer, jwt, openssl, public_key
from known_kit import CONTROL, PORT, SCRATCH, Site, expect, no_verdict, outcome, verdict

KEYS, IDENTITY, CERTIFICATE = json.dumps({"keys": [public_key()]}).encode(), SCRATCH / "provider.key", SCRATCH / "provider.pem"


class Provider(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(KEYS)))
        self.end_headers()
        self.wfile.write(KEYS)

    def log_message(self, *_):
        pass


openssl("req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=provider", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", IDENTITY, "-out", CERTIFICATE)
provider, tls = ThreadingHTTPServer(("127.0.0.1", PORT + 200), Provider), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(CERTIFICATE, IDENTITY)
provider.socket = tls.wrap_socket(provider.socket, server_side=True)
threading.Thread(target=provider.serve_forever, daemon=True).start()
site = Site()
add_issuer(site, f'jwks_url = "https://127.0.0.1:{PORT + 200}/keys"\nca_file = "{CERTIFICATE}"\nhospitals = ["h001"]\nroles = ["reading"]\n')
site.up()
token = jwt(roles=["reading"], hospitals=["h001"])


def read(at):
    return site.ward().get("patients/p1/doses", at=at, token=token, patience=10)


expect(read("a1"), "200")
expect(read("a2"), "200")
provider.shutdown()
provider.server_close()
if not CONTROL:
    site.stop("a1")
    site.start("a1")
    if not site.ready("a1"):
        no_verdict("a1 does not start again")
answer = read("a1")
verdict(answer[0] == 200, f"the JWT gets {outcome(answer)} at a1, and {outcome(read('a2'))} at a2")
