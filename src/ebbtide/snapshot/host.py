"""What this host allows."""

import functools
import os
import platform
import tempfile
from contextlib import ExitStack

from msgspec import Struct

from ebbtide.snapshot import procfs, x86_64
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.capture import Capture
from ebbtide.snapshot.errors import SnapshotError
from ebbtide.snapshot.launch import launch
from ebbtide.snapshot.restore import restore
from ebbtide.snapshot.setup import Command, Mode, Setup
from ebbtide.snapshot.tracer import Tracer
from ebbtide.snapshot.tree import Tree

# Only a tracer leads the user's paths into a job's copy, confines the job's changes, and sees a signal that it catches.
NEEDS_TRACING = "Jobs run only on x86-64 hosts on which a process may trace its children with ptrace"


class Host(Struct, frozen=True):
    mode: Mode  # the best that works here
    why: str  # why no better one does; empty with namespaces
    processor: str  # a rank moves only between hosts that agree in this


@functools.cache
def this_host() -> Host:
    """Tries each mode once, which takes some milliseconds."""
    if (machine := platform.machine()) != x86_64.MACHINE:
        return Host(Mode.UNTRACED, f"ranks can be saved only on x86-64, and this host is {machine}", machine)
    why = ""
    for mode, lack in (Mode.NAMESPACES, "this host allows no namespaces"), (Mode.PLAIN, "this host allows no tracing"):
        try:
            _save_and_restore_an_empty_rank(mode)
            return Host(mode, why, procfs.processor_class())
        except (OSError, SnapshotError) as error:
            why = f"{lack} ({error})"
    return Host(Mode.UNTRACED, why, procfs.processor_class())


def _save_and_restore_an_empty_rank(mode: Mode) -> None:
    """Kernels, containers and security modules forbid too many different things for a list of settings to tell."""
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="ebbtide-"))
        os.mkdir(f"{folder}/job")
        for descriptor in (pipe := os.pipe()):
            stack.callback(os.close, descriptor)
        setup = Setup(number=0, mode=mode, home=f"{folder}/home", job_folder=f"{folder}/job", given={0: pipe[0]})
        first, second, images = Tree(setup), Tree(setup), []
        capture = Capture(first)

        def save() -> None:
            launch(first, Command(["/proc/self/exe"], {}, "/"), None)
            capture.read()
            images.append(capture.copy(Buffer()))

        for tree, begin in (
            (first, save),
            (second, lambda: restore(second, capture.head, images[0], {})),
        ):
            tracer = Tracer(tree, begin, lambda pid, status: None)
            tracer.begun.result()
            tree.kill()
            tracer.gone.result()
