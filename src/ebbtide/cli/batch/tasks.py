"""One run of a batch's script, and the files that are its standard streams. None is opened until the task starts."""

import os
import stat
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.batch.directives import Directives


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
    for job, index in enumerate(array.indices if array else [0], int(number) + 1 if array else int(number)):
        source, printed, errors, usual_name = (
            directives.file_name(pattern, number, index, str(job))
            for pattern in (directives.input, output, directives.error or output, usual)
        )
        task = Task(
            job=str(job),
            variables=array.variables(number, index, str(job)) if array else {},
            folder=folder,
            input=folder / source,
            output=folder / printed,
            errors=folder / errors,
            truncates=directives.open_mode == "truncate",
            last_resort=Path(usual_name).absolute(),
        )
        tasks.append(task)
    return tasks
