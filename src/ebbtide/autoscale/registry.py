"""Policies by name."""

import dataclasses
import math
from collections.abc import Callable, Mapping
from typing import Any

from ebbtide.autoscale.adaptive import Adaptive
from ebbtide.autoscale.policy import Policy
from ebbtide.autoscale.rivals import Balanced, Fixed, Hpa, LiveThresholds, Static

DEFAULT_POLICY = "adaptive"

POLICIES: dict[str, Callable[..., Policy]] = {
    "adaptive": Adaptive,
    "fixed": Fixed,
    "balanced": Balanced,
    "static": Static,
    "live-thresholds": LiveThresholds,
    "hpa": Hpa,
}


def make_policy(name: str, options: Mapping[str, float] | None = None, *, stored: bool = False) -> Policy:
    """A policy for one job. Raises ValueError, naming what is wrong.

    The options of a `stored` job are not held to the range for new ones, since an earlier release had none.
    """
    if name not in POLICIES:
        raise ValueError(f"unknown policy {name!r}; choose from {', '.join(POLICIES)}")
    kind: Any = POLICIES[name]
    types: dict[str, Any] = {field.name: field.type for field in dataclasses.fields(kind) if field.init}
    values = {}
    for key, value in (options or {}).items():
        if (name, key) == ("adaptive", "even_pace"):  # jobs stored by 0.3.0 may have it, and it no longer matters
            continue
        if key not in types:
            raise ValueError(f"policy {name} has no option {key!r}; it takes {', '.join(types) or 'none'}")
        if not isinstance(value, int | float) or not math.isfinite(value) or types[key](value) != value:
            wanted = {float: "a finite number", int: "a whole number", bool: "0 or 1"}[types[key]]
            raise ValueError(f"policy {name}: {key} must be {wanted}, not {value!r}")
        if value and not stored and not 1e-9 <= abs(value) <= 1e9:  # or a product of options could overflow
            raise ValueError(f"policy {name}: {key} must be 0, or from 1e-9 to 1e9 in size, not {value!r}")
        values[key] = types[key](value)
    try:
        return POLICIES[name](**values)
    except ValueError as error:
        raise ValueError(f"policy {name}: {error}") from None
