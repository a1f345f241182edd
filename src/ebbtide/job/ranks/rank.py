"""A block's own variables as one object, a `Rank`, and the builder that makes ranks from a job's files."""

import contextvars
import copy
import gc
import importlib
import inspect
import marshal
import os
import secrets
import signal
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import cache, lru_cache, partial
from importlib.machinery import SourceFileLoader
from pathlib import PurePath
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.base import linux
from ebbtide.job.api import Job, JobError, count_blocks
from ebbtide.job.engine.fiber import IsolatedBlock, LiveBlock
from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.program import Program, lies_in
from ebbtide.job.loading.small_packages import is_blocks_file, shipped_libraries
from ebbtide.job.loading.user_code import is_own_installation, is_users_file
from ebbtide.job.params import same
from ebbtide.job.ranks import (
    absences,
    background,
    c_files,
    c_settings,
    compiled_mpi,
    construction,
    draws,
    emptied_files,
    exclusive,
    finalizers,
    fortran,
    heap,
    held_files,
    late_imports,
    library_loads,
    losses,
    memos,
    module_attributes,
    mpi_memory,
    native,
    objects,
    older_releases,
    packages,
    pydantic_models,
    registries,
    removals,
    renaming,
    resources,
    reworking,
    rewriting,
    saving,
    sharing,
    sources,
    sqlite_locks,
    temporary,
    temporary_objects,
    writers,
)
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.handle_settings import HandleSettings
from ebbtide.job.ranks.inheriting import InheritingRestorer
from ebbtide.job.ranks.inventory import CACHE, CONSTANT, Inventory, Item, checksum_of
from ebbtide.job.ranks.lifetimes import Lifetimes
from ebbtide.job.ranks.native_variables import NativeVariables
from ebbtide.job.ranks.older_restoring import OlderRestorer
from ebbtide.job.ranks.restoring import Restorer, TrustingRestorer
from ebbtide.job.ranks.saving import Saver
from ebbtide.job.ranks.settings import Settings, copy_of_context
from ebbtide.job.ranks.snapshot import LastSave
from ebbtide.job.ranks.work_space import WorkSpace, work_space_of
from ebbtide.job.spec import Variables
from ebbtide.job.values import Parts, dump_state, reloaded, stays_put

_NAMES_LOGGED = 12
_FIRST_BUILDS = 5  # the most tries
_COLLECT_BYTES = 64 << 20
_PASSING_ERRORS = (OSError, MemoryError)  # they say nothing of the variables, so the job keeps its checkpoints
_WILL_START_AGAIN = "The job will start again, and keep one size, if it"


class Rank:
    """One block's job object and its share of the process, which together are what an MPI rank owns.

    This base class never leaves its process, and so saves nothing. With no context, it shares its job object.
    """

    context: Context | None = None
    is_from_older_release = False  # it has gone on from a checkpoint that held no folders
    _is_entered = False

    def __init__(self, job: Job, index: int, count: int, context: Context | None = None) -> None:
        self.job, self.context = job, context
        self.block = LiveBlock(None, index, count)  # type: ignore[arg-type]  # the job may keep it, as `self.comm`
        self.contextvars = contextvars.copy_context()  # where NumPy and `decimal` keep their settings
        self.saved_bytes = 0  # of its variables, when they last travelled
        self.overhead_s = 0.0  # the part of `make_cache` that was not the job's own code
        self.lost: list[losses.Lost] = []  # what stands for the variables that its last restore could not bring back

    @property
    def descriptors(self) -> set[int]:
        """Those that its build has opened."""
        return set()

    def texts(self) -> set[str]:
        """The strings and paths that its build has left in variables."""
        return set()

    @contextmanager
    def entered(self) -> Iterator[None]:
        if not (context := self.context):
            yield
            return
        former, outer_mode, is_nested = process.current, c_settings.float_mode(), self._is_entered
        try:
            context.enter()
            if not is_nested:
                c_settings.set_float_mode(context.float_mode)
            self._is_entered = True
            yield
        finally:
            context.float_mode, self._is_entered = c_settings.float_mode(), is_nested
            if not is_nested:
                c_settings.set_float_mode(outer_mode)
            former.enter()

    def __del__(self) -> None:
        if self.context:
            finalizers.drop(self.context, vars(self))

    def make_constant(self) -> Any:
        with self.entered():
            return self.contextvars.run(self.job.constant, IsolatedBlock(self.block.index, self.block.count, None))

    def make_constant_and_save(self) -> tuple[Any, bytes]:
        """Also returns the variables, if another build would not have them so when it calls the cache hook."""
        return self.make_constant(), b""

    def restore_before_cache(self, data: memoryview) -> None:
        """Takes the variables from `make_constant_and_save`."""

    def make_readable(self, state: Any) -> Any:
        """A state that views a library's static variables is copied while those are the block's own."""
        arrays = (part for part in saving.state_parts(state) if isinstance(part, np.ndarray))
        if not self.context or not native.libraries() or all(map(stays_put, arrays)):
            return state
        with self.entered():
            return reloaded(dump_state(state))

    def make_cache(self, constant: Any) -> Any:
        with self.entered():
            block = IsolatedBlock(self.block.index, self.block.count, constant)
            self._cache = self.contextvars.run(self.job.cache, block)  # kept, to be freed with the rest
            return self._cache

    def save(self, state: Any, cache: Any) -> Parts:
        """The block's variables. Large arrays are views, good only until the block next runs."""
        return []

    def restore(self, data: memoryview, state: Any, cache: Any, inherits: Variables | None) -> tuple[Any, Any]:
        """Returns the state and the cache to go on with. `inherits` is set if another job has saved the variables."""
        return state, cache

    def follow_files(self, data: memoryview, is_own: Callable[[str], bool]) -> None:
        """Renames, removes and closes the build's open files as the saved block had. Call it before its files come.

        `is_own` tells that no other block needs a file.
        """

    def restore_without_variables(self) -> None:
        """The block goes on from a checkpoint of an older release. Raises JobError if it needs its variables."""

    def check_result(self) -> None:
        """Its last hook has run. Raises LostError if that has needed what such a checkpoint lacked."""

    @property
    def may_be_built_ahead(self) -> bool:
        """Whether another worker may build the block while it still runs here."""
        return True

    def close(self) -> None:
        """The block has been saved, and is about to leave."""


