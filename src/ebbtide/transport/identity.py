"""One party's credentials, and the TLS contexts made from them."""

import functools
import hashlib
import re
import ssl

from msgspec import Struct

from ebbtide.base import linux

CONTROLLER = "controller"


class Identity(Struct, frozen=True):
    """A name with its credentials. The secret proves the name when dialling, and the certificate when listening."""

    name: str
    secret: str
    ca_pem: str
    cert_pem: str
    key_pem: str

    def __repr__(self) -> str:
        return f"Identity({self.name!r})"  # keeps the secrets out of logs and tracebacks


def tls_name(name: str) -> str:
    """How a certificate spells `name`. Host names ignore case and allow few characters, so odd names are hashed."""
    if re.fullmatch(r"[a-z][a-z0-9-]{0,62}", name):
        return name
    return hashlib.sha256(name.encode()).hexdigest()[:40] + ".hashed"


@functools.lru_cache(maxsize=16)
def server_context(identity: Identity) -> ssl.SSLContext:
    """Presents the identity's certificate. Shared between callers: do not change it."""
    context = _context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # nobody resumes a session
    _present(context, identity)
    return context


@functools.lru_cache(maxsize=16)
def client_context(ca_pem: str, identity: Identity | None = None) -> ssl.SSLContext:
    """Trusts one deployment's authority alone, and presents `identity` if asked. Shared: do not change it.

    Connect with `server_hostname=tls_name(name)`, or to one of the hosts that the certificate was issued for.
    """
    context = _context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=ca_pem)
    if identity is not None:
        _present(context, identity)
    return context


def _context(side: int) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # A new leader shakes hands with the whole fleet at once, and some OpenSSL builds take 7 times as long on X25519.
    context.set_ecdh_curve("prime256v1")
    return context


def _present(context: ssl.SSLContext, identity: Identity) -> None:
    # The ssl module reads keys only from files. One in memory keeps the key off the disk.
    with open(linux.memfd_create("identity"), "w") as file:
        file.write(identity.cert_pem + identity.key_pem)
        file.flush()
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
