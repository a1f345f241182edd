"""Sends seeded odd requests to a controller that it starts itself, and checks that none of them harms it.

python -m tests.control.fuzz FIRST_SEED SEEDS REQUESTS_A_SEED [--cluster]

Its machines are stand-ins. With --cluster it starts a whole local cluster, so accepted jobs reach real agents.
"""

import asyncio
import logging
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec

from ebbtide.client.access import read_access
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.cluster import Cluster
from ebbtide.control.shell.routes import ROUTES
from ebbtide.protocol import api
from ebbtide.transport.sockets import split_address
from tests.conftest import quick_cluster
from tests.control.crowd import TOKEN
from tests.control.odd_requests import Requests
from tests.control.served import SUBMISSION, Rig, serving

TALLY = f"{Path(__file__).parents[1] / 'cli' / 'tally.py'}:Tally"
PATIENCE_S = 0.25  # a request may be one that waits, and a caller that hangs up is a case to try as well
PATHS = [(method, "/v1" + re.sub(r":.*\}", "}", path)) for method, path, *_ in ROUTES]
PATHS += [("GET", path) for path in ("/health", "/metrics", "/", "/static/{name}")]
_TRUE_CAUSES = (  # of a status of 500 or more
    b"still being deleted",
    b"is missing or cut short",  # the stand-ins for coordinators store nothing
    b".files/part in ",  # the upload was abandoned, and deleted, while this part was being written
)


class Complaints(logging.Handler):
    """Collects the errors that the controller logs. aiohttp logs what it cannot parse, which is the caller's fault."""

    def __init__(self) -> None:
        super().__init__(logging.ERROR)
        self.texts: list[str] = []

    def emit(self, record: logging.LogRecord) -> None:
        self.texts.append(self.format(record))


async def _send(address: str, request: bytes) -> tuple[int | None, bytes]:
    reader, writer = await asyncio.open_connection(*split_address(address))
    try:
        writer.write(request)
        async with asyncio.timeout(PATIENCE_S):
            reply = await reader.read()
    except (TimeoutError, ConnectionError):
        return None, b""
    finally:
        writer.transport.abort()
    head, _, body = reply.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n").partition(b"\r\n\r\n")
    return int(head.split()[1]) if head else None, body


async def _bombard(address: str, requests: Requests, count: int) -> Counter[int | None]:
    """Returns how often each status was answered."""
    statuses: Counter[int | None] = Counter()
    for _ in range(0, count, 8):
        batch = [requests.next() for _ in range(8)]
        replies = await asyncio.gather(*(_send(address, request) for request in batch))
        for request, (status, body) in zip(batch, replies, strict=True):
            statuses[status] += 1
            excused = any(cause in body for cause in _TRUE_CAUSES)
            assert (status or 0) < 500 or excused, (request[:2000], status, body)
            requests.learn(body)
    return statuses


def fuzz_cluster(cluster: Cluster, seed: int, count: int) -> Counter[int | None]:
    access = read_access(cluster.directory)
    submission = prepare(JobConfig(target=TALLY, name="plume", workers=2))
    requests = Requests(seed, PATHS, access.token, msgspec.json.decode(msgspec.json.encode(submission.bare())))
    with cluster.client() as client:
        client.wait(client.send(submission).id)
        before, digest = client.health(access.addresses[0]), client.answer("plume").digest
        statuses = asyncio.run(_bombard(access.addresses[0].removeprefix("http://"), requests, count))
        assert client.health(access.addresses[0]) == before
        assert "ebbtide_errors_total 0.0" in client.metrics(), cluster.leader().log.read_text()[-5000:]
        client.teardown(30, save=False)
        client.set_pool(max_machines=8, spare_machines=0)
        assert client.answer(client.wait(client.send(submission).id, 60).id).digest == digest
    return statuses


async def fuzz(rig: Rig, seed: int, count: int) -> Counter[int | None]:
    logging.getLogger("ebbtide").addHandler(complaints := Complaints())
    try:
        await rig.running()
        leader = (await rig.ok("GET", "/health"))["leader"]
        statuses = await _bombard(rig.leader.api, Requests(seed, PATHS, TOKEN, SUBMISSION), count)
        assert (await rig.ok("GET", "/health"))["leader"] == leader
        await _check_that_it_works(rig, f"after-{seed}")
        await rig.stop(rig.leader.name)
        await rig.start(rig.leader, leading=True)
        await _check_that_it_works(rig, f"after-takeover-{seed}")
        assert not complaints.texts, (seed, complaints.texts[0])
    finally:
        logging.getLogger("ebbtide").removeHandler(complaints)
    return statuses


async def _check_that_it_works(rig: Rig, key: str) -> None:
    """Every job can still be shown, and once they are out of the way a new one runs."""
    for path, kind in {"fleet": api.Fleet, "cost": api.Cost, "storage": api.StoreUse}.items():
        msgspec.convert(await rig.ok("GET", f"/v1/{path}"), kind)
    await rig.ok("GET", "/metrics")
    jobs = msgspec.convert(await rig.ok("GET", "/v1/jobs"), list[api.JobSummary])
    for job in jobs:
        msgspec.convert(await rig.ok("GET", f"/v1/jobs/{job.id}/explain"), api.Explanation)
    await rig.ok("POST", "/v1/teardown?save=0")
    await rig.ok("POST", "/v1/pool", {"max_machines": 8, "spare_machines": 0})
    await rig.ok("POST", "/v1/jobs", SUBMISSION, key=key)
    await rig.job(lambda status: status["state"] == "running")


async def _fuzz_stand_ins(folder: Path, seed: int, count: int) -> Counter[int | None]:
    async with serving(folder) as rig:
        return await fuzz(rig, seed, count)


def main() -> None:
    first_seed, seeds, count = map(int, sys.argv[1:4])
    logging.getLogger("aiohttp").addHandler(logging.NullHandler())
    for seed in range(first_seed, first_seed + seeds):
        with tempfile.TemporaryDirectory() as folder:
            if "--cluster" in sys.argv:
                with quick_cluster(Path(folder), cloud={"quota": 3}) as cluster:
                    statuses = fuzz_cluster(cluster, seed, count)
            else:
                statuses = asyncio.run(_fuzz_stand_ins(Path(folder), seed, count))
        print(f"seed {seed}: {dict(statuses)}", flush=True)


if __name__ == "__main__":
    main()
