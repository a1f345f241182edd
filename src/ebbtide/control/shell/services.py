"""Watches the services that a cluster can do without for a while, so that their failure is seen before it matters."""

import asyncio
import ssl
from collections import Counter
from collections.abc import Mapping

import aiohttp
import msgspec

from ebbtide.control.shell.health import Health
from ebbtide.store.blobs import Blobs, BlobsError, DeniedError, UnmarkedError
from ebbtide.store.records import EtcdSpec
from ebbtide.store.servers.settings import MemberStatus

CHECK_EVERY_S = 3.0
WELL_STORE_EVERY_S = 30.0  # each request to a bucket is paid for
FAILED_CHECKS = 3  # in a row bring a warning. Fewer may be a restart, or a busy host
_ABSENT_FOLDER = "jobs/none/"  # a deletion needs its permission even if there is nothing to delete


async def watch_store_members(launchers: Mapping[str, str], spec: EtcdSpec, health: Health) -> None:
    """Two of three members serve as well as three, until one more fails."""
    context = ssl.create_default_context(cafile=spec.ca_file)
    context.load_cert_chain(spec.cert_file, spec.key_file)
    failures = Counter[str]()

    async def check(name: str, url: str) -> None:
        try:
            async with session.get(f"{url}/standing") as reply:
                status = msgspec.json.decode(await reply.read(), type=MemberStatus)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            status = MemberStatus(False, "it does not answer")
        failures[name] = 0 if status.ready else failures[name] + 1
        is_down = failures[name] >= FAILED_CHECKS
        health.members_up[name] = not is_down
        health.warn(name, f"the store member {name} is not serving: {status.detail}" if is_down else None)

    connector, timeout = aiohttp.TCPConnector(ssl=context), aiohttp.ClientTimeout(CHECK_EVERY_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        while True:
            await asyncio.gather(asyncio.sleep(CHECK_EVERY_S), *(check(*member) for member in launchers.items()))


async def watch_checkpoint_store(blobs: Blobs, health: Health) -> None:
    """A job shows a failure to write or read. Listing and deleting happen in the background, where none would."""
    failures = denials = 0
    while True:
        try:
            await asyncio.to_thread(lambda: blobs.delete([*blobs.keys(_ABSENT_FOLDER), f"{_ABSENT_FOLDER}probe"]))
        except UnmarkedError:  # which has a warning of its own
            failures, warning = 1, None
        except DeniedError as error:  # a new Garage also denies requests, until its launcher has made the bucket's key
            denials += 1
            denial = f"the checkpoint store denies a request, so nothing old can be deleted: {error}"
            warning = denial if denials >= FAILED_CHECKS else None
        except BlobsError as error:
            failures += 1
            warning = f"the checkpoint store fails: {error}" if failures >= FAILED_CHECKS else None
        else:
            failures, denials, warning = 0, 0, None
        health.warn("store", warning)
        await asyncio.sleep(CHECK_EVERY_S if failures or denials else WELL_STORE_EVERY_S)
