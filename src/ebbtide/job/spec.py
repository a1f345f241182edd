"""What a job is, as everyone outside its own code sees it."""

import shlex
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

MAX_BLOCKS = 65_536
MAX_PRIORITY = 1000  # and its negative is the least
MAX_WORKERS = 2048  # of one job, so that the record of its tasks fits one write
MAX_RANKS = 2048  # of a job whose blocks are processes
MAX_THREADS = 1024  # of one rank
MAX_RANK_BYTES = 64 << 40
ORIGIN_TERM = 0  # a job's own attempts are numbered from 1

# Which variables a job takes from the job that it starts from: those that had changed, less the cache, unless the two
# jobs start one at different values; all that had changed; or none.
Variables = Literal["changed", "saved", "new"]
# Whether the ranks have one directory, in the cluster's shared folder, or one each.
Folders = Literal["one", "each"]


class Limits(Struct, frozen=True):
    """The sizes that a job may take, how much later than its fixed-size run it may end, and what it may use up."""

    workers: int
    min_workers: int
    max_workers: int
    stretch: float = 1.10
    max_time_s: float | None = None  # the job is suspended once it has held workers for this many real seconds in all
    max_cost: float | None = None  # or once it has used this many machine-minutes
    reference_s: float | None = None  # its fixed-size time as its owner has measured it, in real seconds
    reference_iterations: int | None = None  # how many iterations took that long; by default, the whole job
    priority: int = 0  # the highest starts first
    preemptible: bool = False  # it may be suspended for a job that is ahead of it, and then resumes by itself

    def has_spare(self, ranks: int) -> bool:
        """Whether a job of so many ranks can run much faster than at its fixed size."""
        return ranks >= 2 * self.workers


class Interpreter(Struct, frozen=True):
    """The Python that a job runs, as its submitter has it."""

    path: str
    folders: list[str]  # in which it finds packages
    packages: dict[str, str]  # the versions of those that the job imports
    is_ebbtides: bool  # Ebbtide is installed in it, so a machine that lacks it uses the Python of its own Ebbtide


class Step(Struct, frozen=True):
    """What a script's `srun` asks of a program, beyond `mpiexec`'s rules.

    A task that is not in MPI may crash without ending the others, and the program's status is the highest of any task.
    """

    nodes: Annotated[int, Meta(ge=1)] = 1  # that its tasks are told of
    input_to_all: bool = True  # otherwise only rank 0 reads standard input
    kills_on_bad_exit: bool = False  # the first task that fails ends the others


class Program(Struct, frozen=True):
    """An MPI program, which runs unchanged with one rank for each of the job's blocks."""

    command: list[str]  # a relative path is within the job's directory, which begins as its code bundle
    stdin: str | None = None  # the file in the bundle that rank 0 reads as its standard input
    # Set if standard input is sent while the job runs. It is random, since no repeat can be known to be the same job.
    stdin_stream: str = ""
    directory: list[str] = []  # the absolute paths of the folder that was shipped; for the ranks, they mean its copy
    python: Interpreter | None = None
    umask: int | None = None  # the submitter's
    stack_bytes: int | None = None  # the submitter's soft limit, or -1 for none
    # The directory's place in a bundle that has the user's files by their real paths. Empty in older jobs.
    start: str = ""
    temporary: str | None = None  # the submitter's TMPDIR, if it is among the job's files. Otherwise each rank has one
    step: Step | None = None  # if `srun` has submitted it


class ShippedEnvironment(Struct, frozen=True):
    """A conda or virtual environment that machines fetch."""

    roots: list[str]  # its real path, and that of a virtual environment's own Python unless that is the system's
    sha256: str  # of its archive
    size_bytes: int  # likewise

    def holds(self, real_path: str) -> bool:
        return any(f"{real_path}/".startswith(f"{root}/") for root in self.roots)


