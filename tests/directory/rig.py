"""A job's workers, with their real directories and store. The test itself makes the ranks' calls, as a tracer would."""

import fcntl
import hashlib
import io
import itertools
import os
import stat
from pathlib import Path

from ebbtide.directory.job_directory import JobDirectory, Site
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.snapshot.file_events import END, Create, Remove, Rename, SetAttributes, Write
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.marks import mark_regardless
from ebbtide.store.trees import files_to_fetch

ANEW = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
FOLDERS = {"shared": "one", "private": "each", "unsaid": None}
APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND


class Calls:
    """One rank's system calls. With no `files`, nobody is told of them."""

    def __init__(self, cwd, files=None):
        self.cwd, self.files = str(cwd), files
        self.late = None  # if a list, each call is told of and then put here, as if its machine were paused just then

    def _call(self, event, run):
        after = self.files and self.files.before(event)
        if self.late is not None:
            self.late.append(run)
            raise InterruptedError
        try:
            result = run()
        except OSError as error:
            after and after(-error.errno)
            raise
        after and after(result or 0)
        return result

    def _whole(self, name):
        return os.path.realpath(os.path.join(self.cwd, name))

    def _last(self, name):
        return os.path.join(self._whole(os.path.dirname(name)), os.path.basename(name))

    def open(self, name, flags):
        path = self._whole(name)
        event = None
        if flags & os.O_CREAT and not os.path.lexists(path):
            event = Create(path, empties=bool(flags & os.O_TRUNC and not flags & os.O_EXCL))
        elif os.path.isfile(path) and flags & os.O_TRUNC:
            event = Write(path, path, 0, END)
        if event is None:
            return os.open(path, flags, 0o644)
        return self._call(event, lambda: os.open(path, flags, 0o644))

    def change(self, descriptor, start, end, run):
        path = os.readlink(handle := f"/proc/self/fd/{descriptor}")
        append = bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND)
        event = Write(path.removesuffix(" (deleted)"), handle, start, end, append, path.endswith(" (deleted)"))
        owner = io.FileIO(descriptor, "w")
        self._call(event, lambda: (run(), owner)[0])

    def write(self, name, data, flags=ANEW, at=0):
        descriptor = self.open(name, flags)
        at = os.fstat(descriptor).st_size if flags & os.O_APPEND else at
        self.change(descriptor, at, at + len(data), lambda: os.pwrite(descriptor, data, at))

    def append(self, name, data):
        self.write(name, data, APPEND)

    def overwrite(self, name, data, at=0):
        self.write(name, data, os.O_WRONLY, at)

    def write_after_removing(self, name, data):
        descriptor = self.open(name, os.O_WRONLY)
        self.remove(name)
        self.change(descriptor, 0, len(data), lambda: os.pwrite(descriptor, data, 0))

    def truncate(self, name, size):
        descriptor = self.open(name, os.O_WRONLY)
        self.change(descriptor, size, END, lambda: os.ftruncate(descriptor, size))

    def mkdir(self, name):
        self._call(Create(path := self._last(name), folder=True), lambda: os.mkdir(path))

    def symlink(self, target, name):
        self._call(Create(path := self._last(name)), lambda: os.symlink(target, path))

    def link(self, old, new):
        old, new = self._last(old), self._last(new)
        self._call(Create(new, link_to=old), lambda: os.link(old, new, follow_symlinks=False))

    def remove(self, name):
        self._call(Remove(path := self._last(name)), lambda: os.unlink(path))

    def rmdir(self, name):
        self._call(Remove(path := self._last(name)), lambda: os.rmdir(path))

    def rename(self, old, new):
        old, new = self._last(old), self._last(new)
        self._call(Rename(old, new), lambda: os.rename(old, new))

    def chmod(self, name, mode):
        self._call(SetAttributes(path := self._whole(name)), lambda: os.chmod(path, mode))

    def read(self, name):
        return Path(self._whole(name)).read_bytes()

    def exists(self, name):
        return os.path.exists(self._whole(name))

    def list(self, name="."):
        return sorted(os.listdir(self._whole(name)))


