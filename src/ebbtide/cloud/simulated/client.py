"""Calls to the simulated cloud: what any provider offers, and what only a simulated one does."""

import math
from collections.abc import AsyncIterator, Collection, Sequence
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec

from ebbtide.cloud.provider import CloudError, Instance, NoneLeftError, RejectedError, ThrottledError
from ebbtide.cloud.simulated.messages import HISTORY_CHUNK_BYTES, Fault, Launch, Statement, Status, Terminate, Terms
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.transport.identity import client_context

T = TypeVar("T")

CERTIFICATE_NAME = "cloud"
CALL_TIMEOUT_S = 15.0
HISTORY_TIMEOUT_S = 180.0
REFUSALS = {429: ThrottledError, 409: NoneLeftError, 401: RejectedError}


def open_session(spec: SimulatedSpec) -> aiohttp.ClientSession:
    """Requests on it must pass `server_name(spec)`: the cloud is known by its certificate, whatever its address."""
    trust = client_context(spec.ca_pem) if spec.ca_pem else True
    return aiohttp.ClientSession(
        spec.url, connector=aiohttp.TCPConnector(ssl=trust), headers={"Authorization": f"Bearer {spec.token}"}
    )


def server_name(spec: SimulatedSpec) -> str | None:
    return CERTIFICATE_NAME if spec.url.startswith("https:") else None


class SimulatedProvider:
    """The `Provider` for a simulated cloud. It can also inject faults and read the bill."""

    def __init__(self, spec: SimulatedSpec, deployment: str) -> None:
        self._spec = spec
        self._session = open_session(spec)
        self._account = f"/deployments/{quote(deployment, safe='')}"

    async def launch(self, token: str, count: int, bootstrap: Bootstrap, last: Collection[str] = ()) -> list[Instance]:
        call = Launch(token, count, bootstrap, list(last))
        return await self._call("POST", f"{self._account}/launch", list[Instance], call)

    async def instances(self) -> list[Instance]:
        return await self._call("GET", f"{self._account}/instances", list[Instance])

    async def frozen(self) -> list[str]:
        return await self._call("GET", f"{self._account}/frozen", list[str])

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        await self._send("POST", f"{self._account}/terminate", Terminate(list(ids)))
        return []

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        status, statement = await self.status(), await self.statement()
        ends = dict.fromkeys(ids, -math.inf) | {machine.id: machine.ended_s for machine in statement.machines}
        return {id: (statement.now_s - end) / status.speed for id in ids if (end := ends[id]) is not None}

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        reasons = {machine.id: machine.why for machine in (await self.statement()).machines}
        return {id: why for id in ids if (why := reasons.get(id))}

    async def now(self) -> float:
        status = await self.status()
        return status.origin + status.now_s / status.speed

    async def close(self) -> None:
        await self._session.close()

    async def status(self) -> Status:
        return await self._call("GET", "/status", Status)

    async def set_terms(self, terms: Terms) -> Status:
        return await self._call("PUT", "/terms", Status, terms)

    async def statement(self) -> Statement:
        return await self._call("GET", f"{self._account}/statement", Statement)

    async def strike(self, fault: Fault) -> bool:
        """Whether it found its victim. For a fault that waits for later calls, whether it is set."""
        return await self._call("POST", f"{self._account}/faults", bool, fault)

    async def history(self, host: str) -> AsyncIterator[bytes]:
        """A host's history files, as the chunks of a gzipped tar archive."""
        offset = 0
        while True:
            chunk = await self._send("GET", f"/hosts/{host}/history/{offset}", timeout_s=HISTORY_TIMEOUT_S)
            yield chunk
            if len(chunk) < HISTORY_CHUNK_BYTES:
                return
            offset += len(chunk)

    async def _call(self, method: str, path: str, answer: type[T], body: object = None) -> T:
        try:
            return msgspec.json.decode(await self._send(method, path, body), type=answer)
        except msgspec.DecodeError as error:
            raise CloudError(f"{self._spec.url} does not answer as a simulated cloud: {error}") from error

    async def _send(self, method: str, path: str, body: object = None, timeout_s: float = CALL_TIMEOUT_S) -> bytes:
        try:
            async with self._session.request(
                method,
                path,
                data=None if body is None else msgspec.json.encode(body),
                server_hostname=server_name(self._spec),
                timeout=aiohttp.ClientTimeout(timeout_s),
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise CloudError(f"no answer from the cloud at {self._spec.url}: {str(error) or 'timed out'}") from error
        if response.status != 200:
            raise REFUSALS.get(response.status, CloudError)(content.decode(errors="replace"))
        return content
