"""What runs on an EC2 machine: it marks the machine as enlisted, runs the agent and passes on notices and warnings.

When it exits, systemd powers the machine off. The mark comes before the agent, so a machine that the reaper may end
has never been given work, however long the tagging call is throttled.
"""

import asyncio
import contextlib
import logging
import os
import random
import sys
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar

import aiohttp
import boto3
import botocore.session
import msgspec
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from botocore.parsers import ResponseParserError

from ebbtide.base.service import ServiceError, run_service
from ebbtide.cloud.ec2.launch import ENLISTED, ENLISTED_TAG, METADATA_CLOSED, GuestSettings
from ebbtide.cloud.hosts.survey import own_cpus
from ebbtide.cloud.watchdog import until_lease_expires
from ebbtide.protocol.agent_settings import PREEMPTED_FILE, TROUBLE_FILE, WARNED_FILE, Settings
from ebbtide.store import disk

T = TypeVar("T")

NOTICE_POLL_S = 2.0
WARNING_POLL_S = 5.0
MAINTENANCE_NEAR_S = 1800.0  # it is announced days ahead, and few machines last that long
FAILED_POLLS = 3  # in a row are trouble; the service throttles now and then
PATIENCE_S = 60.0  # for each step of the start
RETRY_S = 2.0
LAST_CALL_S = 2.0

_METADATA_IS_OPEN = "`nft` could not close the metadata service to jobs; install nftables in the image"
_TROUBLE = (aiohttp.ClientError, TimeoutError, BotoCoreError, ClientError, ResponseParserError)

log = logging.getLogger(__name__)


class _Document(msgspec.Struct, rename="camel"):
    instance_id: str
    private_ip: str
    region: str
    pending_time: datetime


class _Event(msgspec.Struct, rename="pascal"):
    not_before: str
    state: str


async def serve(guest: GuestSettings) -> None:
    folder = Path(guest.directory)
    async with aiohttp.ClientSession(guest.metadata_url, timeout=aiohttp.ClientTimeout(5)) as metadata:
        text = await _retry("read its metadata", lambda: _ask(metadata, "dynamic/instance-identity/document"))
        document = msgspec.json.decode(text, type=_Document)
        await _retry("mark itself as enlisted", lambda: asyncio.to_thread(_mark, guest, document, ENLISTED))
        settings = Settings(
            machine=document.instance_id,
            host=document.private_ip,
            slots=guest.slots,
            directory=guest.directory,
            bootstrap=guest.bootstrap,
            cpus=own_cpus(guest.slots, dedicated=True) or sorted(os.sched_getaffinity(0)),
            launched_at=document.pending_time.timestamp(),
            isolation_obstacle="" if (folder / METADATA_CLOSED).exists() else _METADATA_IS_OPEN,
        )
        path = folder / "agent.json"
        path.touch(0o600)
        path.write_bytes(msgspec.json.encode(settings))
        agent = await asyncio.create_subprocess_exec(sys.executable, "-m", "ebbtide.agent", path)
        watching = asyncio.create_task(_await_notice(metadata, folder))
        warning = asyncio.create_task(_await_warning(metadata, folder))
        watchdog = asyncio.create_task(_kill_if_hung(agent, folder))
        try:
            await agent.wait()
        finally:
            for task in watching, warning, watchdog:
                task.cancel()
            if agent.returncode is None:
                agent.terminate()
                await agent.wait()
    ending = f"the agent ended with status {agent.returncode}"
    with contextlib.suppress(*_TROUBLE):  # one short try, since the machine is billed until it is off
        await asyncio.to_thread(_mark, guest, document, f"{ending} ({datetime.now(UTC):%F %T} UTC)", LAST_CALL_S)
    if agent.returncode:
        raise ServiceError(ending)


async def _kill_if_hung(agent: asyncio.subprocess.Process, folder: Path) -> None:
    await until_lease_expires(folder)
    log.error("the agent hangs, and the machine's lease has run out")
    agent.kill()


