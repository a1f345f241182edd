"""Finds a deployment's services, its cloud and its client."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
from msgspec import Struct

from ebbtide.client import Client
from ebbtide.client.access import read_access
from ebbtide.client.calls import PATIENCE_S
from ebbtide.client.transport import Transport
from ebbtide.cloud.registry import RegisteredSpec
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.deployment import Deployment
from ebbtide.cluster.services import SETTINGS, Kind, Service, find_service, list_services
from ebbtide.protocol.api import Health
from ebbtide.transport.sockets import listen

if TYPE_CHECKING:
    from ebbtide.cloud.simulated.client import SimulatedProvider

T = TypeVar("T")


class _HasProvider(Struct):
    provider: RegisteredSpec


class Handle:
    """A handle on a deployment. It keeps no state of its own, so any process may hold one."""

    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        self.name = deployment.name
        self.config = deployment.config
        self.directory = deployment.directory
        self.history = Path(self.config.history) if self.config.history else None

    @property
    def provider(self) -> RegisteredSpec:
        return msgspec.json.decode((self.service("reaper").folder / SETTINGS).read_bytes(), type=_HasProvider).provider

    def ask_simulated_cloud(
        self, call: "Callable[[SimulatedProvider], Awaitable[T]]", timeout_s: float | None = None
    ) -> T:
        import asyncio

        from ebbtide.cloud.simulated.client import SimulatedProvider

        async def ask() -> T:
            spec = self.provider
            assert isinstance(spec, SimulatedSpec)
            cloud = SimulatedProvider(spec, self.name)
            try:
                async with asyncio.timeout(timeout_s):
                    return await call(cloud)
            finally:
                await cloud.close()

        return asyncio.run(ask())

    def client(self, patience_s: float = PATIENCE_S) -> Client:
        return Client(read_access(self.directory), patience_s=patience_s, history=self.history)

    def services(self, kind: Kind | None = None) -> list[Service]:
        return list_services(self.directory, kind)

    def service(self, name: str) -> Service:
        return find_service(self.directory, name)

    def health(self, controller: Service, timeout_s: float = 1.0) -> Health | None:
        assert controller.address is not None
        return Transport(read_access(self.directory), 0).health(controller.address, timeout_s)

    def local_services(self) -> list[Service]:
        return [service for service in self.services() if service.manifest.host and is_local(service.manifest.host)]


def is_local(host: str) -> bool:
    try:
        with listen(host):
            return True
    except OSError:
        return False
