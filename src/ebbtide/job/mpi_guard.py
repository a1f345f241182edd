"""Refuses the mpi4py calls that a port has left behind.

No worker is started by `mpiexec`, so `MPI.COMM_WORLD` holds one rank, and a leftover `comm.allreduce(x)` would return
`x` with no error. While `refusing_mpi` is in force, such a call raises instead. Importing mpi4py, its constants,
`MPI.Wtime`, and `MPI.COMM_SELF` with the communicators made from it mean the same at every size, and are left alone.
The rank and the size of `MPI.COMM_WORLD` are those of the running block.
"""

import ast
import inspect
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

from ebbtide.job.api import Job, JobError
from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.user_code import callers_frame, is_users_file
from ebbtide.job.ranks import mpi_memory, mpi_packages, sources
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.module_attributes import replace_members

_MODULE = "mpi4py.MPI"
_PROPERTIES = ("rank", "size")
_HARMLESS = frozenset({"Free", "free", "Get_attr", "Get_errhandler", "Set_errhandler", "Get_name", "Is_inter"})
_QUESTIONS = frozenset({*_PROPERTIES, "Get_rank", "Get_size"})
# Installed libraries that can use MPI often make these calls only to learn that they are running alone.
_HARMLESS_IN_LIBRARIES = frozenset({*_QUESTIONS, "Barrier", "barrier", "Dup", "Clone", "py2f"})


class LeftoverMpiCall(BaseException):
    """A job called MPI. This is no `Exception`, so that a fallback in the job's code cannot swallow it."""


def _explain(call: str) -> str:
    return (
        f"the job uses mpi4py's `{call}` on MPI.COMM_WORLD, or on a communicator made from it. Under Ebbtide that "
        f"communicator holds one rank, so the answer would be wrong. Use the block's own calls (see docs/porting.md)"
    )


def _answer(question: str) -> int:
    """Where no block runs, as when `submit` first builds the job, there is one rank."""
    if process.current.index < 0:
        return int(question.endswith("size"))
    process.current.asked_rank = True
    return process.current.count if question.endswith("size") else process.current.index


class _Guard:
    """Wraps the methods of mpi4py's communicators."""

    def __init__(self) -> None:
        self.depth = 0  # how many `refusing_mpi` blocks are open
        self._mpi: Any = None
        self._private: set[int] = set()  # the handles of COMM_SELF and of the communicators made from it
        self._told: set[str] = set()  # the packages that have been told that there is one rank

    def install(self) -> None:
        after_import(_MODULE, self._wrap_classes)

    def refuses(self, communicator: Any, call: str) -> bool:
        """Whether this attribute of this object is one that a job may not use."""
        if self._mpi is None or not isinstance(communicator, self._mpi.Comm) or call in _HARMLESS:
            return False
        guarded = call in _PROPERTIES or callable(inspect.getattr_static(communicator, call, None))
        return guarded and communicator.handle not in self._private

    def _wrap_classes(self, mpi: Any) -> None:
        if self._mpi is not None:
            return
        mpi_memory.unlink_shared_memory()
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

    def _note_library(self, asking: FrameType) -> None:
        """It is about to hear that there is one rank. That is wrong if the job means it to cover all blocks."""
        package = str(asking.f_globals.get("__name__")).partition(".")[0]
        process.current.capture()
        if callers_frame(asking) and sources.hands_out(process.current.modules.values(), "COMM_WORLD"):
            raise LeftoverMpiCall(
                f"the job passes MPI.COMM_WORLD to an installed package, and {package} asks for its size. That is one "
                "under Ebbtide, so the package would cover one block. If that is meant, pass MPI.COMM_SELF"
            )
        if mpi_packages.would_skip_reduction(asking):
            raise LeftoverMpiCall(mpi_packages.explain(package))
        if package not in self._told:
            self._told.add(package)
            print(f"ebbtide: {package} uses MPI and sees one rank, so its calls cover one block each", file=sys.stderr)

    def _wrap(self, call: str, method: Callable[..., Any]) -> Callable[..., Any]:
        def guarded(communicator: Any, /, *args: Any, **kwargs: Any) -> Any:
            # mpi4py's `size` calls `Get_size`, and only the outer call shows who asks.
            if self.depth and self.refuses(communicator, call) and sys._getframe(1).f_code is not guarded.__code__:
                file = sys._getframe(1).f_code.co_filename
                by_job = is_users_file(file) or file.startswith(("<string>", "<stdin>", "<ipython"))
                if by_job and call in _QUESTIONS:
                    return _answer(call)
                if by_job or call not in _HARMLESS_IN_LIBRARIES:
                    raise LeftoverMpiCall(_explain(call))
                if call.endswith("size") and process.current.index >= 0 and process.current.count > 1:
                    self._note_library(sys._getframe(1))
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
        tree = parse(inspect.getsource(module), module.__name__)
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
            if node.attr not in _QUESTIONS:
                raise JobError(f"{module.__file__}, line {node.lineno}: {_explain(node.attr)}")


def _always_run(body: list[ast.stmt], job_class: str) -> Iterator[ast.stmt]:
    """The assignments that are sure to run when the module is imported and the job is built."""
    for statement in body:
        if isinstance(statement, ast.Assign | ast.AnnAssign):
            yield statement
        elif isinstance(statement, ast.ClassDef | ast.FunctionDef) and statement.name in (job_class, "__init__"):
            yield from _always_run(statement.body, job_class)
