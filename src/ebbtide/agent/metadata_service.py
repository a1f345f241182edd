"""Finds out whether an isolated job could fetch the checkpoint store's keys, as this host's workers do."""

import os
import socket
from urllib.parse import urlsplit

from ebbtide.base.isolation import ACCOUNT
from ebbtide.store.blobs import BlobsSpec, S3Spec

_CONNECT_S = 2.0


def why_keys_are_open(blobs: BlobsSpec) -> str:
    """Empty if the store's keys come from no metadata service, or a firewall closes that to isolated ranks.

    It forks, so the caller must have no other thread.
    """
    if not (isinstance(blobs, S3Spec) and blobs.metadata_url):
        return ""
    url = urlsplit(blobs.metadata_url)
    address = url.hostname or "", url.port or 80
    start = f"a job could fetch the store's keys from {blobs.metadata_url}"
    if os.geteuid() != 0:
        return f"{start}. Run Ebbtide as root there, and close that address to the user {ACCOUNT}"
    if not _connects(address):  # only a service that answers root shows that a refusal is a firewall's
        return f"{start}, which does not answer now, and so may not be closed to jobs"
    if _connects_as_account(address):
        return f"{start}. Close that address to the user {ACCOUNT} in the host's firewall"
    return ""


def _connects(address: tuple[str, int]) -> bool:
    try:
        socket.create_connection(address, _CONNECT_S).close()
    except OSError:
        return False
    return True


def _connects_as_account(address: tuple[str, int]) -> bool:
    """True also if the trial itself has failed."""
    if (child := os.fork()) == 0:
        is_refused = False
        try:
            os.setuid(ACCOUNT)
            is_refused = not _connects(address)
        finally:
            os._exit(0 if is_refused else 1)
    return os.waitpid(child, 0)[1] != 0
