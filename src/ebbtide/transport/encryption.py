"""The two ways in which a link between hosts is encrypted: TLS, and then large records.

Python's `ssl` moves 16 KiB a call through two buffers, which costs much processor time. So once TLS and the handshake
have proved both ends, a worker's link or stream carries on with large records (journal/data-plane.md).

The records are built as those of TLS 1.3 are. Each is its length and then AES-256-GCM of the data, with the count of
earlier records as the nonce. So a record that is changed, dropped, repeated or moved fails to decrypt. Each direction
of each connection has a key of its own, which is replaced long before the cipher's safe limit.
"""

import hmac
import ssl
from collections.abc import Iterator

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ebbtide.transport.framing import LENGTH, Framer, FramingError

RECORD_BYTES = 1 << 20  # the most data in one
KEY_LIFE_BYTES = 1 << 35
TAG_BYTES = 16
RECORD_SPACE = LENGTH.size + RECORD_BYTES + TAG_BYTES

_TAMPERED = "a record was changed, lost or repeated on its way"
_TLS_RECORD_BYTES = 16384


class Tunnel:
    """TLS over a connection whose bytes the caller moves.

    The event loop's own TLS must be chosen before a connection's addresses are known. It also holds writes back until
    the loop's next turn, which in a worker may be a whole compute phase away.
    """

    def __init__(self, context: ssl.SSLContext, server_name: str | None) -> None:
        """`server_name` is None at the listening end."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_name is None, server_name)
        self.established = False

    def unwrap(self, data: bytes) -> Iterator[bytes]:
        """The plain text that `data` completes, a record at a time. Until established, send `wrap(b"")` afterwards."""
        self._incoming.write(data)
        try:
            if not self.established:
                self._tls.do_handshake()
                self.established = True
            while self._incoming.pending and (record := self._tls.read(_TLS_RECORD_BYTES)):
                yield record
        except ssl.SSLWantReadError:
            pass

    def unread(self) -> bytes:
        """Takes back what follows the last record that `unwrap` gave."""
        return self._incoming.read()

    def wrap(self, data: bytes) -> bytes:
        """What to put on the wire."""
        done = self._tls.write(data) if data else 0
        while done < len(data):
            done += self._tls.write(memoryview(data)[done:])
        return self._outgoing.read()


class _Direction:
    def __init__(self, key: bytes) -> None:
        self._key, self._cipher = key, AESGCM(key)
        self._records = self._used_bytes = 0

    def _next_nonce(self, encrypted_bytes: int) -> bytes:
        """Call before `_cipher` is used for a record."""
        if self._used_bytes > KEY_LIFE_BYTES:
            self._key = hmac.digest(self._key, b"next key", "sha256")
            self._cipher, self._used_bytes = AESGCM(self._key), 0
        self._records += 1
        self._used_bytes += encrypted_bytes
        return self._records.to_bytes(12)


class Encrypter(_Direction):
    """Makes the large records that one end of a link sends."""

    def wrap(self, data: bytes) -> bytes:
        """What to put on the wire."""
        view, pieces = memoryview(data), []
        for start in range(0, len(data), RECORD_BYTES):
            plain = view[start : start + RECORD_BYTES]
            nonce = self._next_nonce(size := len(plain) + TAG_BYTES)
            pieces += [LENGTH.pack(size), self._cipher.encrypt(nonce, plain, None)]
        return b"".join(pieces)

    def wrap_into(self, plain: memoryview, space: memoryview) -> memoryview:
        """Makes one record in `space`, which has `RECORD_SPACE` bytes. Fresh memory would cost more than the cipher."""
        nonce = self._next_nonce(size := len(plain) + TAG_BYTES)
        LENGTH.pack_into(space, 0, size)
        self._cipher.encrypt_into(nonce, plain, None, space[LENGTH.size : LENGTH.size + size])
        return space[: LENGTH.size + size]


class Decrypter(_Direction):
    """Opens the large records that one end of a link receives."""

    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self._framer = Framer(RECORD_BYTES + TAG_BYTES)

    def unwrap(self, data: bytes) -> Iterator[bytes]:
        """The data of each record that these bytes complete."""
        return map(self._decrypt, self._framer.split(data))

    def unwrap_into(self, record: memoryview, plain: memoryview) -> None:
        """`record` is without its length."""
        nonce = self._next_nonce(len(record))
        try:
            self._cipher.decrypt_into(nonce, record, None, plain)
        except InvalidTag:
            raise ConnectionError(_TAMPERED) from None

    def _decrypt(self, record: bytes | memoryview) -> bytes:
        nonce = self._next_nonce(len(record))
        try:
            return self._cipher.decrypt(nonce, record, None)
        except InvalidTag:
            raise FramingError(_TAMPERED) from None
