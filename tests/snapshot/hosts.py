"""Runs a part of a test in a process that stands for a kind of host."""

import asyncio
import concurrent.futures.thread  # noqa: F401  (an ordinary user may be unable to read Python's own files)
import ctypes
import errno
import faulthandler
import importlib
import os
import pickle
import resource
import struct
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from ebbtide.snapshot.x86_64 import CALL_NUMBERS

NOBODY = 65534
# What Docker's default seccomp profile denies, of the calls that a snapshotter might use.
DOCKER = {"unshare": errno.EPERM, "clone3": errno.ENOSYS, "kcmp": errno.EPERM, "pidfd_getfd": errno.EPERM}


class Host(NamedTuple):
    as_root: bool  # as far as the tests themselves are
    denied: dict[str, int]
    wrapper: tuple[str, ...] = ()

    def run(self, function, *arguments):
        """Runs a coroutine function of a test file, and returns its result."""
        module = ".".join(Path(function.__code__.co_filename).with_suffix("").parts[-3:])
        done = subprocess.run(
            [*self.wrapper, sys.executable, "-m", "tests.snapshot.hosts"],
            input=pickle.dumps((self.as_root, self.denied, module, function.__name__, arguments)),
            capture_output=True,
            cwd=Path(__file__).parents[2],
        )
        assert not done.returncode and not done.stderr, done.stderr.decode()
        return pickle.loads(done.stdout)


HOSTS = {
    "root": Host(True, {}),
    "user": Host(False, {}),
    "root_in_docker": Host(True, DOCKER),
    "user_in_docker": Host(False, DOCKER),
}


def deny(denied):
    """Makes each of these system calls fail with its error, in this process and all that it starts."""
    libc = ctypes.CDLL(None)
    code = [(0x20, 0, 0, 0)]
    for call, number in denied.items():
        code += [(0x15, 0, 1, CALL_NUMBERS[call]), (6, 0, 0, 0x50000 | number)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in [*code, (6, 0, 0, 0x7FFF0000)]))
    assert not libc.prctl(38, 1, 0, 0, 0)  # PR_SET_NO_NEW_PRIVS
    assert not libc.prctl(22, 2, struct.pack("HP", len(code) + 1, ctypes.addressof(program)))  # PR_SET_SECCOMP


def main():
    faulthandler.dump_traceback_later(280, exit=True)
    as_root, denied, module, name, arguments = pickle.load(sys.stdin.buffer)
    function, libc = getattr(importlib.import_module(module), name), ctypes.CDLL(None)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    if not as_root and not os.geteuid():
        os.setgroups([])
        os.setgid(NOBODY)
        os.setuid(NOBODY)
        libc.prctl(4, 1, 0, 0, 0)  # PR_SET_DUMPABLE, as a process that the user had started is
    deny(denied)
    pickle.dump(asyncio.run(function(*arguments)), sys.stdout.buffer)


if __name__ == "__main__":
    main()
