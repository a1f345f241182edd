"""Runs one rank, and saves, moves and rolls it back as a worker would."""

import asyncio
import os
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import msgspec

from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.snapshot import head
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.rank import Rank
from ebbtide.snapshot.setup import Command, Setup


def edited(image, change):
    change(decoded := head.decode(image.head))
    return msgspec.structs.replace(image, head=head.encode(decoded))


def from_another_kernel(image):
    return edited(image, lambda saved: setattr(saved, "vdso", saved.vdso[:-1] + b"\1"))


def copy_folder(source, goal):
    """With its hard links."""
    subprocess.run(["cp", "-aT", source, goal], check=True)
    return goal


class Run:
    """Each restore gives the rank new folders, as another host would. The program waits for the file `$GATE`."""

    def __init__(self, *argv, env=None, template=None, folder=None, **setup):
        self.argv, self.env, self.template, self.settings = list(map(str, argv)), env or {}, template, setup
        self.owns_folder, self.folder = not folder, Path(folder or tempfile.mkdtemp())
        self.rank, self.output, self.pipe = None, b"", ()
        self.printed = asyncio.Event()

    async def __aenter__(self):
        if self.argv:
            setup = self._new_setup()
            env = {"GATE": str(self.folder / "gate"), "PATH": "/usr/bin:/bin", **self.env}
            self.rank = await Rank.start(setup, Command(self.argv, env, setup.inside(setup.job_folder)), self.template)
        return self

    async def __aexit__(self, *_):
        await self.kill()
        if self.owns_folder:
            remove_tree(self.folder)

    def _new_setup(self):
        place = Path(tempfile.mkdtemp(dir=self.folder))
        (place / "job").mkdir()
        self.pipe = out, into = os.pipe()
        os.set_blocking(out, False)
        asyncio.get_running_loop().add_reader(out, self.read)
        self.pipe += (null := os.open(os.devnull, os.O_RDONLY),)
        usual = {"number": 1, "mode": this_host().mode, "home": f"{place}/home", "job_folder": f"{place}/job"}
        self.setup = Setup(**usual | self.settings, given={0: null, 1: into, 2: into})
        return self.setup

    def read(self):
        with suppress(BlockingIOError):
            self.output += os.read(self.pipe[0], 1 << 20)
            self.printed.set()

    async def until_printed(self, word=b"ready\n"):
        self.rank.ended.add_done_callback(lambda _: self.printed.set())
        while self.read() or word not in self.output:
            assert not self.rank.ended.done(), (self.rank.ended.result(), self.output.decode())
            self.printed.clear()
            await self.printed.wait()

    async def kill(self):
        if self.rank:
            await self.rank.kill()
        if self.pipe:
            asyncio.get_running_loop().remove_reader(self.pipe[0])
        for descriptor in self.pipe:
            os.close(descriptor)
        self.rank, self.pipe = None, ()

    async def save(self):
        """The image, a copy of the job's folder, and the output so far. It leaves the rank frozen."""
        await self.rank.freeze()
        try:
            await self.rank.capture()
            image = await self.copy()
        except Unsavable:
            self.rank.thaw()
            raise
        self.read()
        files = copy_folder(self.setup.job_folder, Path(tempfile.mkdtemp(dir=self.folder), "saved"))
        return image, files, self.output

    async def copy(self):
        return await self.rank.copy(Buffer())

    async def restore(self, image, files, output, stored=None):
        await self.kill()
        setup, self.output = self._new_setup(), output
        copy_folder(files, setup.job_folder)
        self.rank = await Rank.restore(setup, image, stored)
        self.rank.thaw()

    async def checkpoint(self):
        saved = await self.save()
        self.rank.thaw()
        return saved

    async def move(self, change=lambda image: image):
        image, files, output = await self.save()
        await self.restore(change(image), files, output)
        remove_tree(files)

    async def finish(self):
        """Opens the gate. Returns what the program has printed, which must end well."""
        (self.folder / "gate").touch()
        ending = await self.rank.ended
        self.read()
        assert ending.status == 0, (ending, self.output.decode())
        return self.output.decode().replace("ready\n", "", 1).strip()


def is_running(pid):
    """False if the process has ended or is stopped."""
    try:
        return linux.status_fields(pid)[0] not in b"TtZX"
    except OSError:
        return False
