"""Decodes the body of a request, and lets through only what the controller can record.

A value that JSON can carry and the records cannot would fail at the commit, far from its request, and end the leader's
term. The client would then take the same request to the next leader. So every body is checked here, whatever its route.
"""

import math
from typing import TypeVar

import msgspec
from msgspec import Struct, structs

from ebbtide.control.core.commands import InvalidError

MAX_DEPTH = 100
MAX_VALUES = 200_000  # far more than fit in a job's parameters, and few enough to decode without holding up the loop

T = TypeVar("T")


def decode(data: bytes, kind: type[T]) -> T:
    try:
        if sum(map(data.count, b",[{")) > MAX_VALUES:
            raise ValueError(f"it holds more than {MAX_VALUES} values; ship large data as a file")
        body = msgspec.json.decode(data, type=kind)
        _check(body, "$", MAX_DEPTH)
    except RecursionError:
        raise InvalidError(f"the body is not a valid {kind.__name__}: it nests over {MAX_DEPTH} deep") from None
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidError(f"the body is not a valid {kind.__name__}: {str(error)[:500]}") from None
    return body


def _check(value: object, path: str, depth_left: int) -> None:
    if depth_left < 0:
        raise RecursionError
    if isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise ValueError(f"the whole number at `{path}` does not fit in 64 bits")
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError(f"the number at `{path}` is not finite")
    if isinstance(value, Struct):
        for name, item in structs.asdict(value).items():
            _check(item, f"{path}.{name}", depth_left - 1)
    elif isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            _check(item, path, depth_left - 1)
