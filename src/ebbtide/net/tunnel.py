"""TLS over a connection whose bytes the caller moves.

The event loop's own TLS must be chosen before a connection's addresses are known, and holds writes back until the
loop's next turn, which in a worker may be a whole compute phase away.
"""

import ssl
from collections.abc import Iterator

_RECORD_BYTES = 16384


class Tunnel:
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
            while self._incoming.pending and (record := self._tls.read(_RECORD_BYTES)):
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
