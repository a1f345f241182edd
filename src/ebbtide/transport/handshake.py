"""How the two ends of a connection prove themselves, with no I/O.

    dialler:  hello    its name, a label, a nonce, and a proof of its secret
    listener: welcome  a nonce of its own, and a proof that it too knows that secret
    dialler:  seal     a proof over the listener's nonce, so that a recorded hello is of no use

Proofs are HMACs, and the secret never travels. Each covers the `target`, so a connection that reaches the wrong
listener (a port that another process now holds) fails. Between hosts all this runs inside TLS, where the certificate
rules out a relay. Within a host the proofs cover the connection's `route`, to the same end.
"""

import hmac
import os
from collections.abc import Callable

import msgspec

from ebbtide.transport.identity import Identity

VERSION = 12  # of all that travels over a link, since ends that read a message differently would fail their job
MAX_GREETING_BYTES = 1024

_NONCE_BYTES = 16

SecretFor = Callable[[str], str | None]


class RefusedError(ConnectionError):
    """The other end did not prove itself."""


class VersionError(RefusedError):
    """The other end is of another release."""


class Hello(msgspec.Struct, frozen=True, array_like=True):
    """What a dialler says first."""

    version: int
    name: str
    label: str
    machine_local: bool
    nonce: bytes


_hello_decoder = msgspec.msgpack.Decoder(tuple[Hello, bytes])


def only(identity: Identity) -> SecretFor:
    """Admits the holders of one identity, as a job's processes admit each other."""
    return {identity.name: identity.secret}.get


class _Proofs:
    def __init__(self, secret: str, target: str, route: str | None, hello: Hello) -> None:
        self._secret = secret.encode()
        self._facts = msgspec.msgpack.encode((target, route, hello))

    def make(self, step: bytes) -> bytes:
        return hmac.digest(self._secret, self._facts + step, "sha256")

    def record_keys(self, nonce: bytes) -> tuple[bytes, bytes]:
        """For large records: the key of what the dialler sends, and of what the listener sends.

        They depend on both nonces, which travel only inside TLS, so the secret alone decrypts no recorded connection.
        """
        return self.make(b"dialler's key" + nonce), self.make(b"listener's key" + nonce)

    def check(self, step: bytes, proof: bytes) -> None:
        if not hmac.compare_digest(self.make(step), proof):
            raise RefusedError("wrong credentials, or meant for another listener")


class Dialling:
    """The dialler's side: send `hello`, and then answer the listener's welcome with `seal`."""

    def __init__(self, identity: Identity, target: str, route: str | None, label: str, machine_local: bool) -> None:
        hello = Hello(VERSION, identity.name, label, machine_local, os.urandom(_NONCE_BYTES))
        self._proofs = _Proofs(identity.secret, target, route, hello)
        self.hello = msgspec.msgpack.encode((hello, self._proofs.make(b"hello")))

    def seal(self, welcome: bytes) -> bytes:
        nonce, proof = welcome[:_NONCE_BYTES], welcome[_NONCE_BYTES:]
        self._proofs.check(b"welcome" + nonce, proof)
        self._nonce = nonce
        return self._proofs.make(b"seal" + nonce)

    def record_keys(self) -> tuple[bytes, bytes]:
        """The keys to send and to receive with, after `seal`."""
        return self._proofs.record_keys(self._nonce)


class Answering:
    """The listener's side: it checks a hello, offers `welcome`, and then `accept`s the seal. Raises RefusedError."""

    def __init__(self, greeting: bytes, secret_for: SecretFor, target: str, route: str | None) -> None:
        try:
            self.hello, proof = _hello_decoder.decode(greeting)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise RefusedError("not an Ebbtide greeting") from None
        if self.hello.version != VERSION:
            raise VersionError(f"speaks version {self.hello.version} of the protocol, not {VERSION}")
        secret = secret_for(self.hello.name)
        if secret is None:
            raise RefusedError(f"{self.hello.name!r} is not admitted here")
        self._proofs = _Proofs(secret, target, route, self.hello)
        self._proofs.check(b"hello", proof)
        self._nonce = os.urandom(_NONCE_BYTES)
        self.welcome = self._nonce + self._proofs.make(b"welcome" + self._nonce)

    def accept(self, seal: bytes) -> None:
        self._proofs.check(b"seal" + self._nonce, seal)

    def record_keys(self) -> tuple[bytes, bytes]:
        """The keys to send and to receive with, after `accept`."""
        theirs, ours = self._proofs.record_keys(self._nonce)
        return ours, theirs
