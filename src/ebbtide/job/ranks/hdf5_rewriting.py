"""Has h5py follow the rules of `rewriting`. HDF5 cannot write over a file from its start and leave the rest whole."""

import os
import posixpath
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from ebbtide.job.ranks import removals
from ebbtide.job.ranks.rewriting import current, unshare


def wrap(h5py: Any) -> None:
    """A file that is kept is opened to append, and the build finds the datasets and groups that it would create."""
    initialize = h5py.File.__init__

    def open_file(file: Any, name: Any, mode: str = "r", *args: Any, **options: Any) -> None:
        is_hidden, rewrites = False, current()
        if rewrites and isinstance(name, str | os.PathLike):
            name = rewrites.stand_in(name, mode != "r" and (mode not in ("a", "r+") or not os.path.exists(name)))
        if mode != "r" and isinstance(name, str | bytes | os.PathLike):
            unshare(name)
            is_hidden = bool((build := removals.current()) and build.creates(removals.name_of(name)))
        if rewrites and is_hidden:
            rewrites.paths.add(os.path.realpath(os.fsdecode(name)))
            mode = "a"
        elif rewrites and mode in ("w", "a") and rewrites.keeps(name):
            rewrites.protect(name)
            mode = "a"
        elif rewrites and mode == "r":
            name = rewrites.hdf5_as_written(name, h5py.File)
        initialize(file, name, mode, *args, **options)

    def unless_present(create: Callable[..., Any]) -> Callable[..., Any]:
        def create_once(group: Any, name: Any, *args: Any, **options: Any) -> Any:
            rewrites = current()
            if not (rewrites and name and os.path.realpath(group.file.filename) in rewrites.paths and name in group):
                made = create(group, name, *args, **options)
                if rewrites and name:
                    rewrites.note_created(group.file.filename, posixpath.join(group.name or "", os.fsdecode(name)))
                return made
            if create.__name__ != "create_group":
                rewrites.leave_out(group.file.filename, partial(create_anew, group[name].name, args, options))
            return group[name]

        def create_anew(name: str, args: Any, options: Any, file: Any) -> None:
            attributes = dict(file.pop(name).attrs)
            create(file, name, *args, **options)
            file[name].attrs.update(attributes)

        return create_once

    def unless_found(change: Callable[..., Any]) -> Callable[..., Any]:
        def change_own(held: Any, *args: Any, **options: Any) -> Any:
            if rewrites := current():
                path, name = os.fsdecode(h5py.h5f.get_name(held._id)), h5py.HLObject(held._id).name
                is_attribute = isinstance(held, h5py.AttributeManager)
                is_there = name and (not is_attribute or (args[0] if args else options["name"]) in held)
                if is_there and rewrites.must_not_change(path, name):
                    args = tuple(one.copy() if isinstance(one, np.ndarray) else one for one in args)
                    return rewrites.leave_out(
                        path, lambda file: change(file[name].attrs if is_attribute else file[name], *args, **options)
                    )
            return change(held, *args, **options)

        return change_own

    h5py.File.__init__ = open_file
    for method in ("create_dataset", "create_group", "__setitem__"):
        setattr(h5py.Group, method, unless_present(getattr(h5py.Group, method)))
    for cls, methods in {
        h5py.Dataset: ("__setitem__", "resize", "write_direct"),
        h5py.AttributeManager: ("create", "modify"),
    }.items():
        for method in methods:
            setattr(cls, method, unless_found(getattr(cls, method)))
