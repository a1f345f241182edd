"""Finds likely mistakes in a job's class that no comparison of runs would show, since every run makes them."""

import ast
import difflib
import inspect
import textwrap
from collections.abc import Iterator

from ebbtide.job.api import Job
from ebbtide.job.loading.parsing import parse

_OPTIONAL_HOOKS = ("constant", "cache", "result")


def advise(job: Job) -> list[str]:
    return [*_misspelt_hooks(type(job)), *_rebound_state(job)]


def _misspelt_hooks(kind: type[Job]) -> Iterator[str]:
    own = [name for name, _ in inspect.getmembers(kind, inspect.isfunction) if not hasattr(Job, name)]
    for hook in _OPTIONAL_HOOKS:
        if getattr(kind, hook) is getattr(Job, hook):
            for name in difflib.get_close_matches(hook, own, n=1, cutoff=0.85):
                yield f"Ebbtide never calls `{name}`. If you meant the hook, name it `{hook}`."


def _rebound_state(job: Job) -> Iterator[str]:
    try:
        lines, first = inspect.getsourcelines(job.step)
        tree = parse(textwrap.dedent("".join(lines)), "step")
    except (OSError, TypeError, SyntaxError):
        return  # compiled or generated, so there is nothing to read
    state = list(inspect.signature(job.step).parameters)[1:2]
    for node in ast.walk(tree):
        if isinstance(node, ast.Assign):
            for name in (part for target in node.targets for part in ast.walk(target)):
                if isinstance(name, ast.Name) and isinstance(name.ctx, ast.Store) and name.id in state:
                    yield (
                        f"`step` assigns to `{name.id}` on line {first + node.lineno - 1}, which changes only a local "
                        f"name. To change the block's state, write `{name.id}[...] = `."
                    )
