"""Lets a restored process run `/proc/self/exe` though its program has been removed or replaced.

The kernel's link can then lead only to a namesake, so the tracer keeps the program, and has a copy of it executed.
"""

import os
import re
import secrets
import shutil
from collections.abc import Container
from pathlib import Path

from ebbtide.snapshot.head import Nameless, Process, Source, Stored
from ebbtide.snapshot.path_calls import NamedPath
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.tree import Tree

_LINK = re.compile(r"/proc/(?:self|thread-self|(\d+))/exe")


def source(process: Process, stand_ins: Container[Stored]) -> Source | None:
    """None if the program is found by its name."""
    found = next((each.source for each in process.mappings if each.start <= process.layout[0] < each.end), None)
    return found if isinstance(found, Nameless) or found in stand_ins else None


def before_exec(tree: Tree, task: Task, path: NamedPath) -> None:
    if not (link := _LINK.fullmatch(path.text)):
        return
    owner = tree.tasks.get(tree.host_id(int(link[1]))) if link[1] else task
    if owner and (kept := owner.process.lost_program) is not None:
        copy = task.process.program_copy = Path(tree.view.home, secrets.token_hex(8))
        with open(copy, "xb") as file:
            shutil.copyfile(f"/proc/self/fd/{kept}", f"/proc/self/fd/{file.fileno()}")
            os.fchmod(file.fileno(), 0o700)
            tree.give(file.fileno())
        path.host, path.needs_namespaces, path.is_redirected = str(copy), True, True
        task.at_return.append(lambda _: copy.unlink())
