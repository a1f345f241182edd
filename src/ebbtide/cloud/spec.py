"""Which cloud to use, as settings files state it."""

from msgspec import Struct

from ebbtide.cloud.provider import Provider


class SimulatedSpec(Struct, frozen=True, tag="simulated", tag_field="kind", forbid_unknown_fields=True):
    url: str  # "http://127.0.0.1:PORT", or "https://HOST:PORT"
    token: str
    ca_pem: str | None = None  # for HTTPS: the authority that issued the certificate of "cloud"


ProviderSpec = SimulatedSpec


def open_provider(spec: ProviderSpec, deployment: str) -> Provider:
    """Call it inside a running event loop."""
    # Imported here, since every cloud's client library is heavy and a process needs one at most.
    from ebbtide.cloud.simulated.client import SimulatedProvider

    return SimulatedProvider(spec, deployment)