class Ranks:
    """Builds the ranks of a job. The subclasses give each block its own variables.

    This base class gives every block the same job object, which is right only if the job changes nothing but its state.
    """

    def __init__(self, job: Job) -> None:
        self.job, self.blocks = job, count_blocks(job)
        self.build_s = 0.0  # how long the import and the constructor last took

    def build(self, index: int, again: bool) -> Rank:
        """`again` says that the block has run before, here or elsewhere. Raises JobError."""
        return Rank(self.job, index, self.blocks)

    def may_repeat(self, error: BaseException) -> bool:
        """Whether a build that has failed may have done so because of what other builds did to its files."""
        return False


class MovableRank(Rank):
    """A block that is built from the job's files, and can be saved and restored."""

    context: Context

    def __init__(
        self, ranks: "ProgramRanks", index: int, again: bool, seeds: draws.Seeds | None = None, as_former: bool = False
    ) -> None:
        context = self.context = Context(ranks.first_context, ranks.owns, index, ranks.blocks)
        self.again, self._ranks = again, ranks
        self._stages = self._slices = 0  # of its build; there are more of the second if it gave way to other blocks
        self.removals = removals.Removals(top := f"{absences.top}/", rewriting.is_as_shipped, again)
        failed, ranks.failed = ranks.failed.added() if ranks.failed else {}, None
        self.removals.clear_away((ranks.leftovers if index == 0 else {}) | absences.left_behind.get(index, {}) | failed)
        self.removals.lend_shipped()
        self.rewrites = rewriting.Rewrites(top)
        self.removals.replaces = self.rewrites.replaces
        self.removals.before_program = self.rewrites.stand_ins.write_through
        if again:
            self.rewrites.protect_others(self.removals.made)
        if "TMPDIR" in os.environ:  # or the process has no supervisor to remove it
            temporary.give_folder(context)
        self._built = Inventory(context.modules, str(ranks.program.folder), context.temporary)
        self._saved_files: list[str] = []
        self._inodes: dict[int, int | None] = {}  # of the build's descriptors, whose numbers others may get later
        self._allocator_calls = AllocatorCalls()
        self._resources: list[Any] = []
        self._last_save, self._lifetimes = LastSave(self._built), Lifetimes(self._built)
        self._lacks_variables = False  # it once went on without them, which is right only if they never change
        self._hidden_memory: set[str] | None = None  # that release 0.4.0 had saved. No other may change.
        self._start = draws.Start(draws.record(context, seeds or {}), {})
        variables, drawn = copy_of_context(contextvars.copy_context()), process.entropy_draws
        with self._building():
            job = variables.run(ranks.construct, as_former)
        super().__init__(job, index, ranks.blocks, context)
        self.contextvars = variables
        self._built.has_drawn = drawn != process.entropy_draws or sources.seeds_from_clock(context.modules.values())
        self._defaults = ranks.defaults_of(job)
        self._list_variables()

    def _list_variables(self) -> None:
        with self.entered():
            self._built.add_modules()
            self._built.add([("self", self.job), ("builtins", self.context.builtins)])
        self._list_resources()

    def _list_resources(self) -> None:
        self._resources = [item.obj for item in self._built.items.values() if item.kind is objects.Kind.HANDLE]

    def _handles(self) -> dict[str, Any]:
        found = {item.path: item.obj for item in self._built.items.values() if item.kind is objects.Kind.HANDLE}
        return found | self._settings.handlers()

    def _has_hook(self, name: str) -> bool:
        return getattr(getattr(self.job, name), "__func__", None) is not getattr(Job, name)

    def make_constant_and_save(self) -> tuple[Any, bytes]:
        may_differ = self._built.has_drawn and self._has_hook("cache")
        if not may_differ and not self._has_hook("constant"):
            return None, b""
        began = time.perf_counter()
        self._note_surroundings()
        self._built.trust(large_values=not self._built.has_drawn)
        before = b"" if may_differ else b"".join(self.save(None, None))
        began -= time.perf_counter()
        constant = self.make_constant()
        began += time.perf_counter()
        after = b"".join(self.save(None, None))
        self._count_as_built()
        self.overhead_s += time.perf_counter() - began
        return constant, b"" if after == before else after

    def restore_before_cache(self, data: memoryview) -> None:
        self._note_surroundings()
        self._restore(TrustingRestorer(self._built, data, self.block, None, None), None)  # a later restore checks
        self._count_as_built()

    def _count_as_built(self) -> None:
        """Takes the variables as they are now for those that the constructor left."""
        late_imports.listen(self.context, None)
        self._built = self._built.successor()
        self._last_save, self._lifetimes = LastSave(self._built), Lifetimes(self._built)
        self._list_variables()

    @property
    def descriptors(self) -> set[int]:
        return {descriptor for descriptor, inode in self._inodes.items() if writers.inode_of(descriptor) == inode}

    def _note_descriptors(self, own: set[int]) -> None:
        """They may just have been closed, or have come to stand for other files."""
        self._inodes = {one: inode for one in own if (inode := writers.inode_of(one)) is not None}

    @property
    def may_be_built_ahead(self) -> bool:
        return not self.removals.elsewhere.is_in_use

    def texts(self) -> set[str]:
        values = (one for item in self._built.items.values() for one in (item.obj, *(item.first or {}).values()))
        return {str(one) for one in values if issubclass(type(one), str | PurePath)}

    @contextmanager
    def _building(self) -> Iterator[None]:
        @contextmanager
        def while_current() -> Iterator[None]:
            before, self._slices = linux.open_descriptors(), self._slices + 1
            rewrites = self.rewrites.in_force() if self.again else nullcontext()
            self.removals.has_given_way = self._slices > self._stages
            own = self.descriptors
            with (
                writers.around_build(),
                resources.reproducible_memory(),
                self._allocator_calls.watching(),
                rewrites,
                self.removals.in_force(),
                c_files.diverted(),
            ):
                yield
            self._built.descriptors |= (opened := linux.open_descriptors() - before)
            self._note_descriptors(own | opened)

        self._stages += 1
        sqlite_locks.take_again()
        if native.has_libraries():
            heap.Heap().clear_free_memory()
        self.context.set_while_current(while_current)
        try:
            with self.entered():
                yield
                compiled_mpi.raise_if_refused()
                native.find_libraries(self._ranks.owns_library)
                self.context.capture()
        except BaseException:
            self._end_build()
            self.removals.mark_remade()
            self._ranks.failed = self.removals
            raise
        finally:
            self.context.set_while_current(nullcontext)
            mpi_memory.unlink_shared_memory()

    def _end_build(self) -> None:
        own = self.descriptors
        self.rewrites.close()
        self.removals.close()
        self._note_descriptors(own)
        self._ranks.destroyed += self.removals.destroyed()

    def make_cache(self, constant: Any) -> Any:
        built, context, cache, began = self._built, self.context, None, time.perf_counter()
        with self.entered():
            built.add([(CONSTANT, constant)])
            if self._has_hook("cache"):
                context.capture()
                before, drawn = built.snapshot(), (self._generators(), process.entropy_draws)
                with self._building():
                    began -= time.perf_counter()
                    cache = super().make_cache(constant)
                    began += time.perf_counter()
                built.add_modules()
                built.add_changes(before)
                del before
                built.add([(CACHE, cache)], reproducible=drawn == (self._generators(), process.entropy_draws))
            if self._slices <= self._stages:
                self.rewrites.note_written()
            self._end_build()
            self.removals.note_built()
            writers.after_build(self.block.index, self.again)
            if self.removals.has_started_program or native.has_libraries():
                emptied_files.watch()
                emptied_files.add_patterns(self.removals.endangered)
                for descriptor, path in writers.open_descriptors("").items():
                    emptied_files.add(path if descriptor in built.descriptors else "")
            self._note_surroundings()
            self._lifetimes.let_go()
        sqlite_locks.take_again()
        draws.conclude(context, self._start, self._first_generators)
        self.overhead_s += time.perf_counter() - began
        return cache

    def _note_surroundings(self) -> None:
        """Saves count changes to these from now on."""
        built, context = self._built, self.context
        late_imports.listen(context, self._list_import)
        with self.entered():
            self._first_options = packages.changes()
            context.capture()
            arrays = {item.path: item.obj for item in built.items.values() if isinstance(item.obj, np.ndarray)}
            self._native = NativeVariables(context, built.pointers, built.arrays(), arrays, self._allocator_calls)
            built.release_texts(self._native.points_into)
            built.native_spans, built.native_carries = self._native.spans, self._native.carries
            self._first_c_settings = c_settings.read()
            self._first_environ, self._first_generators = context.environ, self._generators()
            self._settings = self.contextvars.run(Settings)
            self._late_modules: list[str] = []
            self._first_files = temporary.checksums(context.temporary)
            self._handle_settings = HandleSettings(handles := self._handles())
            self._held_files = held_files.HeldFiles(self.descriptors, handles, self.removals.order)
            self._list_resources()

    def _list_import(self) -> list[Item]:
        """Lists the modules that a hook has imported. When it did so may have decided their values."""
        self.context.capture()
        names = {id(module): name for name, module in self.context.modules.items()}
        with self._lifetimes.whole():
            items = self._built.add_modules()
        for item in items:
            item.is_late = True
            self._late_modules += [names[id(item.obj)]] if id(item.obj) in names else []
        return items

    def _generators(self) -> dict[str, list[bytes]]:
        images = self.context.images.items()
        return {name: image for name, image in images if not isinstance(process.regions.get(name), native.Library)}

    def save(self, state: Any, cache: Any) -> Parts:
        context = self.context
        with self.entered(), self._lifetimes.whole():
            background.wait()
            rewriting.refuse_changed_links()
            self._check_hidden_memory()
            emptied_files.search()
            context.capture()
            for item in self._list_import():  # it went unnoticed, so the hook may have changed them since
                item.checksum = item.members = None
                item.changed = dict.fromkeys((item.first or {}).keys() - item.kept, ...)
            settings, files = self._current_settings(), temporary.changes(context.temporary, self._first_files)
            roots = [*context.modules.values(), self.job, context.builtins]
            # Settings are read afresh each time, so they are compared by value, if they are plain data.
            surroundings = checksum_of([self._late_modules, sys.path, settings]) if not files else None
            watched = [*roots, cache, surroundings]
            if saved := self._last_save.if_current(watched, state):
                return [saved]
            parts, is_self_contained = self._save_afresh(state, files, roots, cache, settings)
            if self._lacks_variables:
                changed = *self._built.changed_paths(), *settings["native"], *settings["drawn"]
                self._refuse_any(older_releases.without_work_space(changed, self._work_space(), self.job, state))
            can_be_used_again = is_self_contained and surroundings and not self._lifetimes.has_mortals
            self._last_save.replace(parts, watched if can_be_used_again else None)
        return parts

    def _current_settings(self) -> dict[str, Any]:
        context, generators = self.context, self._generators()
        environ = {
            os.fsdecode(key): context.environ.get(key) and os.fsdecode(context.environ[key])
            for key in {key for key, _ in self._first_environ.items() ^ context.environ.items()}
        }
        return {
            "lacks_variables": self._lacks_variables,
            "older": self.is_from_older_release,
            "defaults": self._defaults,
            "start": (self._start.seeds if self._built.has_drawn else {}, self._start.generators),
            "generators": generators,
            "drawn": self._drawn(),
            "spare_normal": context.spare_normal,
            "environ": environ,
            "first_environ": self._environ_as_built(environ),
            "c": dict(sorted(c_settings.read().items() - self._first_c_settings.items())),
            "folders": renaming.hidden(self._built.folders),
            "held_files": self._held_files.save(handles := self._handles(), self._built.folders),
            "handles": self._handle_settings.save(handles),
            "elsewhere": self.removals.elsewhere.save(),
            "built_files": self.removals.local_names(),
            "changed_files": self.removals.changed_since(),
            "sizes": emptied_files.sizes_for(self.block.index),
            "removed": self.removals.removed_since(),
            "packages": (options := packages.changes()),
            "options_as_built": [
                path for path, value in options.items() if self._first_options.get(path, ...) == value
            ],
            "float_mode": c_settings.float_mode(),
            "signals": context.signals,
            "directory": context.directory,
            "native": self._native.save(),
            "c_positions": self._native.save_positions(),
            "python": self.contextvars.run(self._settings.save, self._built.items),
        }

    def _save_afresh(
        self, state: Any, files: dict[str, temporary.Entry], roots: list[Any], cache: Any, settings: dict[str, Any]
    ) -> tuple[Parts, bool]:
        """Returns the saved variables, and `Saver.is_self_contained`."""
        variables = self._late_modules, files, roots, cache, settings
        try:
            while True:
                try:
                    parts = (saver := Saver(self._built, state)).save(*variables)
                    if saver.needs_second_pass:
                        parts = (saver := Saver(self._built, state, saver.aliases)).save(*variables)
                    break
                except RecursionError:
                    if self._built.has_long_chains:
                        raise
                    self._built.has_long_chains = True
        except _PASSING_ERRORS as error:
            writers.note_failure(getattr(error, "errno", 0))
            raise JobError(f"block {self.block.index} cannot save {saver.where}: {error!r}") from error
        except (Exception, losses.LostError) as error:
            self._ranks.warn(f"{(why := f'{saver.where} cannot be saved ({error!r})')}. {_WILL_START_AGAIN} moves")
            return saving.unsaved(why), False
        self._resources, self.saved_bytes = saver.resources, sum(map(len, parts))
        self._saved_files = temporary.changed_paths(files)
        for loss in saver.lost:
            self._ranks.warn(f"{losses.explain_loss(loss)}. {_WILL_START_AGAIN} uses it after that")
        for patch in settings["native"].values():
            if isinstance(patch, str):
                self._ranks.warn(f"{patch}. {_WILL_START_AGAIN} moves")
        return parts, saver.is_self_contained

    def restore(self, data: memoryview, state: Any, cache: Any, inherits: Variables | None) -> tuple[Any, Any]:
        if inherits == "new":
            return state, cache
        for path in self._ranks.destroyed if not inherits else ():
            loss = losses.LostError(f"a program that the job's build starts has emptied or removed {path} once more")
            raise JobError(f"block {self.block.index} could not be restored: {loss}") from loss
        if not inherits:
            self.follow_files(data, self.removals.is_own)
        self._held_files.share_unnamed()
        arguments = self._built, data, self.block, state, cache
        plain = OlderRestorer if data[0] < 3 else Restorer
        with self.entered(), self._lifetimes.whole():
            restorer = InheritingRestorer(inherits, *arguments) if inherits else plain(*arguments)
            self._restore(restorer, inherits)
            if not inherits:
                self._lifetimes.retire_all_but(restorer.paths_used)
            if type(restorer) is OlderRestorer and native.has_libraries():
                self._hidden_memory = self._native.changed_hidden_memory()
        sqlite_locks.take_again()
        self.saved_bytes = len(data)
        return restorer.state, restorer.cache

    def follow_files(self, data: memoryview, is_own: Callable[[str], bool]) -> None:
        saved = saving.held_files_in(data)
        try:
            with self.entered(), writers.own_work():
                own = self.descriptors
                self._held_files.follow(saved, self._handles(), self._built.folders, is_own)
                self._note_descriptors(own)
        except (OSError, losses.LostError) as error:
            text = f"block {self.block.index} could not be restored: {error}"
            raise JobError(text) from losses.LostError(text)

    def _restore(self, restorer: Restorer, inherits: Variables | None) -> None:
        context, self._last_save = self.context, LastSave(self._built)
        with self.entered():
            try:
                if restorer.version < 3 and self._native.has_more_to_read():
                    raise older_releases.not_saved("the position in a file that compiled code is reading")
                settings = self.contextvars.run(restorer.restore, self._import)
                if not inherits and (loss := emptied_files.loss_since(settings.get("sizes", {}))):
                    raise losses.LostError(loss)
                self._handle_settings.restore(settings.get("handles", {}), self._handles(), bool(inherits))
            except (Exception, objects.LostError) as error:
                where = f"block {self.block.index} could not be restored"
                if isinstance(error, JobError | losses.LostError):
                    raise JobError(f"{where}: {error}") from error
                failure = JobError.caused_by(error, where)
                if inherits or isinstance(error, _PASSING_ERRORS):
                    raise failure from error
                raise failure from losses.LostError(f"{where}: {error!r}")
            self.lost += restorer.losses
            start = draws.Start(*settings.get("start", ({}, {})))
            if not inherits and type(restorer) is Restorer:
                self._start = start
            self._lacks_variables = not inherits and settings.get("lacks_variables", False)
            self.is_from_older_release = settings.get("older", restorer.version < 3)
            context.install_builtins()
            taken = settings["drawn"] if inherits else settings["generators"]
            for name in taken:
                process.start_swapping(name)
            for key, value in settings["environ"].items():
                os.environ.pop(key, None) if value is None else os.environ.update({key: os.fsdecode(value)})
            options, as_built = settings.get("packages", {}), settings.get("options_as_built", ())
            packages.restore({path: value for path, value in options.items() if not inherits or path not in as_built})
            if not inherits:  # another block of this process may have set some before this one was built
                self._first_options = {path: options[path] for path in as_built}
            if changed := settings.get("c"):
                process.must_swap = True
                c_settings.change(c_settings.read(), changed)
            if not inherits:
                self.removals.changed.update(settings.get("changed_files", ()))
                if type(restorer) is Restorer:
                    self.removals.note_first_names(settings.get("built_files", []))
                    self.removals.elsewhere.follow(*settings.get("elsewhere", ({}, ())))
                    self.rewrites.stand_ins.write_through(self.removals.changed)
                    self.rewrites.stand_ins.discard()
                self.removals.remove_again(settings.get("removed", []))
                c_settings.set_float_mode(settings.get("float_mode", c_settings.float_mode()))
                if settings["directory"] != context.directory and os.path.isdir(settings["directory"]):
                    os.chdir(settings["directory"])
                for number, handler in settings["signals"].items():
                    signal.signal(number, handler)
            if inherits:  # its streams are at the ends of their files, whose headings may be longer now
                settings["python"].pop("positions", None)
            self.contextvars.run(self._settings.restore, settings["python"])
            renamed = renaming.Renaming(settings.get("folders", {}), self._built.folders)
            restorer.state = renamed.in_state(restorer.state)
            try:
                self._native.restore(settings["native"], inherits)
                self._native.restore_positions(settings.get("c_positions"), inherits)
                for holder, memory in self._native.memories() if settings["native"] else ():
                    renamed.in_memory(memory, holder)
            except (JobError, losses.LostError) as error:
                cause = None if inherits else losses.LostError(str(error))
                raise JobError(f"block {self.block.index} could not be restored: {error}") from cause
            context.capture()
            context.images |= {name: settings["generators"][name] for name in taken}
            context.spare_normal = settings["spare_normal"]
            context.install()
            self._first_generators = {
                name: one for name, one in self._generators().items() if name not in settings["drawn"]
            }
        if isinstance(restorer, InheritingRestorer):
            restorer.doubt_generators({name: start.generators.get(name) for name in taken})
            build = partial(self._build_with, start.seeds or self._start.seeds)
            restorer.settle_doubts(self._start, build, self._ranks.new_params, self._ranks.has_same_code)
            if self._ranks.new_params or not self._ranks.has_same_code:
                self._settle_changes(restorer, settings, start.seeds or self._start.seeds)
            self._ranks.report("worked out again from the new parameters", restorer.reworked)
            others = [*settings["environ"], *settings["native"], *(f"the generator of {name}" for name in taken)]
            self._ranks.report("taken from the saved job, in which they had changed", restorer.taken + others)
            self._ranks.report("built anew, though the saved job had changed them", restorer.left)
            for name, former in settings.get("defaults", {}).items():
                if (now := self._defaults.get(name, former)) != former:
                    self._ranks.warn(f"the default of {name} was {former} in the saved job, and is {now} in this one")

    def _settle_changes(self, restorer: InheritingRestorer, settings: dict[str, Any], seeds: draws.Seeds) -> None:
        """Sees that what the block has taken from another job hides no new parameter and no edit."""
        with ExitStack() as stack:
            trial = cache(lambda as_former: stack.enter_context(self._trial(seeds, as_former)))

            def work_out(as_former: bool, holder: str, label: Any) -> Any:
                with suppress(Exception):  # the job's code needs more than a build has
                    rank, block = trial(as_former)
                    with rank.entered():
                        value = rank.contextvars.run(reworking.work_out, rank._built, block, holder, label)
                    return value if reworking.is_plain(value) else ...
                return ...

            def built_with(as_former: bool) -> Inventory | None:
                with suppress(JobError):  # the new code needs other parameters
                    return trial(as_former)[0]._built
                return None

            def is_as_before(name: str) -> bool:
                return bool(built_with(True)) and trial(True)[0]._environ_as_built([name]) == self._environ_as_built(
                    [name]
                )

            if (first := settings.get("first_environ")) is None and settings["environ"] and self._ranks.new_params:
                first = trial(True)[0]._environ_as_built(settings["environ"])
            restorer.settle_environment(first or {}, self._environ_as_built(settings["environ"]), is_as_before)
            restorer.settle_derived(self._ranks.new_params, self._ranks.has_same_code, work_out, built_with)
            restorer.settle_unchanged(self.block.index, self.block.count, built_with)

    def _environ_as_built(self, names: Iterable[str]) -> dict[str, bytes | None]:
        """None for a value that the build has not set, or that has one of the block's own folders in it."""
        found, folders = dict[str, bytes | None](), list(map(os.fsencode, self._built.folders.values()))
        for name in names:
            value = self._first_environ.get(key := os.fsencode(name))
            is_given = value == self._ranks.first_context.environ.get(key)
            found[name] = None if is_given or any(folder in (value or b"") for folder in folders) else value
        return found

    @contextmanager
    def _trial(self, seeds: draws.Seeds, as_former: bool) -> Iterator[tuple["MovableRank", IsolatedBlock]]:
        """Builds the block once more, only to see how it would have started with those seeds and parameters."""
        trial = MovableRank(self._ranks, self.block.index, again=True, seeds=seeds, as_former=as_former)
        block = IsolatedBlock(self.block.index, self.block.count, trial.make_constant_and_save()[0])
        block.cache = trial.make_cache(block.constant)
        trial._lifetimes.take_back()
        with closing(trial):
            yield trial, block

    def _build_with(self, seeds: draws.Seeds, as_former: bool) -> tuple[Inventory, draws.Start]:
        with self._trial(seeds, as_former) as (trial, _):
            return trial._built, trial._start

    def restore_without_variables(self) -> None:
        self._lacks_variables = self.is_from_older_release = True
        with self.entered(), self._lifetimes.whole():
            self._refuse_any(older_releases.assigned_variables(self._built, self._work_space()))
            self._refuse_any(older_releases.read_from_cache(self._built))

    def check_result(self) -> None:
        self._check_hidden_memory()
        if self._lacks_variables:
            self.context.capture()
            for name in sorted(set(self._drawn()) - (work := self._work_space()).names - work.seeded_by_result):
                raise older_releases.loss_of(name)

    def _check_hidden_memory(self) -> None:
        if self._hidden_memory is not None:
            for name in sorted(self._native.changed_hidden_memory() - self._hidden_memory):
                loss = older_releases.not_saved(f"the memory behind {name}")
                raise JobError(f"block {self.block.index} cannot go on: {loss}") from loss

    def _drawn(self) -> list[str]:
        return [name for name, now in self._generators().items() if now != self._first_generators.get(name)]

    def _work_space(self) -> WorkSpace:
        return work_space_of(tuple(sources.trees(self._built.own.values())))

    def _refuse_any(self, changed: Iterable[str]) -> None:
        for variable in changed:
            loss = older_releases.loss_of(variable)
            raise JobError(f"block {self.block.index} cannot go on: {loss}") from loss

    def _import(self, names: list[str]) -> None:
        for name in names:
            importlib.import_module(name)
        self._list_import()

    def close(self) -> None:
        self._ranks.left_bytes += sum(array.nbytes for array in self._built.arrays())
        with self.entered():
            self._end_build()
            background.wait()
            for resource in self._resources if self.saved_bytes else ():
                temporary_objects.keep_file(resource)
            for resource in (*self._resources, *self.context.own_handlers(self._ranks.first_context)):
                if id(resource) not in objects.shared:  # the blocks that stay may still use it
                    resources.close(resource)
            fortran.units_of(self.context).close()
        self.removals.elsewhere.close()
        emptied_files.forget(self.block.index)
        registries.forget(self.context)
        writers.abandon(self.descriptors)
        temporary.remove(self._saved_files)