async def _ask(metadata: aiohttp.ClientSession, path: str) -> bytes:
    lifetime = {"X-aws-ec2-metadata-token-ttl-seconds": "60"}
    async with metadata.put("/latest/api/token", headers=lifetime, raise_for_status=True) as response:
        pass_header = {"X-aws-ec2-metadata-token": await response.text()}
    async with metadata.get(f"/latest/{path}", headers=pass_header, raise_for_status=True) as response:
        return await response.read()


def _mark(guest: GuestSettings, document: _Document, value: str, timeout_s: float = 10.0) -> None:
    session = botocore.session.get_session()
    session.set_config_variable("ec2_metadata_service_endpoint", guest.metadata_url)  # for the profile's credentials
    config = Config(retries={"total_max_attempts": 1}, connect_timeout=timeout_s / 2, read_timeout=timeout_s)
    ec2 = boto3.Session(botocore_session=session).client(
        "ec2", document.region, endpoint_url=guest.endpoint, config=config
    )
    ec2.create_tags(Resources=[document.instance_id], Tags=[{"Key": ENLISTED_TAG, "Value": value}])


async def _retry(what: str, attempt: Callable[[], Awaitable[T]]) -> T:
    loop = asyncio.get_running_loop()
    deadline = loop.time() + PATIENCE_S
    while True:
        try:
            return await attempt()
        except _TROUBLE as error:
            if isinstance(error, ClientError) and error.response["Error"].get("Code") == "RequestLimitExceeded":
                deadline = loop.time() + PATIENCE_S  # a large launch's machines take turns. The reaper bounds the wait
            if loop.time() > deadline:
                raise ServiceError(f"the machine could not {what}: {error}") from error
            log.warning("could not %s, and will try again: %s", what, error)
        await asyncio.sleep(random.uniform(0, RETRY_S))  # a whole launch's machines come up together


async def _await_notice(metadata: aiohttp.ClientSession, folder: Path) -> None:
    """Only "not found" means that there is no notice. Any other answer, if it lasts, is passed on as trouble."""
    failures, has_notice = 0, False
    while True:
        trouble = ""
        try:
            has_notice = has_notice or await _if_any(metadata, "spot/instance-action") is not None
            failures = 0
        except _TROUBLE as error:
            failures += 1
            if failures >= FAILED_POLLS:
                trouble = f"it would miss a Spot notice, since its metadata service fails: {str(error) or 'timed out'}"
            if failures == FAILED_POLLS:
                log.warning("%s", trouble)
        with contextlib.suppress(OSError):  # the next poll tries again
            if has_notice:
                (folder / PREEMPTED_FILE).touch()
            if trouble:
                disk.replace(folder / TROUBLE_FILE, trouble.encode())
            else:
                (folder / TROUBLE_FILE).unlink(missing_ok=True)
        await asyncio.sleep(NOTICE_POLL_S)


async def _await_warning(metadata: aiohttp.ClientSession, folder: Path) -> None:
    """A warning only saves time, so a poll that fails is simply repeated."""
    while True:
        with contextlib.suppress(*_TROUBLE, OSError, ValueError, msgspec.DecodeError):
            if await _if_any(metadata, "events/recommendations/rebalance") or await _is_maintenance_near(metadata):
                return (folder / WARNED_FILE).touch()
        await asyncio.sleep(WARNING_POLL_S)


async def _is_maintenance_near(metadata: aiohttp.ClientSession) -> bool:
    events = msgspec.json.decode(await _if_any(metadata, "events/maintenance/scheduled") or b"[]", type=list[_Event])
    starts = (parsedate_to_datetime(event.not_before) for event in events if event.state == "active")
    return any(start.timestamp() < time.time() + MAINTENANCE_NEAR_S for start in starts)


async def _if_any(metadata: aiohttp.ClientSession, path: str) -> bytes | None:
    try:
        return await _ask(metadata, f"meta-data/{path}")
    except aiohttp.ClientResponseError as error:
        if (error.request_info.method, error.status) == ("GET", HTTPStatus.NOT_FOUND):
            return None
        raise


if __name__ == "__main__":
    run_service(GuestSettings, serve)
