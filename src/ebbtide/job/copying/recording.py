"""Such a rank calls these when a hook first defines or constructs a job. Nothing needs a record of that any more."""

from collections.abc import Callable
from typing import Any


def on_definition(kind: type) -> None:
    pass


def construct(constructor: Callable[..., None], job: object, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
    constructor(job, *args, **kwargs)