def contents(root):
    """All that a job could tell about a tree, but for times."""
    found, first_links = {}, {}
    for path in sorted(Path(parent, name) for parent, folders, files in os.walk(root) for name in folders + files):
        status, name = path.lstat(), str(path.relative_to(root))
        data = hashlib.sha1(path.read_bytes()).hexdigest() if stat.S_ISREG(status.st_mode) else None
        target = os.readlink(path) if path.is_symlink() else None
        found[name] = oct(status.st_mode), data, target, data and first_links.setdefault(status.st_ino, name)
    return found


class Job:
    """Does the coordinator's part. It starts with two workers, and keeps two checkpoints."""

    def __init__(self, top, mode="shared", ranks=3, shipped=None, has_shared=True, **site):
        self.top, self.size, self.site = top, ranks, {"folders": FOLDERS[mode], "ranks": ranks, **site}
        for folder in ("code", "shared", "store"):
            (top / folder).mkdir(parents=True, exist_ok=True)
        for name, data in (shipped or {}).items():
            (top / "code" / name).parent.mkdir(parents=True, exist_ok=True)
            (top / "code" / name).write_bytes(data)
        self.shared = SharedFolder(str(top / "shared")) if has_shared else None
        self.store = CheckpointStore(open_blobs(DirectorySpec(str(top / "store"))), "job")
        mark_regardless(DirectorySpec(str(top / "store")), "test")
        self.attempt = self.iteration = 0
        self.kept, self.ref, self._numbers = [], None, itertools.count()
        self.workers = []
        self.restart()

    def _new_worker(self):
        scratch = self.top / f"worker-{next(self._numbers)}"
        scratch.mkdir(exist_ok=True)
        where = {"code": self.top / "code", "scratch": scratch, "shared": self.shared}
        self.workers.append(JobDirectory(Site(job="job", attempt=self.attempt, **where, **self.site), self.store.blobs))
        return self.workers[-1]

    def _add(self, rank, worker, parcel=None):
        files = worker.add_rank(rank, parcel)
        self.owners[rank], self.ranks[rank] = worker, Calls(files.cwd, files)

    def restart(self, back=1, zombies=False, trees=None):
        if not zombies:
            self.close()
        self.kept = self.kept[: len(self.kept) - back + 1]
        self.attempt, self.iteration = self.attempt + 1, self.kept[-1].iteration if self.kept else 0
        self.workers, self.owners, self.ranks = [], {}, {}
        for _ in range(2):
            self._new_worker().begin(trees or (self.kept[-1].trees if self.kept else []))
        for rank in range(self.size):
            self._add(rank, self.workers[rank % 2])

    def close(self):
        for worker in self.workers:
            worker.close()

    def move(self, rank, meanwhile=lambda: None):
        old = self.owners[rank]
        old.flush()
        parcel = old.pack(rank)
        meanwhile()
        self._add(rank, self._new_worker(), parcel)
        old.drop(rank)

    def mark(self, final=False):
        """Returns the call that stores the checkpoint, which may come after further changes."""
        self.iteration += not final
        members, iteration = set(self.owners.values()), self.iteration
        for worker in members:
            worker.flush()
        boundaries = [worker.mark(iteration, final) for worker in members]

        def finish():
            trees = [tree for boundary in boundaries for tree in boundary.store(self.store)]
            self.ref, manifest = self.store.commit(
                Draft(iteration, self.attempt, [], [], None, b"", final, trees=trees)
            )
            self.kept = [*self.kept[-1:], manifest]
            self.store.sweep_files(self.kept[0])
            for worker in set(self.owners.values()):
                worker.forget(self.kept[0].iteration)

        return finish

    def save(self):
        self.mark()()

    def fetch(self):
        reader = CheckpointStore(self.store.blobs, "job").chunks  # which has cached nothing
        files = files_to_fetch(reader, self.kept[-1].trees)
        return {file.name: b"".join(map(reader.read, file.chunks())) for file in files}

    def stored_bytes(self):
        return sum(self.store.blobs.sizes("jobs/job/written/").values())
