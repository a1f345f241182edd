"""What several benchmarks need: a cluster on this host, waiting, and printing a spread of times."""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from ebbtide.base.userfiles import exiting_on_termination
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, up
from ebbtide.cluster.config import PoolConfig

ROOT = Path(__file__).parent.parent
WAIT_S = 240.0
T = TypeVar("T")


@contextlib.contextmanager
def temporary_cluster(**settings: Any) -> Iterator[Cluster]:
    """A cluster in a temporary folder. `settings` are fields of `ClusterConfig`; `history=True` records a history."""
    # A cluster's services outlive the process that started them, so SIGTERM must unwind this too.
    with exiting_on_termination(), tempfile.TemporaryDirectory(prefix="ebbtide-benchmark-") as folder:
        settings["history"] = f"{folder}/history" if settings.get("history") else None
        with up(ClusterConfig(f"{folder}/cluster", **settings)) as cluster:
            yield cluster


def warm_cluster(machines: int, slots: int, **settings: Any) -> contextlib.AbstractContextManager[Cluster]:
    """A cluster that keeps all its machines up, since a simulated boot takes this host's cores from a running job."""
    cloud = CloudConfig(slots_per_machine=slots, quota=machines, boot_s=(0, 0))
    return temporary_cluster(cloud=cloud, pool=PoolConfig(spare_machines=machines), **settings)


def until(what: str, poll: Callable[[], T], every_s: float = 0.5) -> T:
    """Returns the first true value of `poll`, or raises `TimeoutError`."""
    deadline = time.monotonic() + WAIT_S
    while not (found := poll()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_S:g} s for {what}")
        time.sleep(every_s)
    return found


def percentiles(seconds: Sequence[float], unit: float = 1e-3) -> list[float]:
    """The median, the 99th percentile and the worst, in milliseconds by default."""
    return [round(float(figure) / unit, 1) for figure in np.percentile(seconds, [50, 99, 100])] if len(seconds) else []


def show(what: str, seconds: Sequence[float], remark: str = "") -> None:
    if figures := percentiles(seconds):
        print(f"  {what}: {' / '.join(map(str, figures))} (n={len(seconds)}){remark}", flush=True)


def make_parser(name: str, description: str | None) -> argparse.ArgumentParser:
    formatter = argparse.RawDescriptionHelpFormatter
    return argparse.ArgumentParser(f"python -m benchmarks.{name}", description=description, formatter_class=formatter)


def add_parts(parser: argparse.ArgumentParser, parts: Collection[str], metavar: str = "PART") -> None:
    """Adds the argument `parts`: any of these names, or by default all."""

    def checked(name: str) -> str:
        if name not in parts:
            raise argparse.ArgumentTypeError(f"there is no {name!r}; choose from {', '.join(parts)}")
        return name

    parser.add_argument("parts", nargs="*", type=checked, default=list(parts), metavar=metavar, help=", ".join(parts))
