"""Where a cluster's controllers are, and how to prove oneself to them."""

import os
from pathlib import Path

import msgspec
from msgspec import Struct

from ebbtide.client.errors import ClientError

ACCESS_FILE = "client.json"
CLUSTER_VARIABLE = "EBBTIDE_CLUSTER"
DEFAULT_DIRECTORY = ".ebbtide"
FORMAT = 1


class Access(Struct, frozen=True):
    addresses: list[str]  # "http://127.0.0.1:PORT" or "https://HOST:PORT", one for each controller
    token: str
    ca_pem: str | None = None  # the authority behind the controllers' certificates
    format: int = FORMAT


def find_cluster(place: Path | str | None = None) -> Path:
    """The given place, or the environment's, or else the nearest `.ebbtide` from here upwards, as git finds `.git`."""
    if chosen := place or os.environ.get(CLUSTER_VARIABLE):
        path = Path(chosen)
        if path.suffix != ".toml":
            return path
        from ebbtide.cluster.config import load_config

        return Path(load_config(path).directory)
    here = Path.cwd()
    for folder in (here, *here.parents):
        # Submitting sends code and `down` ends processes, so a directory that another user planted is passed over.
        if (found := folder / DEFAULT_DIRECTORY).is_dir() and found.stat().st_uid == os.getuid():
            return found
    return here / DEFAULT_DIRECTORY


def read_access(place: Path) -> Access:
    """`place` is a cluster's directory, or a copy of its client.json."""
    path = place if place.is_file() else place / ACCESS_FILE
    try:
        access = msgspec.json.decode(path.read_bytes(), type=Access)
    except FileNotFoundError:
        raise ClientError(f"no cluster at {place}; start one with `ebbtide up`, or name one with --cluster") from None
    except (OSError, msgspec.DecodeError) as error:
        raise ClientError(f"cannot read {path}: {error}") from None
    if access.format != FORMAT:
        raise ClientError(f"{path} has format {access.format}, and this version of Ebbtide reads format {FORMAT}")
    return access
