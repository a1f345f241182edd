"""Describes, starts and stops a deployment."""

import importlib
from typing import TYPE_CHECKING, Any

from ebbtide.cluster.errors import ClusterError, ConfigError

if TYPE_CHECKING:
    from ebbtide.cluster.cluster import Cluster, attach, configure, up
    from ebbtide.cluster.config import CloudConfig, ClusterConfig, ControllersConfig, load_config
    from ebbtide.cluster.services import Service

__all__ = [
    "CloudConfig",
    "Cluster",
    "ClusterConfig",
    "ClusterError",
    "ConfigError",
    "ControllersConfig",
    "Service",
    "attach",
    "configure",
    "load_config",
    "up",
]


def __getattr__(name: str) -> Any:
    """Every command imports this package for its errors, and few need the rest."""
    if name in __all__:
        for module in ("config", "services", "cluster"):
            if found := getattr(importlib.import_module(f"{__name__}.{module}"), name, None):
                return found
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
