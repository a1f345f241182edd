"""Sends seeded odd requests to a controller that it starts itself, and checks that none of them harms it.

python -m tests.control.fuzz FIRST_SEED SEEDS REQUESTS_A_SEED
"""

# ruff: noqa: SIM905

import asyncio
import gzip
import json
import logging
import random
import re
import sys
import tempfile
from collections import Counter
from dataclasses import fields
from pathlib import Path
from urllib.parse import quote

import msgspec
from msgspec import inspect

from ebbtide.control.shell import http, metrics
from ebbtide.net.sockets import split_address
from ebbtide.policy.registry import POLICIES
from ebbtide.protocol import api
from tests.control.crowd import TOKEN
from tests.control.served import SUBMISSION, Rig, serving

# As JSON text, since Python's own encoder would refuse or mend some of them.
NUMBERS = [
    *"0 1 2 3 4 8 16 64 -1 -0 -0.0 0.5 1.5 2048 2049 1048576 1e-320 1e-9 1e9 1e18 1e308 -1e308 1e999".split(),
    *(str(sign * (2**bits + off)) for bits in (31, 53, 63, 64) for sign in (1, -1) for off in (-1, 0)),
    "9" * 400,
    "9" * 5000,
]
TEXTS = [
    *map(
        json.dumps, ["", " ", ".", "..", "a/b", "plume", "\0", "\n", "é", "\U0010ffff", "%s{}", "x" * 100, "x" * 3000]
    ),
    r'"\ud800"',
    r'"\udc80x"',
    '"\udcff\udcfe"',
]
SHAPES = ["null", "true", "[]", "{}", "NaN", "Infinity", '{"a":1,"a":2}', "[" + "[]," * 300_000 + "0]"]
SHAPES += [start * depth + "1" + end * depth for start, end in ("[]", ('{"a":', "}")) for depth in (90, 900, 50_000)]
WORDS = [*NUMBERS, *"nan inf -inf 1_0 0x10 ٣ ² 3600 1e400 failed,queued switching ~".split(), "", "\udcff", "\0", "é"]
QUERY_NAMES = "wait after since until period resize phase limit before state largest save offset length".split()
PATH_PARTS = [
    "%00",
    "%ff",
    "%ed%a0%80",
    "%2F",
    "..",
    "%2e%2e",
    "%",
    "\udcff",
    "j0123456789",
    "x" * 3000,
    "9" * 30,
    "-1",
]
HEADERS = [
    *(f"{api.KEY_HEADER}: {key}" for key in ("", "\udcff", "k" * 129, "a/b", "é")),
    *(f"Content-Encoding: {name}" for name in ("gzip", "deflate", "br", "zstd", "\udcff")),
    *(f"Content-Length: {size}" for size in (-1, 0, 2**64, "x")),
    *(f"Range: bytes={span}" for span in ("0-", "-1", "9-1", f"{2**64}-", "\udcff")),
    "Transfer-Encoding: chunked",
    "Authorization: Bearer \udcff",
    "Content-Type: text/plain; charset=\udcff",
    "Expect: 100-continue",
    "Expect: \udcff",
    "Host: \udcff:99999",
    "Upgrade: websocket\r\nConnection: upgrade",
    "X-Long: " + "x" * 20_000,
]
BODIES = {"jobs": api.Submission, "scale": api.Scale, "limits": api.LimitsChange, "pool": api.PoolChange}
BODIES |= {"resume": api.Resume}
ZIP_BOMB = gzip.compress(bytes(64 << 20), 1)
PATIENCE_S = 0.25  # a request may be one that waits, and a caller that hangs up is a case to try as well


