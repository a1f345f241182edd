"""One run of a batch's script, and the files that are its standard streams. None is opened until the task starts."""

import getpass
import os
import re
import stat
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.batch import variables
from ebbtide.cli.batch.directives import Directives

_NO_INDEX = 4294967294  # which Slurm gives to a batch that is no array


class Streams(NamedTuple):
    """Descriptors, in the order of the numbers that the script knows them by."""

    input: int
    output: int
    errors: int


@dataclass(frozen=True)
class Task:
    job: str  # its SLURM_JOB_ID
    variables: dict[str, str]  # over those of the whole batch
    folder: Path
    input: Path
    output: Path
    errors: Path
    truncates: bool
    last_resort: Path  # the file that says why the task has not run, if `errors` cannot

    def check(self) -> None:
        """Raises ConfigError if the task could not start now. It changes nothing."""
        for path in self.folder, self.output.parent, self.errors.parent:
            if not path.is_dir():
                raise ConfigError(f"there is no folder {path}")
        if self.input.is_dir() or not os.access(self.input, os.R_OK):
            raise ConfigError(f"there is no file {self.input} that you can read")
        for path in self.output, self.errors:
            if path.is_dir() or not os.access(path if path.exists() else path.resolve().parent, os.W_OK):
                raise ConfigError(f"you cannot write to {path}")

    @contextmanager
    def opened(self, begun: set[Path]) -> Iterator[Streams]:
        """`begun` has the outputs of the array's earlier tasks, which are not emptied again. Raises OSError."""
        with ExitStack() as files:
            os.stat(os.path.join(self.folder, "."))
            source = files.enter_context(open(self.input, "rb")).fileno()
            outputs = {path: files.enter_context(open(path, "ab")).fileno() for path in (self.output, self.errors)}
            for path, file in outputs.items():  # only now, since a task that cannot start must empty nothing
                if self.truncates and path not in begun and stat.S_ISREG(os.fstat(file).st_mode):
                    os.ftruncate(file, 0)
            begun.update(outputs)
            yield Streams(source, outputs[self.output], outputs[self.errors])

    def say_why_not(self, reason: str) -> None:
        """A task that never starts changes no file that is there, since that may be the output of another batch."""
        for path in self.errors, self.last_resort:
            with suppress(OSError), open(path, "x", errors="backslashreplace") as file:
                print(f"ebbtide: the script does not run: {reason}", file=file)
                return


def tasks_of(directives: Directives, number: str) -> list[Task]:
    """As under Slurm, each task of an array has a job number of its own."""
    array, folder, tasks = directives.array, Path(directives.chdir).absolute(), []
    usual = "slurm-%A_%a.out" if array else "slurm-%j.out"
    output = directives.output or usual
    fields = {"%": "%", "A": number, "x": directives.job_name or "", "u": getpass.getuser()}
    fields |= {"N": variables.host_name(), "s": "batch", "n": "0", "t": "0"}
    for job, index in enumerate(array.indices, int(number) + 1) if array else [(int(number), _NO_INDEX)]:
        name = partial(_file_name, fields | {"j": str(job), "J": str(job), "a": str(index)})
        task = Task(
            job=str(job),
            variables=variables.of_an_array_task(array, number, index, str(job)) if array else {},
            folder=folder,
            input=folder / name(directives.input),
            output=folder / name(output),
            errors=folder / name(directives.error or output),
            truncates=directives.open_mode == "truncate",
            last_resort=Path(name(usual)).absolute(),
        )
        tasks.append(task)
    return tasks


def _file_name(fields: Mapping[str, str], pattern: str) -> str:
    """As under Slurm, `%3a` pads the index with zeros, and a backslash anywhere makes the whole pattern plain text."""
    if pattern.lower() == "none":
        return os.devnull
    if "\\" in pattern:
        return pattern.replace("\\", "")

    def fill(found: re.Match[str]) -> str:
        value = fields.get(found[2], found[0])
        return value.zfill(min(int(found[1] or 0), 10)) if value.isdecimal() else value

    return re.sub(r"%([0-9]{0,9})(.)", fill, pattern)
