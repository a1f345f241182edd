"""What a move or a restore cannot carry. A job that needs such a thing starts again, and its blocks then never move."""

import weakref
from collections.abc import Sequence
from typing import Any, NoReturn

from ebbtide.job.ranks.context import Context, process

_OPERATORS = "add and divmod floordiv lshift matmul mod mul or pow rshift sub truediv xor".split()  # noqa: SIM905
_USES = (
    "abs bool bytes call complex contains delattr delitem enter eq float format fspath ge getitem gt hash index int "  # noqa: SIM905
    "invert iter le len lt ne neg next pos repr reversed round setattr setitem str".split()
)

raised: weakref.WeakKeyDictionary[Context, str] = weakref.WeakKeyDictionary()  # even if the job has caught it


class LostError(BaseException):
    """A move or a restore has lost something that the job needs.

    This is not an Exception, or the job's own handlers would hide it.
    """


class Lost:
    """Stands in for an object that could not be saved. Any use of it raises `LostError`."""

    def __init__(self, what: str) -> None:
        object.__setattr__(self, "what", what)
        object.__setattr__(self, "used", False)

    def __getattribute__(self, name: str) -> Any:
        return _stop(self)


def _stop(lost: Lost, *_: Any, **__: Any) -> Any:
    object.__setattr__(lost, "used", True)
    raise LostError(explanation_of(lost))


for _name in (*_USES, *_OPERATORS, *(f"r{name}" for name in _OPERATORS)):
    setattr(Lost, f"__{_name}__", _stop)


def raise_in_job(text: str) -> NoReturn:
    """For a loss that shows while the job's own code runs."""
    raised[process.current] = text
    raise LostError(text)


def explain_loss(what: str) -> str:
    return (
        f"{what}, which cannot be saved, and so is lost when its block is moved or restored. If a new one would do "
        "as well, make it in the constructor, in the cache hook, or in a function under `functools.lru_cache`. "
        "If it changes as it is used, as a generator does, keep a counter or the data that it is made from instead"
    )


def was_used(lost: Lost) -> bool:
    """Even if the job's code then caught the error."""
    return bool(object.__getattribute__(lost, "used"))


def explanation_of(lost: Lost) -> str:
    return explain_loss(object.__getattribute__(lost, "what"))


def behind(error: BaseException, held: Sequence[Lost]) -> str | None:
    """The loss that has caused this error, if any. `held` has what the job was given in place of its objects."""
    cause: BaseException | None = error
    seen = set()
    while cause is not None and id(cause) not in seen:
        if isinstance(cause, LostError):
            return str(cause)
        seen.add(id(cause))
        cause = cause.__cause__ or cause.__context__
    # Compiled code refuses such an object with an error of its own, which names the class.
    suspects = [*filter(was_used, held), *(held if Lost.__name__ in str(error) else ())]
    return explanation_of(suspects[0]) if suspects else None
