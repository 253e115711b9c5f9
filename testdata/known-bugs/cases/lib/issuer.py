"""An identity provider's key, and the JWTs that it signs."""
import base64

from cell import *

KEY = SCRATCH / "issuer.pem"


def encoded(data):
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()


def openssl(*words):
    return subprocess.run(["openssl", *map(str, words)], capture_output=True, check=True).stdout


def public_key():
    openssl("genpkey", "-algorithm", "ed25519", "-out", KEY)
    return {"kty": "OKP", "crv": "Ed25519", "kid": "k1", "x": encoded(openssl("pkey", "-in", KEY, "-pubout", "-outform", "DER")[-32:])}


def add_issuer(cell, settings):
    with cell.config.open("a") as config:
        config.write('\n[[issuer]]\nname = "north"\nissuer = "https://login.north.example"\naudience = "unidose"\n' + settings)


def jwt(**claims):
    signed = encoded({"alg": "EdDSA", "kid": "k1"}) + "." + encoded(
        {"iss": "https://login.north.example", "aud": "unidose", "sub": "sam", "exp": int(time.time()) + 3600, **claims})
    (SCRATCH / "signed").write_text(signed)
    return signed + "." + encoded(openssl("pkeyutl", "-sign", "-inkey", KEY, "-rawin", "-in", SCRATCH / "signed"))
