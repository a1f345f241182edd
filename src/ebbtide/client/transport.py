"""Carries a request to whichever controller leads. Built on http.client, which imports far quicker than aiohttp."""

import http.client
import ssl
import time
from urllib.parse import quote, urlsplit

import msgspec

from ebbtide.client.access import Access
from ebbtide.client.errors import ClientError, RefusedError, UnreachableError
from ebbtide.protocol.api import KEY_HEADER, Health, Problem

# A paused controller accepts connections and never answers, so the first try is short. A controller that is merely
# slow gets twice as long in each later round.
FIRST_TRY_S = 3.0
ROUND_PAUSE_S = 0.2

Body = bytes | bytearray | memoryview | None


def job_path(job: str, part: str = "") -> str:
    if not isinstance(job, str):
        raise ClientError(f"name a job by its id or its name, as in `job.id`, not by a {type(job).__name__}")
    if not job:
        raise ClientError("a job's id or name cannot be empty")
    return f"/v1/jobs/{quote(job, safe='')}/{part}".rstrip("/")


class Transport:
    """Safe to share among threads: each request has a connection of its own."""

    def __init__(self, access: Access, patience_s: float) -> None:
        self.access = access
        self.patience_s = patience_s
        self.leader = access.addresses[0]  # the last to have answered
        secure = any(address.startswith("https:") for address in access.addresses)
        self._tls = ssl.create_default_context(cadata=access.ca_pem) if secure else None

    def request(self, method: str, path: str, body: Body, key: str | None, wait_s: float = 0.0) -> bytes:
        """Tries every controller in turn, with the same key, until one that leads has answered."""
        deadline = time.monotonic() + self.patience_s + wait_s
        try_s = FIRST_TRY_S
        troubles: dict[str, str] = {}
        while True:
            timed_out = False
            for address in sorted(self.access.addresses, key=lambda address: address != self.leader):
                try:
                    status, reply = self._once(address, method, path, body, key, try_s + wait_s)
                except ssl.SSLCertVerificationError as error:
                    troubles[address] = f"its certificate is not this cluster's ({error.verify_message})"
                except (OSError, http.client.HTTPException) as error:
                    timed_out |= isinstance(error, TimeoutError)
                    troubles[address] = getattr(error, "strerror", None) or str(error) or type(error).__name__
                else:
                    if status < 300:
                        self.leader = address
                        return reply
                    if status < 500:
                        raise RefusedError(status, _problem(status, reply))
                    if status != 503:
                        raise ClientError(_problem(status, reply))
                    troubles[address] = _problem(status, reply)
            if time.monotonic() >= deadline:
                detail = "; ".join(f"{address}: {trouble}" for address, trouble in troubles.items())
                raise UnreachableError(f"no controller answered within {self.patience_s:g} s ({detail})")
            try_s *= 2 if timed_out else 1
            time.sleep(ROUND_PAUSE_S)

    def health(self, address: str, timeout_s: float) -> Health | None:
        try:
            return msgspec.json.decode(self._once(address, "GET", "/health", None, None, timeout_s)[1], type=Health)
        except (OSError, http.client.HTTPException, msgspec.DecodeError):
            return None

    def _once(
        self, address: str, method: str, path: str, body: Body, key: str | None, timeout_s: float
    ) -> tuple[int, bytes]:
        url = urlsplit(address)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        headers = {"Authorization": f"Bearer {self.access.token}", "Content-Type": "application/json"}
        if key is not None:
            headers[KEY_HEADER] = key
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


def _problem(status: int, reply: bytes) -> str:
    try:
        return msgspec.json.decode(reply, type=Problem).error
    except msgspec.DecodeError:
        return f"the server answered with HTTP status {status}"
