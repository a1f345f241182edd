"""Jobs with real journals and checkpoints, whose files the real client brings back. Only the controller is left out."""

import os
import shutil
import stat
import subprocess
from contextlib import contextmanager
from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import patch

from ebbtide.client.saved import SavedData
from ebbtide.client.sync.contents import read_stored
from ebbtide.client.sync.listing import Listing, read_listing
from ebbtide.client.sync.own_folder import start_notes
from ebbtide.directory.shipped import MIRRORED_AT
from ebbtide.protocol import api
from ebbtide.store.first_files import copy_files
from tests.directory.rig import Job
from tests.programs.sync_rig import walk

_numbers = count(1)


class Run(SavedData):
    """A job submitted from `case` just now. `also` is a folder outside it that is shipped too.

    Several ranks have a directory each.
    """

    def __init__(self, case, after=None, also=None, starts_notes=True, ranks=1):
        number = next(_numbers)
        self.case, self.id, self.state, self.fetched = case, f"j{number}", "running", 0
        self._ranks = ranks
        self._top = case.parent.with_name(f"{case.parent.name}.{self.id}")
        for folder in filter(None, (case, also)):
            (copy := self._top / "code" / folder.relative_to("/")).mkdir(parents=True)
            names = [path for path in folder.iterdir() if not path.name.startswith(".ebbtide-")]
            subprocess.run(["cp", "-a", *names, copy], check=True) if names else None
        spec = SimpleNamespace(program=SimpleNamespace(start=str(case)[1:]))
        self.status = SimpleNamespace(id=self.id, submitted_at=os.getpid(), owner=api.OPERATOR_NAME, spec=spec)
        vars(self.status).update(saved=None, has_stopped=False, from_job=None, files_from=after and after.id)
        self._job, self._transport = self.id, SimpleNamespace(access=SimpleNamespace(token=""))
        if starts_notes:
            start_notes(self.status)
        if not after:
            self.start()

    def start(self, after=None):
        site = {"start": str(self.case)[1:], "shipped_at": MIRRORED_AT}
        if after:
            site["first_files"] = copy_files(after.job.store.blobs, after.job.ref, "job")
            shutil.copytree(after._top / (copied := "store/jobs/job/origin"), self._top / copied)
        self.job = Job(self._top, "private" if self._ranks > 1 else "shared", self._ranks, **site)
        return self

    @property
    def rank(self):
        return self.job.ranks[0]

    def add(self, text, occasion=None, name="table"):
        self.rank.append(name, text.encode())
        return self.save(occasion)

    def save(self, occasion=None):
        self.job.save()
        return occasion and self.bring(occasion)

    def go_back(self, saves=1):
        """As when a job that has failed is resumed. It has the last two checkpoints."""
        self.job.restart(back=min(saves, len(self.job.kept)) + 1)

    def complete(self):
        self.state = "completed"
        return self.save("stop")

    def bring(self, occasion, folder=None):
        return self.sync(self.status, folder or self.case, occasion)

    def _checkpoint(self, **_):
        return SimpleNamespace(ref=None, state=self.state, has_others_work=False)

    def _listing(self, _saved, root, is_own, _occasion):
        def read(*place):
            self.fetched += sum(map(len, parts := read_stored(self.job.store.chunks, *place)))
            return parts

        trees = self.job.kept[-1].trees if self.job.kept else []
        return read_listing(self.job.store.chunks, trees, root, is_own) if trees else Listing(), read, []


class Crash(BaseException):
    pass


class Disk:
    """Knows what each file held when it was last flushed. Names are taken to be on the disk at once."""

    def __init__(self, top):
        self._top, self._flushed, self._calls_left = top, {}, None

    def flush_all(self):
        for path in self._files():
            self._remember(os.open(path, os.O_RDONLY))

    def cut_power(self, survives):
        """Each file either keeps all that has been written to it, or goes back to its last flush."""
        for path in self._files():
            _, data = self._flushed.get(path.stat().st_ino, (None, b""))
            if path.read_bytes() != data and not survives(path):
                path.write_bytes(data)
        self.flush_all()

    @contextmanager
    def watching(self, crash_after=None):
        """With `crash_after`, the code inside gets no further than that many calls which change or flush a file."""
        self._calls_left = crash_after
        names = ["write", "pwrite", "ftruncate", "fsync", "fdatasync", "link", "rename", "replace", "utime", "chmod"]
        try:
            with patch.multiple(os, **{name: partial(self._call, name, getattr(os, name)) for name in names}):
                yield
        except Crash:
            pass

    def close(self):
        for descriptor, _ in self._flushed.values():
            os.close(descriptor)

    def _call(self, name, real, *given, **named):
        if self._calls_left is not None:
            self._calls_left -= 1
            if self._calls_left < 0:
                raise Crash
        if not name.endswith("sync"):
            return real(*given, **named)
        if stat.S_ISREG(os.fstat(given[0]).st_mode):
            self._remember(os.open(f"/proc/self/fd/{given[0]}", os.O_RDONLY))

    def _remember(self, descriptor):
        """The file is held open, so that no other gets its inode."""
        found = os.fstat(descriptor)
        earlier, self._flushed[found.st_ino] = (
            self._flushed.get(found.st_ino),
            (descriptor, os.pread(descriptor, found.st_size, 0)),
        )
        if earlier:
            os.close(earlier[0])

    def _files(self):
        return [path for path in walk(self._top) if stat.S_ISREG(path.lstat().st_mode)]
