"""Describes, starts and stops a deployment: its controllers, stores, cloud and reaper.

config                 the cluster file
deployment, layout     the directory that is made from that file
other_users            whether erasing that directory would take another cluster's data
services, processes    running one service from its folder
ports, errors          choosing the services' ports; `ClusterError`
units                  systemd units
handle                 finding the services and their client
cluster, shutdown      starting and stopping them all
"""

import importlib
from typing import TYPE_CHECKING, Any

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cluster.errors import ClusterError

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
