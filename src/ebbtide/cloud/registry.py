"""The kinds of provider. To add one, subclass `ProviderSpec`, list it here, and give `CloudConfig` its table."""

import pkgutil
from typing import get_args

from ebbtide.cloud.provider import Provider
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.cloud.spec import Ec2Spec, HostsSpec, ProviderSpec, SimulatedSpec

RegisteredSpec = SimulatedSpec | HostsSpec | Ec2Spec | SlurmSpec  # what a settings file may hold
KINDS: dict[str, type[ProviderSpec]] = {spec.__struct_config__.tag: spec for spec in get_args(RegisteredSpec)}


def open_provider(spec: ProviderSpec, deployment: str) -> Provider:
    """Call it inside a running event loop."""
    provider: Provider = pkgutil.resolve_name(spec.implementation)(spec, deployment)
    return provider
