"""TLS over a connection whose bytes the caller moves.

The event loop's own TLS must be chosen before a connection's addresses are known, and holds writes back until the
loop's next turn, which in a worker may be a whole compute phase away.
"""

import ssl

_RECORD_BYTES = 16384


class Tunnel:
    def __init__(self, context: ssl.SSLContext, server_name: str | None) -> None:
        """`server_name` is None at the listening end."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_name is None, server_name)
        self.established = False

    def unwrap(self, data: bytes) -> bytes:
        """The plain text that `data` completes. Until established, send `wrap(b"")` after each call."""
        incoming, records = self._incoming, []
        incoming.write(data)
        try:
            if not self.established:
                self._tls.do_handshake()
                self.established = True
            while incoming.pending and (record := self._tls.read(_RECORD_BYTES)):
                records.append(record)
        except ssl.SSLWantReadError:
            pass
        return b"".join(records)

    def wrap(self, data: bytes) -> bytes:
        """What to put on the wire."""
        done = self._tls.write(data) if data else 0
        while done < len(data):
            done += self._tls.write(memoryview(data)[done:])
        return self._outgoing.read()
