"""Measures what jobs share in the checkpoint store: libraries and shipped environments. Each pack counts once."""

from collections import Counter, defaultdict

from msgspec import Struct

from ebbtide.base.job_ids import plain_id
from ebbtide.store.blobs import Blobs
from ebbtide.store.environments import ENVIRONMENTS
from ebbtide.store.mapped_files import PACKS, USERS
from ebbtide.store.redundancy import original


class StoredEnvironment(Struct, frozen=True):
    """One owner's copy of one environment."""

    folder: str
    size_bytes: int
    jobs: list[str]  # it stays until these have been deleted


class SharedUse(Struct, frozen=True):
    """What the store holds outside the jobs' own folders, in packs."""

    total_bytes: int = 0
    environments: list[StoredEnvironment] = []  # the largest first


def measure_shared(blobs: Blobs) -> SharedUse:
    packs, by_folder, users = blobs.sizes(PACKS), Counter[str](), defaultdict[str, set[str]](set)
    for key, size in blobs.sizes(ENVIRONMENTS).items():
        by_folder[key.rpartition("/")[0] + "/"] += size
    for entry in (original(key).removeprefix(USERS) for key in packs if key.startswith(USERS + ENVIRONMENTS)):
        pack, _, job = entry.rpartition("/")
        users[pack.rpartition("/")[0] + "/"].add(plain_id(job))
    environments = [StoredEnvironment(folder, size, sorted(users[folder])) for folder, size in by_folder.most_common()]
    return SharedUse(sum(packs.values()) + by_folder.total(), environments)
