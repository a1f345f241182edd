"""Refuses the mpi4py calls that a port has left behind.

No worker is started by `mpiexec`, so `MPI.COMM_WORLD` holds one rank, and a leftover `comm.allreduce(x)` would return
`x` with no error. While `refusing_mpi` is in force, such a call raises instead. Importing mpi4py, its constants,
`MPI.Wtime`, and `MPI.COMM_SELF` with the communicators made from it mean the same at every size, and are left alone.
So are a rank and a size that only a log can show.
"""

import ast
import inspect
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from ebbtide.job.api import Job, JobError
from ebbtide.job.callers import is_users_file
from ebbtide.job.compiled import replace_members
from ebbtide.job.logged import is_only_logged

_MODULE = "mpi4py.MPI"
_PROPERTIES = ("rank", "size")
_HARMLESS = frozenset({"Free", "free", "Get_attr", "Get_errhandler", "Set_errhandler", "Get_name", "Is_inter"})
_QUESTIONS = frozenset({*_PROPERTIES, "Get_rank", "Get_size"})
# Installed libraries that can use MPI often make these calls only to learn that they are running alone.
_HARMLESS_IN_LIBRARIES = frozenset({*_QUESTIONS, "Barrier", "barrier", "Dup", "Clone", "py2f"})


class LeftoverMpiCall(BaseException):
    """A job called MPI. This is no `Exception`, so that a fallback in the job's code cannot swallow it."""


def _explain(call: str) -> str:
    instead = {"rank": "block.index", "size": "block.count"}.get(call.removeprefix("Get_"), "the block's own calls")
    return (
        f"the job uses mpi4py's `{call}` on MPI.COMM_WORLD, or on a communicator made from it. Under Ebbtide that "
        f"communicator holds one rank, so the answer would be wrong. Use {instead} instead (see docs/porting.md)"
    )


def _is_allowed(call: str, file: str, line: int) -> bool:
    """Whether a call that the guard covers is harmless at this place in the source."""
    if is_users_file(file) or file.startswith(("<string>", "<stdin>")):
        return call in _QUESTIONS and is_only_logged(file, line, call)
    return call in _HARMLESS_IN_LIBRARIES


class _Guard:
    """Wraps the methods of mpi4py's communicators. It is also an import finder, since a step may import mpi4py."""

    def __init__(self) -> None:
        self.depth = 0  # how many `refusing_mpi` blocks are open
        self._mpi: Any = None
        self._private: set[int] = set()  # the handles of COMM_SELF and of the communicators made from it

    def install(self) -> None:
        if module := sys.modules.get(_MODULE):
            self._wrap_classes(module)
        elif self not in sys.meta_path:
            sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name != _MODULE:
            return None
        specs = (finder.find_spec(name, path, target) for finder in sys.meta_path if finder is not self)
        spec = next(filter(None, specs), None)
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def execute_and_wrap(module: ModuleType) -> None:
                execute(module)
                self._wrap_classes(module)

            spec.loader.exec_module = execute_and_wrap  # type: ignore[method-assign]
        return spec

    def refuses(self, communicator: Any, call: str) -> bool:
        """Whether this attribute of this object is one that a job may not use."""
        if self._mpi is None or not isinstance(communicator, self._mpi.Comm) or call in _HARMLESS:
            return False
        guarded = call in _PROPERTIES or callable(inspect.getattr_static(communicator, call, None))
        return guarded and communicator.handle not in self._private

    def _wrap_classes(self, mpi: Any) -> None:
        if self._mpi is not None:
            return
        self._mpi, self._private = mpi, {mpi.COMM_SELF.handle}
        for kind in {kind for kind in vars(mpi).values() if isinstance(kind, type) and issubclass(kind, mpi.Comm)}:
            # The job may hold COMM_WORLD already, so the classes are changed rather than the object replaced.
            members: dict[str, object] = {}
            for name, member in vars(kind).items():
                if name in _PROPERTIES:
                    members[name] = property(self._wrap(name, member.__get__))
                elif name[0] != "_" and callable(member) and not isinstance(member, classmethod | staticmethod):
                    members[name] = self._wrap(name, member)
            replace_members(kind, members)

    def _wrap(self, call: str, method: Callable[..., Any]) -> Callable[..., Any]:
        def guarded(communicator: Any, /, *args: Any, **kwargs: Any) -> Any:
            if self.depth and self.refuses(communicator, call):
                caller = sys._getframe(1)
                if not _is_allowed(call, caller.f_code.co_filename, caller.f_lineno):
                    raise LeftoverMpiCall(_explain(call))
            made = method(communicator, *args, **kwargs)
            if isinstance(made, self._mpi.Comm):  # MPI reuses the handles of freed communicators
                (self._private.add if communicator.handle in self._private else self._private.discard)(made.handle)
            return made

        return guarded


_guard = _Guard()


def refuse_mpi() -> None:
    """Refuse leftover calls from now on, as a worker does."""
    _guard.install()
    _guard.depth += 1


@contextmanager
def refusing_mpi() -> Iterator[None]:
    """Refuse leftover calls for a while, in a process that may have uses of its own for MPI."""
    refuse_mpi()
    try:
        yield
    finally:
        _guard.depth -= 1


def refuse_earlier_calls(job: Job) -> None:
    """For a job that was imported and built with no guard: look for leftover calls in its source instead."""
    module = sys.modules.get(type(job).__module__)
    if module is None or _MODULE not in sys.modules:
        return
    try:
        tree = ast.parse(inspect.getsource(module))
    except (OSError, TypeError, SyntaxError):
        return  # typed at a prompt, so there is nothing to read
    names = vars(module) | {"self": job}

    def resolve(node: ast.expr) -> Any:
        if isinstance(node, ast.Attribute):
            return inspect.getattr_static(resolve(node.value), node.attr, None)
        return names.get(node.id) if isinstance(node, ast.Name) else None

    for statement in _always_run(tree.body, type(job).__name__):
        for node in ast.walk(statement):
            if not isinstance(node, ast.Attribute) or not _guard.refuses(resolve(node.value), node.attr):
                continue
            if node.attr not in _QUESTIONS or not is_only_logged(str(module.__file__), node.lineno, node.attr):
                raise JobError(f"{module.__file__}, line {node.lineno}: {_explain(node.attr)}")


def _always_run(body: list[ast.stmt], job_class: str) -> Iterator[ast.stmt]:
    """The assignments that are sure to run when the module is imported and the job is built."""
    for statement in body:
        if isinstance(statement, ast.Assign | ast.AnnAssign):
            yield statement
        elif isinstance(statement, ast.ClassDef | ast.FunctionDef) and statement.name in (job_class, "__init__"):
            yield from _always_run(statement.body, job_class)