class ProgramRanks(Ranks):
    """Imports the job's modules and runs its constructor for each block. The program's context must stay entered.

    The first block is built at once, before its number is known. `blocks` is what the job was submitted with, if any.
    `former` are the parameters of the job that it starts from, if they differ.
    """

    def __init__(
        self,
        program: Program,
        params: Mapping[str, Any],
        blocks: int | None = None,
        former: Mapping[str, Any] | None = None,
        has_same_code: bool = False,
    ) -> None:
        self.program, self._params, self.blocks = program, params, blocks or 1
        self.has_same_code = has_same_code  # as that job
        former = params if former is None else former
        self._former_params = {name: value for name, value in former.items() if name in params}
        self.new_params = [
            name
            for name, value in params.items()
            if name not in former or not (former is params or same(former[name], value))
        ]
        self.folder = f"{program.folder.resolve()}/"
        self.left_bytes = 0  # in the arrays of blocks that have left since the last garbage collection
        self.leftovers: dict[str, removals.Version] = {}  # of the first build, if that was discarded
        self.destroyed: list[str] = []  # the files elsewhere that a rebuild could not keep from a program
        self.failed: removals.Removals | None = None  # of the last build that has failed
        self._vanished = 0
        self._warned: set[str] = set()
        shipped_libraries.extend(program.folder.rglob("*.so"))
        self.first_context = process.start(swap_all=False)
        adapt_libraries()
        resources.wrap_open()
        registries.watch()
        emptied_files.began_ns()
        exclusive.begin()
        rewriting.note_shipped(self.folder)
        self._spare: MovableRank | None = self._build_first()
        self.job, self.blocks = self._spare.job, count_blocks(self._spare.job)
        if blocks not in (None, self.blocks):
            raise JobError(f"the job has {self.blocks} blocks, but was submitted with {blocks}")

    def _build_first(self) -> MovableRank:
        """It passes for block 0's on every worker, so several may clash over that block's files elsewhere."""
        number = 0
        while True:
            rank, began = MovableRank.__new__(MovableRank), time.monotonic()
            try:
                MovableRank.__init__(rank, self, 0, again=True)
                if rank.context.asked_rank:  # so it will be discarded
                    rank.removals.mark_remade()
                return rank
            except JobError as error:
                if not self.may_repeat(error):
                    number += 1
                    if number == _FIRST_BUILDS or not (rank.context.asked_rank and rank.removals.has_written_elsewhere):
                        raise
            self.leftovers = {path: removals.version_of(path) for path in rank.removals.leftovers()}
            del rank
            finalizers.free_dropped()
            gc.collect()
            rewriting.note_first_build()
            time.sleep(secrets.SystemRandom().uniform(0, number * min(0.1 + time.monotonic() - began, 1)))

    def may_repeat(self, error: BaseException) -> bool:
        """A block's owner may have removed what another rebuild had made, just as this one came to use it."""
        if not self.failed:
            return False
        if isinstance(cause := exclusive.os_error_behind(error), FileNotFoundError) and self.failed.again:
            path = removals.name_of(cause.filename)
            if not removals.is_workers(path) if path else self.failed.has_written_elsewhere:
                self._vanished += 1
                return self._vanished % _FIRST_BUILDS != 0
        return exclusive.learn_from(error)

    def _construct(self, index: int, again: bool) -> MovableRank:
        while True:
            try:
                return MovableRank(self, index, again)
            except JobError as error:
                if not exclusive.learn_from(error):
                    raise

    def build(self, index: int, again: bool) -> MovableRank:
        spare, self._spare = self._spare, None
        has_held_back = spare and (spare.rewrites.paths or spare.removals.spared)
        if spare and not spare.context.asked_rank and (again or not has_held_back):
            spare.again, spare.block = again, LiveBlock(None, index, self.blocks)  # type: ignore[arg-type]
            spare.removals.again = again
            spare.context.index, spare.context.count = index, self.blocks
            return spare
        if spare:
            found = spare.removals.leftovers()
            if not spare.context.asked_rank:
                spare.removals.mark_remade()
            spare.close()
            self.leftovers = {path: removals.version_of(path) for path in found}
            if index == 0 and not again and not sharing.results:  # a call of `once` would not be made again
                with writers.own_work():
                    rewriting.reset_shipped_modes()
        spare = None
        if not again:
            self.destroyed.clear()
        finalizers.free_dropped()
        if self.left_bytes > _COLLECT_BYTES or self.failed:  # a module and its functions refer to each other
            self.left_bytes = 0
            gc.collect()
        rank = self._construct(index, again)
        if rank.job.blocks != self.blocks:
            raise JobError(f"the job has {self.blocks} blocks when built once, and {rank.job.blocks} the next time")
        return rank

    def construct(self, as_former: bool = False) -> Job:
        began = time.perf_counter()
        with construction.unrecorded():
            job = self.program.build(copy.deepcopy(self._former_params if as_former else self._params))
        for number in (signal.SIGINT, signal.SIGTERM):  # they must end the worker: a handler could stop a step halfway
            signal.signal(number, signal.SIG_DFL)
        self.build_s = time.perf_counter() - began
        return job

    def defaults_of(self, job: Job) -> dict[str, str]:
        """The values of the parameters that the job was not given, as text."""
        parameters = inspect.signature(type(job)).parameters.values()
        defaults = {one.name: one.default for one in parameters if one.name not in self._params}
        return {name: f"{value!r:.100}" for name, value in defaults.items() if checksum_of(value)}

    def owns(self, module: ModuleType) -> bool:
        file = vars(module).get("__file__") if isinstance(module, ModuleType) else ""
        if file is None:  # the job's `__main__`, or a package that is a mere folder
            places = getattr(vars(module).get("__spec__"), "submodule_search_locations", None) or ()
            return module.__name__ == "__main__" or any(is_blocks_file(f"{place}/") for place in places)
        return lies_in(module, self.program.folder) or (bool(file) and is_blocks_file(file))

    def owns_library(self, path: str) -> bool:
        return path.startswith(self.folder) or is_own_installation(path)

    def warn(self, text: str) -> None:
        if text not in self._warned:
            self._warned.add(text)
            print(f"ebbtide: {text}", file=sys.stderr)

    def report(self, what: str, names: list[str]) -> None:
        if names:
            more = f" and {len(names) - _NAMES_LOGGED} more" if len(names) > _NAMES_LOGGED else ""
            self.warn(f"these variables are {what}: {', '.join(names[:_NAMES_LOGGED])}{more}")


@cache
def adapt_libraries() -> None:
    """Called once `process` has started, in any process whose blocks have contexts."""
    memos.replace_lru_cache()
    late_imports.install()
    SourceFileLoader.source_to_code = _compiling_once(SourceFileLoader.source_to_code)  # type: ignore[method-assign]
    after_import("numba", sharing.adapt_numba)
    after_import("pydantic.fields", pydantic_models.adapt)
    library_loads.watch()
    module_attributes.install()


def _compiling_once(compile_source: Callable[..., Any]) -> Callable[..., Any]:
    """Where Python writes no bytecode files, it would compile the user's modules for each block.

    Each block gets a copy, since the interpreter specialises code for the globals and classes that it has met.
    """
    compiled = lru_cache(maxsize=1024)(lambda data, path: marshal.dumps(compile_source(None, data, path)))

    def source_to_code(loader: Any, data: Any, path: Any, *args: Any, **options: Any) -> Any:
        plain = type(data) is bytes and type(path) is str and not args and not options and is_users_file(path)
        return marshal.loads(compiled(data, path)) if plain else compile_source(loader, data, path, *args, **options)

    return source_to_code
