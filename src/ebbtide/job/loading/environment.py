"""Packs the conda or virtual environment that `--environment` names, and puts links to it among a job's files.

Its files hold their own absolute paths, and so do programs that were built against it. So it is not relocated. The
job's directory has a link at its path, which leads to the host's copy: see `snapshot/stand_in.py`.
"""

import hashlib
import logging
import os
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO

from ebbtide.base.text import size_text, some_of
from ebbtide.job.api import JobError
from ebbtide.job.loading import shipping
from ebbtide.job.loading.own_folders import MACHINES, typed_path
from ebbtide.job.loading.whole_folder import Plan, size_of, way_to
from ebbtide.job.spec import ShippedEnvironment
from ebbtide.snapshot.setup import ENVIRONMENT

log = logging.getLogger(__name__)

MOST_BYTES = 32 << 30
_OF_CONDA_ITSELF = "pkgs", "envs"  # its downloads and its other environments, which a base environment holds
_OF_A_PYTHON = "lib", "lib64", "include"  # in its prefix, beside the folder of its program


@dataclass(frozen=True)
class Located:
    """An environment at its submitter's."""

    roots: tuple[Path, ...] = ()  # real paths: its own, and those of a virtual environment's Python
    links: tuple[Path, ...] = ()  # that lead to those

    def holds(self, path: Path) -> bool:
        return any(map(path.is_relative_to, self.roots))

    def activating(self, variables: Mapping[str, str]) -> dict[str, str]:
        """The variables that activating it would change. Its `bin` comes first, even if it is on PATH already."""
        if not self.roots:
            return {}
        root, search_path, changed = self.roots[0], variables.get("PATH", os.defpath), {}
        if Path(search_path.split(":")[0]).resolve() != root / "bin":
            changed["PATH"] = f"{root / 'bin'}:{search_path}"
        prefix = "VIRTUAL_ENV" if (root / "pyvenv.cfg").exists() else "CONDA_PREFIX"
        if not variables.get(prefix) or Path(variables[prefix]).resolve() != root:
            changed[prefix] = str(root)
        return changed


NO_ENVIRONMENT = Located()


@dataclass(frozen=True)
class Archive:
    spec: ShippedEnvironment
    file: IO[bytes]


Packing = Callable[[Located], Archive | None]  # an array gives all its jobs one archive


def locate(given: str) -> Located:
    """Raises `JobError`."""
    *links, root = way_to(typed_path(given))
    if not os.path.exists(root / "pyvenv.cfg") and not os.path.isdir(root / "conda-meta"):
        raise JobError(f"--environment {given} is no conda or virtual environment: it has no conda-meta or pyvenv.cfg")
    if _is_the_systems(root):
        raise JobError(f"--environment {given} belongs to each machine's system; make one elsewhere, as in your home")
    roots = [root]
    for python in [root / "bin/python"] if (root / "bin/python").exists() else []:
        *way, program = way_to(python)
        if not (program.is_relative_to(root) or _is_the_systems(program)):
            of_python = _folders_of_python(program)
            roots += of_python.roots
            links += [*way, *of_python.links]
    is_within = Located(tuple(roots)).holds
    roots = [one for one in roots if not is_within(one.parent)]
    return Located(tuple(roots), tuple(link for link in links if not (is_within(link) or _is_the_systems(link))))


def pack_software(located: Located) -> Archive | None:
    if not located.roots:
        return None
    paths = [path for root in located.roots for path in _names_in(root)]
    if (size := sum(map(size_of, paths))) > MOST_BYTES:
        raise JobError(f"{located.roots[0]} holds {size_text(size)}, and an environment may {size_text(MOST_BYTES)}")
    ends = {path.resolve() for path in filter(os.path.exists, filter(Path.is_symlink, paths))}
    if apart := sorted(str(end) for end in ends if not located.holds(end)):
        log.warning("The environment has links to files that every machine must have: %s", some_of(apart))
    file = tempfile.TemporaryFile()  # noqa: SIM115
    shipping.write_exactly(paths, file)
    size = file.tell()
    file.seek(0)
    sha256 = hashlib.file_digest(file, "sha256").hexdigest()
    return Archive(ShippedEnvironment(list(map(str, located.roots)), sha256, size), file)


def with_links(chosen: Plan, located: Located, own: Sequence[Path]) -> Plan:
    """`chosen` was made without the environment's folders."""
    if not located.roots:
        return chosen
    if inside := next(filter(located.holds, (chosen.home, *map(Path.resolve, own))), None):
        raise JobError(f"the job may change {inside}, so that cannot lie within its environment")
    links = {link: os.readlink(link) for link in located.links} | {one: f"{ENVIRONMENT}{one}" for one in located.roots}
    parents = {parent for link in links for parent in link.parents}
    above = {parent for parent in parents if not any(map(chosen.ships, (parent, *parent.parents)))}

    def stays(path: Path) -> bool:
        return not (located.holds(path) or path in links or path in parents)

    return replace(
        chosen,
        links=chosen.links | links,
        above=sorted(above.union(chosen.above)),
        placeholders={path: why for path, why in chosen.placeholders.items() if stays(path)},
        unlisted=[path for path in chosen.unlisted if not located.holds(path)],
        left_out=list(filter(stays, chosen.left_out)),
        environment=located.roots,
    )


def _folders_of_python(program: Path) -> Located:
    """A conda environment is whole. Any other prefix may be a home or `~/.local`, with much that is not Python's."""
    if ((prefix := program.parents[1]) / "conda-meta").is_dir():
        return Located((prefix,))
    ways = [way_to(folder) for folder in (program.parent, *(prefix / name for name in _OF_A_PYTHON)) if folder.is_dir()]
    roots = dict.fromkeys(way[-1] for way in ways if prefix in way[-1].parents)
    return Located(tuple(roots), tuple(dict.fromkeys(link for way in ways for link in way[:-1])))


def _names_in(root: Path) -> Iterator[Path]:
    def refuse(error: OSError) -> None:
        raise JobError(f"cannot ship {error.filename}: {error.strerror}")

    yield root
    left_out = _OF_CONDA_ITSELF if (root / "conda-meta").is_dir() else ()
    for parent, folders, files in os.walk(root, onerror=refuse):
        folders[:] = sorted(set(folders).difference(left_out if parent == str(root) else ()))
        for path in (Path(parent, name) for name in sorted(folders + files)):
            if not (path.is_symlink() or path.is_file() or path.is_dir()):
                raise JobError(f"cannot ship {path}: it is a pipe, a socket or a device")
            yield path


def _is_the_systems(path: Path) -> bool:
    return len(path.parts) < 2 or path.parts[1] in MACHINES