class JobSpec(Struct, frozen=True):
    """What was submitted: the job's code, its arguments and how to size it."""

    name: str
    entry: str  # "file.py:Class", within `directory`; empty for a program
    params: dict[str, Any]  # keyword arguments of the class, as JSON shows them
    blocks: int
    limits: Limits
    policy: str
    policy_options: dict[str, float] = {}
    stall_s: float = 600.0  # an iteration that takes longer than this counts as hung
    variables: Variables = "changed"  # if it starts from another job
    # Those of `params` that JSON changes: see `job/params.py`. None if the submitter knew only JSON, as 0.4.0 did.
    exact_params: dict[str, bytes] | None = None
    program: Program | None = None
    threads: int = 1  # of each rank; a worker keeps as many cores
    rank_bytes: int = 0  # the most memory that a rank will take, if its owner has said so
    python: Interpreter | None = None  # for a Python job's ranks, in place of that of the machine's Ebbtide
    # Absolute folders on a Python job's import path from which modules were shipped, with their places in the bundle.
    import_folders: dict[str, str] = {}
    # A Python job's `Program.directory`, real path first. `entry` and the places of `import_folders` start there. It is
    # empty in older jobs, whose bundles are not whole folders by their real paths.
    directory: list[str] = []
    own: list[str] = []  # the real paths of further folders that the bundle has, and that the job may change
    folders: Folders | None = None  # by default one, which is read-only if the cluster has no shared folder
    unsaved: list[str] = []  # absolute paths or patterns that the job may change, with no rollback
    environment: ShippedEnvironment | None = None

    @property
    def interpreter(self) -> Interpreter | None:
        """The Python that it runs, unless that is simply the one of each machine's Ebbtide."""
        return self.program.python if self.program else self.python

    @property
    def ships_python(self) -> bool:
        return bool(self.environment and self.interpreter and self.environment.holds(self.interpreter.path))

    @property
    def code(self) -> str:
        """What the job runs, as its owner would type it."""
        return shlex.join(self.program.command) if self.program else self.entry

    @property
    def directory_names(self) -> list[str]:
        """The user's absolute paths for the job's folder. For the ranks, they mean its copy."""
        return self.program.directory if self.program else self.directory

    @property
    def part(self) -> str:
        """What its owner calls one of its blocks."""
        return "rank" if self.program else "block"


class Ending(Struct, frozen=True):
    """How a program has ended. A Python job has one only if a stop has killed its ranks."""

    status: int  # as `mpiexec` would exit
    cause: str = ""  # names the rank, unless every rank has exited with 0
    is_stop: bool = False  # a cancellation or a limit has killed ranks that could not be saved


class CheckpointRef(Struct, frozen=True):
    """Names a stored manifest, which holds the state after `iteration` whole iterations."""

    iteration: int
    term: int
    key: str
    checksum: str
    final: bool = False  # the job has ended, and the manifest holds its result
    stopped: bool = False  # every block has voted to stop, so only the result is left to compute
    unsaved_files: bool = False  # set only before manifests of format 4: it lacks files that the job had written
    size_bytes: int = 0  # of the objects that a later checkpoint replaces; 0 if not known
    unused_libraries: tuple[str, ...] = ()  # as in its manifest
    running_s: float | None = None  # for how long its attempt had iterated
    ending: Ending | None = None  # in a program's final checkpoint
    before: "CheckpointRef | None" = None  # with a failed ending: the last with live ranks, if it was not recorded yet

    @property
    def has_failed(self) -> bool:
        """Whether it holds an ending with a status other than 0."""
        return bool(self.ending and self.ending.status)

    @property
    def job(self) -> str:
        """The full id of the job in whose folder it lies."""
        return self.key.split("/")[1]

    @property
    def is_origin(self) -> bool:
        """Whether this is another job's state, which no attempt of this job has made."""
        return self.term == ORIGIN_TERM

    @property
    def rank(self) -> tuple[int, int, bool, bool]:
        """A job's record moves only to a checkpoint of higher rank."""
        return self.iteration, self.term, self.stopped, self.final
