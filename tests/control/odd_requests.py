"""Makes seeded HTTP requests with odd bodies, queries, paths and headers."""

# ruff: noqa: SIM905

import gzip
import json
import random
import re
from dataclasses import fields
from urllib.parse import quote

from msgspec import inspect

from ebbtide.autoscale.registry import POLICIES
from ebbtide.protocol import api, data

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
QUERY_NAMES = "wait after since until period resize phase limit before state largest save offset length back".split()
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
BODIES |= {"resume": api.Resume, "uploads": data.UploadRequest}
ZIP_BOMB = gzip.compress(bytes(64 << 20), 1)


class Requests:
    """Mostly valid requests with one or two odd parts, since those get furthest."""

    def __init__(self, seed: int, routes: list[tuple[str, str]], token: str, submission: dict) -> None:
        self.draw = random.Random(seed)
        self.routes, self.token, self.submission = routes, token, submission
        self.known = {
            "job": ["plume"],
            "machine": ["m1"],
            "key": ["k0"],
            "block": ["0"],
            "upload": ["1-1"],
            "name": ["part"],
        }

    def next(self) -> bytes:
        draw = self.draw
        posts = [route for route in self.routes if route[0] != "GET" and "teardown" not in route[1]]
        method, pattern = draw.choice(draw.choice([self.routes, posts, posts, [("POST", "/v1/jobs")]]))
        path = re.sub(r"\{(\w+)\}", lambda found: self._part(found[1]), pattern)
        names = draw.sample(QUERY_NAMES, draw.choice([0, 0, 1, 3, 8] if method == "GET" else [0] * 9 + [3]))
        names += ["length"] * ("objects" in pattern)
        query = "&".join(f"{name}={quote(draw.choice(WORDS), errors='surrogateescape')}" for name in names)
        body = self._body(pattern) if method != "GET" or self._rarely() else b""
        lines = ["Host: x", f"Authorization: Bearer {self.token}", f"Content-Length: {len(body)}", "Connection: close"]
        lines.append(f"{api.KEY_HEADER}: k{draw.randrange(20 if self._rarely() else 10**9)}")
        headers = {line.partition(":")[0]: line for line in lines}
        if body is ZIP_BOMB:
            headers["Content-Encoding"] = "Content-Encoding: gzip"
        for line in draw.sample(HEADERS, 2 if self._rarely() else 0):
            headers[line.partition(":")[0]] = line
        method = draw.choice(["PUT", "HEAD", "DELETE", "OPTIONS"]) if draw.random() < 0.01 else method
        head = "\r\n".join([f"{method} {path}?{query} HTTP/1.1", *headers.values(), "", ""])
        return head.encode(errors="surrogateescape") + body

    def learn(self, answer: bytes) -> None:
        """Takes names from an answer, so that later requests can reach what they name."""
        patterns = {"job": r'^\{"id":"(j\w{10})"', "upload": r'^\{"name":"(\d+-\d+)"', "key": r'"key":"([\w/-]+)"'}
        for part, pattern in {**patterns, "machine": r'"id":"(m[\w-]+)"'}.items():
            self.known[part] += re.findall(pattern, answer.decode(errors="replace"))[:2]
            del self.known[part][1:-20]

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
        if kind in (api.Submission, data.UploadRequest):
            policy = draw.choice(list(POLICIES))
            options = [field.name for field in fields(POLICIES[policy]) if field.init]
            options = dict.fromkeys(draw.sample(options, min(len(options), draw.randrange(3))))
            more = {"policy": policy, "policy_options": options, "params": draw.choice([{}, {}, {"p": None}])}
            sample = {
                **self.submission,
                "spec": {**self.submission["spec"], **more, "name": draw.choice(["plume", "other"])},
            }
        text = self._value(inspect.type_info(kind), sample, 0.03 if sample else 0.4)
        body = text.encode(errors="surrogateescape")
        return body[: draw.randrange(len(body))] if draw.random() < 0.02 else body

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
