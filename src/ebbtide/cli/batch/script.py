"""A batch's script as it was submitted. Users edit it for the next case, and a shell reads its script as it goes."""

import codecs
import os
import re
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self

from ebbtide.base.folders import remove_tree
from ebbtide.base.tomlfile import ConfigError
from ebbtide.job.loading.whole_folder import HELD_PREFIX

MOST_BYTES = 4 << 20  # as under Slurm


class LaidOut(NamedTuple):
    """The file that a task runs."""

    path: Path
    is_spoilt: Callable[[], bool] = lambda: False  # whether somebody has since written other bytes to it


@dataclass(frozen=True)
class Script:
    path: Path  # absolute, as it was typed
    real_path: Path
    mode: int
    text: str  # decoded as file names are, so that all bytes pass on unchanged, but for line ends and a byte order mark

    @classmethod
    def read(cls, path: Path) -> Self:
        if not path.is_file() or path.stat().st_size > MOST_BYTES:
            raise ConfigError(f"{path} is not a script of up to 4 MiB. For a program, use `ebbtide run`")
        text = _with_unix_line_ends(os.fsdecode(path.read_bytes().removeprefix(codecs.BOM_UTF8)))
        if "\0" in text:
            raise ConfigError(f"{path} is a compiled program, which `ebbtide run` takes, or is saved as UTF-16")
        if not text.strip():
            raise ConfigError(f"{path} is empty")
        return cls(path.parent.resolve() / path.name, path.resolve(), path.stat().st_mode & 0o777, text)

    @property
    def interpreter(self) -> list[str]:
        first_line = self.text.partition("\n")[0]
        return (first_line[2:].strip().split(None, 1) if first_line.startswith("#!") else []) or ["/bin/sh"]

    @contextmanager
    def laid_out(self, job: str) -> Iterator[LaidOut]:
        """Scripts find their folder by `$0`, so the copy lies beside the script, and beside what that links to.

        Where it cannot, the script itself is run if it is unchanged. Otherwise the copy lies elsewhere, as under Slurm.
        """
        name = f"{HELD_PREFIX}{job}"
        real, typed = self.real_path.with_name(name), self.path.with_name(name)
        with ExitStack() as cleanup:
            if self._copy_to(real, cleanup) and (typed == real or _link(typed, real, cleanup)):
                yield LaidOut(typed)
            elif original := self._original(cleanup):
                yield original
            elif self._copy_to(typed, cleanup):
                yield LaidOut(typed)
            else:
                cleanup.callback(remove_tree, spool := Path(tempfile.mkdtemp(prefix=HELD_PREFIX)))
                self._write(spool / name, cleanup)
                yield LaidOut(spool / name)

    def _write(self, path: Path, cleanup: ExitStack) -> None:
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, self.mode | 0o600)) as file:
            cleanup.callback(_remove, path)
            file.write(os.fsencode(self.text))

    def _copy_to(self, path: Path, cleanup: ExitStack) -> bool:
        with suppress(OSError):
            self._write(path, cleanup)
            return True
        return False

    def _original(self, cleanup: ExitStack) -> LaidOut | None:
        """None unless it still has the submitted bytes."""
        submitted = os.fsencode(self.text)
        with suppress(OSError):
            cleanup.callback(os.close, file := os.open(self.path, os.O_RDONLY | os.O_NONBLOCK))
            original = LaidOut(self.path, lambda: os.pread(file, len(submitted) + 1, 0) != submitted)
            return None if original.is_spoilt() else original
        return None


def _with_unix_line_ends(text: str) -> str:
    """A lone carriage return is the script's own, as in `tr -d '^M'`, unless the first line ends in one too."""
    text = text.replace("\r\n", "\n")
    return text.replace("\r", "\n") if re.match("[^\n]*\r", text) else text


def _link(path: Path, target: Path, cleanup: ExitStack) -> bool:
    with suppress(OSError):
        path.symlink_to(target)
        cleanup.callback(_remove, path)
        return True
    return False


def _remove(path: Path) -> None:
    with suppress(OSError):  # the script may have removed its folder, or closed it
        path.unlink()
