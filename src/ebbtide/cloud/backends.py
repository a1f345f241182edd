"""Opens the provider that a cluster's settings name."""

from ebbtide.cloud.provider import Provider
from ebbtide.cloud.spec import Ec2Spec, ProviderSpec


def open_provider(spec: ProviderSpec, deployment: str) -> Provider:
    """Call it inside a running event loop."""
    # Imported here, since every cloud's client library is heavy and a process needs one at most.
    if isinstance(spec, Ec2Spec):
        from ebbtide.cloud.ec2.provider import Ec2Provider

        return Ec2Provider(spec, deployment)
    from ebbtide.cloud.simulated.client import SimulatedProvider

    return SimulatedProvider(spec, deployment)
