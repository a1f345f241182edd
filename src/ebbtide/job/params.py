"""Carries a job's parameters to its workers exactly.

`JobSpec.params` is JSON, which has no tuples, bytes, NumPy numbers or keys other than text. A parameter that JSON would
change is also encoded as a job's value, in `JobSpec.exact_params`.
"""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.spec import JobSpec

_RULE = "`params` may hold numbers, text, bytes, booleans, lists, tuples and tables"


def pack(params: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, bytes]]:
    """The `params` and `exact_params` of a spec. Raises JobError, naming a parameter that would arrive changed."""
    shown, exact = {}, {}
    for key, value in params.items():
        if type(key) is not str:
            raise JobError(f"the name of a parameter must be text, not {key!r}")
        try:
            encoded, shown[key] = values.dumps(value, "it"), _as_json(value)
        except (JobError, TypeError, msgspec.MsgspecError) as error:
            why = str(error).partition(", which cannot be sent")[0]  # what follows is advice for a state
            raise JobError(f"{_RULE}, and the parameter {key} would not arrive as it is: {why}") from None
        if values.dumps(shown[key]) != encoded:
            exact[key] = encoded
    return shown, exact


def unpack(spec: JobSpec) -> dict[str, Any]:
    """The keyword arguments of the job's class. `params` decides, if a caller of the API has edited only that."""
    exact = {key: values.loads(encoded) for key, encoded in (spec.exact_params or {}).items()}
    return {
        key: exact[key] if key in exact and same(_as_json(exact[key]), shown) else shown
        for key, shown in spec.params.items()
    }


def same(one: Any, other: Any) -> bool:
    """Unlike `==`, this tells 1 from 1.0."""
    return values.dumps(one) == values.dumps(other)


def same_params(one: JobSpec, other: JobSpec) -> bool:
    both_exact = one.exact_params is not None and other.exact_params is not None
    if one.params.keys() != other.params.keys() or (both_exact and one.exact_params != other.exact_params):
        return False
    return all(same(value, other.params[key]) for key, value in one.params.items())


def _as_json(value: Any) -> Any:
    return msgspec.json.decode(msgspec.json.encode(value, enc_hook=_plain))


def _plain(value: object) -> object:
    if isinstance(value, np.integer | np.bool_ | np.float64):
        return value.item()
    raise TypeError(f"not a {type(value).__name__}")
