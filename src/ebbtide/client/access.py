"""Finds a cluster, and reads the addresses and credentials with which a client reaches its controllers."""

import json
import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from ebbtide.base.cluster_files import ACCESS_FILE
from ebbtide.base.text import explain_json_error
from ebbtide.base.tomlfile import read_folder_setting
from ebbtide.client.errors import ClientError

CLUSTER_VARIABLE = "EBBTIDE_CLUSTER"
DEFAULT_DIRECTORY = ".ebbtide"
FORMAT = 1
_ADDRESS = re.compile(r"https?://([\w.-]+|\[[\w:.%]+\])(:\d{1,5})?(/[\w.~%+-]+)*", re.ASCII)
_TOKEN = re.compile(r"[ -~]*")
# What `read_folder_setting` must know of `ClusterConfig`, which lies in a higher layer. A test keeps the two alike.
CLUSTER_FILE_KEYS = (
    "directory",
    "replicated",
    "speed",
    "history",
    "first_port",
    "pool",
    "cloud",
    "cloud.ec2.directory",
    "controllers",
    "stores",
    "isolation",
    "tuning",
)


class Access(Struct, frozen=True):
    """The contents of a cluster's client.json, or of a user's client file."""

    addresses: list[str]  # one for each controller, such as "https://HOST:PORT", or a proxy's with a path
    token: str
    ca_pem: str | None = None  # the authority behind the controllers' certificates; None trusts the host's
    format: int = FORMAT


def find_cluster(place: Path | str | None = None) -> Path:
    """The given place, or the environment's, or else the nearest `.ebbtide` from here upwards, as git finds `.git`."""
    if chosen := place or os.environ.get(CLUSTER_VARIABLE):
        path = Path(chosen)
        if path.suffix == ".toml":
            return read_folder_setting(path, "directory", DEFAULT_DIRECTORY, CLUSTER_FILE_KEYS)
        return path
    here = Path.cwd()
    for folder in (here, *here.parents):
        # Submitting sends code and `down` ends processes, so a directory that another user planted is passed over.
        if (found := folder / DEFAULT_DIRECTORY).is_dir() and found.stat().st_uid == os.getuid():
            return found
    return here / DEFAULT_DIRECTORY


def read_access(place: Path) -> Access:
    """`place` is a cluster's directory, or a client file."""
    path = place if place.is_file() else place / ACCESS_FILE
    try:
        access = msgspec.convert(json.loads(path.read_text("utf-8-sig")), Access)
    except json.JSONDecodeError as error:
        raise ClientError(f"cannot read {path}: {explain_json_error(error)}") from None
    except FileNotFoundError:
        raise ClientError(f"no cluster at {place}; start one with `ebbtide up`, or name one with --cluster") from None
    except (OSError, ValueError, RecursionError, msgspec.ValidationError) as error:
        raise ClientError(f"cannot read {path}: {error}") from None
    if access.format != FORMAT:
        raise ClientError(f"{path} has format {access.format}, and this version of Ebbtide reads format {FORMAT}")
    addresses = [address.strip().rstrip("/") for address in access.addresses]
    if not (addresses and all(map(_ADDRESS.fullmatch, addresses))):
        raise ClientError(f"`addresses` in {path} must list addresses such as https://HOST:PORT or https://HOST/PATH")
    if not _TOKEN.fullmatch(token := access.token.strip()):  # or the HTTP library's error would quote it
        raise ClientError(f"`token` in {path} holds a line break or an odd character; paste it again as it was given")
    return structs.replace(access, addresses=addresses, token=token)


@contextmanager
def new_client_file(path: Path) -> Iterator[Callable[[Access], object]]:
    """Yields the function that fills it. The file is made first, so that no token is issued with nowhere to go."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except OSError as error:
        raise ClientError(f"cannot make the client file {path}: {error.strerror}") from None
    try:
        with open(descriptor, "wb") as file:
            yield lambda access: file.write(msgspec.json.format(msgspec.json.encode(access)) + b"\n")
    except BaseException:
        path.unlink()
        raise
