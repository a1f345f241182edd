"""The `Provider` calls, on the rosters. It keeps nothing between calls."""

import asyncio
import time
from collections.abc import Container, Iterable, Iterator, Sequence
from http import HTTPStatus

import aiohttp
import msgspec

from ebbtide.cloud.hosts import choice
from ebbtide.cloud.hosts import messages as m
from ebbtide.cloud.provider import CloudError, Instance, NoneLeftError, RejectedError, ThrottledError
from ebbtide.cloud.spec import HostsSpec
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.transport.identity import client_context

CALL_TIMEOUT_S = 8.0
STRAGGLER_S = 0.3  # once one roster has answered, the others have this long
_NONE_LEFT = "no host is free; see `ebbtide hosts`"
_REFUSALS: dict[int, type[CloudError]] = {
    HTTPStatus.TOO_MANY_REQUESTS: ThrottledError,
    HTTPStatus.UNAUTHORIZED: RejectedError,
}


def open_session(token: str, ca_pem: str | None) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=client_context(ca_pem) if ca_pem else True)
    headers, timeout = {"Authorization": f"Bearer {token}"}, aiohttp.ClientTimeout(CALL_TIMEOUT_S)
    return aiohttp.ClientSession(connector=connector, headers=headers, timeout=timeout)


class HostsProvider:
    """The `Provider` for a team's own hosts."""

    def __init__(self, spec: HostsSpec, deployment: str) -> None:
        self._rosters, self._deployment = spec.rosters, deployment
        self._session = open_session(spec.token, spec.ca_pem)

    async def hosts(self) -> list[m.Entry]:
        return await self._ask_all("/hosts")

    async def launch(
        self, token: str, count: int, bootstrap: Bootstrap, barred: Container[str] = (), last: Iterable[str] = ()
    ) -> list[Instance]:
        """It claims no host that is `barred`, and those in `last` only if there are no others.

        If a host that took an earlier try has fallen silent since, another may be claimed in its place. The ledger
        then ends the first as an orphan, once it is heard again.
        """
        hosts = await self.hosts()
        if earlier := self._launched(hosts, token):
            return earlier
        offers, is_in_doubt = list(choice.offers(hosts, barred, last)), False
        launched: list[Instance] = []
        while offers and (missing := count - len(launched)) and not is_in_doubt:
            orders = [m.Start(machine, self._deployment, token, bootstrap) for machine in offers[:missing]]
            del offers[:missing]
            try:
                answered = await self._ask_all("/orders", orders)
            except CloudError:
                answered = []
            launched += self._launched(answered, token)
            is_in_doubt = len(answered) < len(orders)
        if launched:
            return launched
        raise CloudError("a host did not answer its claim") if is_in_doubt else NoneLeftError(_NONE_LEFT)

    async def instances(self) -> list[Instance]:
        return self.instances_on(await self.hosts())

    def instances_on(self, hosts: Sequence[m.Entry]) -> list[Instance]:
        machines = self._ours(choice.not_lost(hosts))
        return [_instance(host, machine) for host, machine in machines if machine.ended_ago_s is None]

    async def frozen(self) -> list[str]:
        return [machine.id for host, machine in self._ours(await self.hosts()) if machine.frozen and host.is_heard]

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        await self._ask_all("/orders", [m.End(machine, self._deployment) for machine in ids])
        return []

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        ago_s = {
            machine.id: machine.ended_ago_s + host.silent_s
            for host, machine in self._ours(await self.hosts())
            if machine.ended_ago_s is not None
        }
        return {id: ago_s[id] for id in ids if id in ago_s}

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        reasons = {machine.id: machine.why_ended for _, machine in self._ours(await self.hosts())}
        return {id: why for id in ids if (why := reasons.get(id))}

    async def now(self) -> float:
        """Hosts give their machines' ages, so launches are dated by the caller's own clock."""
        return time.time()

    async def close(self) -> None:
        await self._session.close()

    def _ours(self, hosts: Iterable[m.Entry]) -> Iterator[tuple[m.Entry, m.Machine]]:
        return ((host, one) for host in hosts for one in host.report.machines if one.deployment == self._deployment)

    def _launched(self, hosts: Sequence[m.Entry], token: str) -> list[Instance]:
        return [_instance(host, machine) for host, machine in self._ours(hosts) if machine.token == token]

    async def _ask_all(self, path: str, orders: Sequence[m.Order] | None = None) -> list[m.Entry]:
        """Asks every roster, since each may hear hosts that the others do not. It fails only if they all do."""
        enough = len(orders) if orders else 1
        body = None if orders is None else msgspec.json.encode(orders)
        calls = [asyncio.create_task(self._ask(roster, path, body)) for roster in self._rosters]
        try:
            for call in asyncio.as_completed(calls):
                # A roster that is cut off from the hosts answers first, with none of them.
                if isinstance(reply := await call, list) and sum(host.is_heard for host in reply) >= enough:
                    break
            await asyncio.wait(calls, timeout=STRAGGLER_S)
            replies = [call.result() for call in calls if call.done()]
        finally:
            for call in calls:
                call.cancel()
        errors = [reply for reply in replies if isinstance(reply, CloudError)]
        if len(errors) == len(replies):
            raise errors[0]
        return choice.newest(host for reply in replies if isinstance(reply, list) for host in reply)

    async def _ask(self, roster: str, path: str, body: bytes | None) -> list[m.Entry] | CloudError:
        try:
            async with self._session.request("GET" if body is None else "POST", roster + path, data=body) as response:
                if response.status != HTTPStatus.OK:
                    return _REFUSALS.get(response.status, CloudError)(f"{roster}: {await response.text()}")
                return msgspec.json.decode(await response.read(), type=list[m.Entry])
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            return CloudError(f"no answer from the roster at {roster}: {str(error) or 'timed out'}")


def _instance(host: m.Entry, machine: m.Machine) -> Instance:
    launched_at = time.time() - host.silent_s - machine.age_s
    return Instance(machine.id, machine.token, launched_at, machine.enlisted, slots=host.report.traits.slots)