class Requests:
    """Mostly valid requests with one or two odd parts, since those get furthest."""

    def __init__(self, seed: int, routes: list[tuple[str, str]]) -> None:
        self.draw = random.Random(seed)
        self.routes = routes
        self.known = {"job": ["plume"], "machine": ["m1"], "key": ["k0"], "block": ["0"]}

    def next(self) -> bytes:
        draw = self.draw
        posts = [route for route in self.routes if route[0] == "POST" and "teardown" not in route[1]]
        method, pattern = draw.choice(draw.choice([self.routes, posts, posts, [("POST", "/v1/jobs")]]))
        path = re.sub(r"\{(\w+)\}", lambda found: self._part(found[1]), pattern)
        names = draw.sample(QUERY_NAMES, draw.choice([0, 0, 1, 3, 8] if method == "GET" else [0] * 9 + [3]))
        query = "&".join(f"{name}={quote(draw.choice(WORDS), errors='surrogateescape')}" for name in names)
        body = self._body(pattern) if method != "GET" or self._rarely() else b""
        lines = ["Host: x", f"Authorization: Bearer {TOKEN}", f"Content-Length: {len(body)}", "Connection: close"]
        lines.append(f"{api.KEY_HEADER}: k{draw.randrange(20 if self._rarely() else 10**9)}")
        headers = {line.partition(":")[0]: line for line in lines}
        if body is ZIP_BOMB:
            headers["Content-Encoding"] = "Content-Encoding: gzip"
        for line in draw.sample(HEADERS, 2 if self._rarely() else 0):
            headers[line.partition(":")[0]] = line
        method = draw.choice(["PUT", "HEAD", "DELETE", "OPTIONS"]) if draw.random() < 0.01 else method
        head = "\r\n".join([f"{method} {path}?{query} HTTP/1.1", *headers.values(), "", ""])
        return head.encode(errors="surrogateescape") + body

    def _rarely(self) -> bool:
        return self.draw.random() < 0.08

    def _part(self, name: str) -> str:
        return self.draw.choice(PATH_PARTS if self._rarely() else self.known.get(name, PATH_PARTS))

    def _body(self, pattern: str) -> bytes:
        draw = self.draw
        if draw.random() < 0.005:
            return ZIP_BOMB
        kind = BODIES.get(pattern.rpartition("/")[2]) or draw.choice([*BODIES.values()])
        sample = {}
        if kind is api.Submission:
            policy = draw.choice(list(POLICIES))
            options = [field.name for field in fields(POLICIES[policy]) if field.init]
            options = dict.fromkeys(draw.sample(options, min(len(options), draw.randrange(3))))
            more = {"policy": policy, "policy_options": options, "params": draw.choice([{}, {}, {"p": None}])}
            sample = {**SUBMISSION, "spec": {**SUBMISSION["spec"], **more, "name": draw.choice(["plume", "other"])}}
        text = self._value(inspect.type_info(kind), sample, 0.03 if sample else 0.4)
        data = text.encode(errors="surrogateescape")
        return data[: draw.randrange(len(data))] if draw.random() < 0.02 else data

    def _value(self, shape: inspect.Type, sample: object, odds: float) -> str:
        """JSON for a value of this type: the sample, but for the parts that it lacks and a few others."""
        draw = self.draw
        if draw.random() < odds / 5:
            return draw.choice([*NUMBERS, *TEXTS, *SHAPES])
        shape = shape.types[0] if isinstance(shape, inspect.UnionType) else shape
        if isinstance(shape, inspect.StructType):
            given = {name: value for name, value in (sample or {}).items() if value is not None}
            parts = [f for f in shape.fields if f.required or f.name in given or draw.random() < max(odds, 0.15)]
            return _object({f.name: self._value(f.type, given.get(f.name), odds) for f in parts})
        if isinstance(shape, inspect.DictType):
            return _object({name: self._value(shape.value_type, None, odds) for name in sample or ()})
        if sample is not None and draw.random() > odds:
            return json.dumps(sample)
        if isinstance(shape, inspect.IntType | inspect.FloatType):
            return draw.choice(NUMBERS)
        if isinstance(shape, inspect.BoolType):
            return draw.choice(["true", "false"])
        return draw.choice([*NUMBERS, *TEXTS, *SHAPES] if isinstance(shape, inspect.AnyType) else TEXTS)


def _object(parts: dict[str, str]) -> str:
    return "{" + ",".join(f'"{name}":{text}' for name, text in parts.items()) + "}"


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
        reply = await asyncio.wait_for(reader.read(), PATIENCE_S)
    except (TimeoutError, ConnectionError):
        return None, b""
    finally:
        writer.transport.abort()
    head, _, body = reply.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n").partition(b"\r\n\r\n")
    return int(head.split()[1]) if head else None, body


async def fuzz(rig: Rig, seed: int, count: int) -> Counter[int | None]:
    """Returns how often each status was answered."""
    app = http.application(http.Office(rig.leader, metrics.Timings()))
    requests = Requests(
        seed, sorted((r.method, r.resource.canonical) for r in app.router.routes() if r.method != "HEAD")
    )
    statuses: Counter[int | None] = Counter()
    logging.getLogger("ebbtide").addHandler(complaints := Complaints())
    try:
        await rig.running()
        leader = (await rig.ok("GET", "/health"))["leader"]
        for _ in range(0, count, 8):
            batch = [requests.next() for _ in range(8)]
            replies = await asyncio.gather(*(_send(rig.leader.api, request) for request in batch))
            for request, (status, body) in zip(batch, replies, strict=True):
                statuses[status] += 1
                # aiohttp fails to encode its own refusal of this header, before any of the controller's code runs.
                excused = b"Expect: \xff" in request or (status == 503 and b"still being deleted" in body)
                assert (status or 0) < 500 or excused, (seed, request[:2000], status, body)
                requests.known["job"] += [id.decode() for id in re.findall(rb'^\{"id":"(j\w{10})"', body)]
            del requests.known["job"][1:-20]
            assert not complaints.texts, (seed, complaints.texts[0], [request[:1000] for request in batch])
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


async def main(first_seed: int, seeds: int, count: int) -> None:
    logging.getLogger("aiohttp").addHandler(logging.NullHandler())
    for seed in range(first_seed, first_seed + seeds):
        with tempfile.TemporaryDirectory() as folder:
            async with serving(Path(folder)) as rig:
                print(f"seed {seed}: {dict(await fuzz(rig, seed, count))}", flush=True)


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
