"""The flags of `mpirun`, `mpiexec` and `srun`. Each is followed, refused by name, or ignored as mere placement."""

import enum
import math
import os
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from ebbtide.cli.batch.values import Export, count, least_nodes, seconds


class Meaning(enum.Enum):
    RANKS = enum.auto()
    NODES = enum.auto()
    RANKS_PER_NODE = enum.auto()
    THREADS = enum.auto()
    NAME = enum.auto()
    TIME = enum.auto()
    FOLDER = enum.auto()
    VARIABLE = enum.auto()  # NAME or NAME=VALUE
    VARIABLE_AND_VALUE = enum.auto()  # NAME VALUE or NAME=VALUE
    EXPORT = enum.auto()  # Slurm's list of variables
    INPUT = enum.auto()  # which of `srun`'s tasks read standard input
    KILL_ON_BAD_EXIT = enum.auto()  # any value is attached
    WAIT = enum.auto()  # for the other tasks, after the first has ended
    MCA = enum.auto()  # an Open MPI parameter and its value
    VERSION = enum.auto()  # or help, for which the launcher likewise only says what it is
    HOSTS = enum.auto()  # is ignored, but would give the number of ranks if nothing else does
    IGNORED_WITH_VALUE = enum.auto()
    IGNORED = enum.auto()  # any value follows an equals sign


def _table(groups: Mapping[Meaning | str, str]) -> dict[str, Meaning | str]:
    """Text in place of a meaning says why the flag is refused."""
    return {flag: meaning for meaning, flags in groups.items() for flag in flags.split()}


_OUTPUT = "the ranks' output comes as they print it, on the launcher's own streams"
_INPUT = "standard input goes to rank 0"
_ONE_PROGRAM = "a job has one program; let a script choose one by $PMI_RANK"
_ALL_VARIABLES = "the ranks get all of your variables; remove any with `env -u NAME`"

# Open MPI, MPICH and Intel MPI take one dash or two before any of these.
MPIEXEC = _table(
    {
        Meaning.RANKS: "n np c",
        Meaning.RANKS_PER_NODE: "ppn perhost npernode N",
        Meaning.FOLDER: "wdir wd",
        Meaning.VARIABLE: "x",
        Meaning.VARIABLE_AND_VALUE: "genv env",
        Meaning.MCA: "mca gmca prtemca pmixmca",
        Meaning.VERSION: "V version h help",
        Meaning.HOSTS: "H host hosts f hostfile machinefile machine rf rankfile npersocket",
        Meaning.IGNORED_WITH_VALUE: "bind-to binding map-by rank-by membind cpu-set cpu-list cpus-per-proc "
        "cpus-per-rank prefix launcher launcher-exec bootstrap rmk iface",
        Meaning.IGNORED: "oversubscribe nooversubscribe use-hwthread-cpus allow-run-as-root bind-to-core "
        "bind-to-socket bind-to-none bycore bynode byslot bysocket nolocal report-bindings display-map "
        "display-allocation print-rank-map genvall envall q quiet v verbose",
        _OUTPUT: "l prepend-rank prepend-pattern tag-output timestamp-output output output-filename outfile-pattern "
        "errfile-pattern merge-stderr-to-stdout xml",
        _INPUT: "s stdin",
        _ONE_PROGRAM: "app configfile",
        _ALL_VARIABLES: "genvnone envnone genvlist envlist",
    }
)
SRUN = _table(
    {
        Meaning.RANKS: "-n --ntasks",
        Meaning.NODES: "-N --nodes",
        Meaning.RANKS_PER_NODE: "--ntasks-per-node --tasks-per-node",
        Meaning.THREADS: "-c --cpus-per-task",
        Meaning.NAME: "-J --job-name",
        Meaning.TIME: "-t --time",
        Meaning.FOLDER: "-D --chdir",
        Meaning.EXPORT: "--export",
        Meaning.INPUT: "-i --input",
        Meaning.KILL_ON_BAD_EXIT: "-K --kill-on-bad-exit",
        Meaning.WAIT: "-W --wait",
        Meaning.VERSION: "-V --version -h --help",
        Meaning.HOSTS: "-w --nodelist -F --nodefile --ntasks-per-socket --ntasks-per-core",
        Meaning.IGNORED_WITH_VALUE: "--mpi --cpu-bind --cpu_bind --mem-bind --mem_bind -m --distribution --hint "
        "--threads-per-core --mem --mem-per-cpu -p --partition -A --account -q --qos -C --constraint -x --exclude "
        "-r --relative --cpu-freq --network",
        Meaning.IGNORED: "--exclusive --exact --overlap -O --overcommit -s --oversubscribe "
        "-u --unbuffered --propagate -v --verbose -Q --quiet",
        _OUTPUT: "-l --label -o --output -e --error --pty",
        _ONE_PROGRAM: "--multi-prog --het-group",
    }
)
# Open MPI's parameters for its networks and its launcher, neither of which a job uses.
_UNUSED_MCA = re.compile(r"(btl|pml|mtl|osc|oob|plm|ras|rmaps|routed|hwloc|orte|prte|pmix)(_.*)?|mpi_yield_when_idle")


@dataclass
class Launch:
    """What a launcher's command line asks for."""

    command: list[str] = field(default_factory=list)
    ranks: int | None = None
    nodes: int | None = None
    ranks_per_node: int | None = None
    counted_by: str | None = None  # a flag that is ignored, but from which the launcher might count its ranks
    threads: int | None = None
    name: str | None = None
    time_s: float = 0.0
    folder: str = "."
    variables: dict[str, str] = field(default_factory=dict)
    wants_version: bool = False
    # Only `srun` has these.
    export: Export | None = None
    readers: str = "all"  # of standard input: "all", "0" or "none"
    kills_on_bad_exit: bool | None = None


def parse(launcher: str, arguments: Sequence[str]) -> Launch:
    """Raises ValueError, with a text for the user."""
    launch, words = Launch(), list(arguments)
    while words and words[0].startswith("-") and (word := words.pop(0)) != "--":
        if launcher == "srun" and not word.startswith("--"):
            flag, attached = word[:2], word[2:]
        else:
            flag, _, attached = word.partition("=")
        meaning = SRUN.get(flag) if launcher == "srun" else MPIEXEC.get(flag.lstrip("-"))
        if not isinstance(meaning, Meaning):
            why = meaning or "Ebbtide does not know it, so cannot tell whether it would change the answer"
            raise ValueError(f"{flag} is refused: {why}")
        if meaning is Meaning.IGNORED:
            if launcher == "srun" and len(flag) == 2 and attached and not attached.isdecimal():
                words.insert(0, f"-{attached}")  # further letters, as in -ul
        elif meaning is Meaning.KILL_ON_BAD_EXIT:
            launch.kills_on_bad_exit = is_on(attached)
        elif meaning is Meaning.VERSION:
            launch.wants_version = True
        else:
            try:
                _follow(launch, flag, meaning, attached or words.pop(0), words)
            except IndexError:
                raise ValueError(f"{flag} lacks its value") from None
            except ValueError as error:
                raise ValueError(f"{flag}: {error}") from None
    launch.command = words
    return launch


def _follow(launch: Launch, flag: str, meaning: Meaning, value: str, words: list[str]) -> None:
    """Takes a second value, if the flag has one, from `words`."""
    match meaning:
        case Meaning.RANKS:
            launch.ranks = count(value)
        case Meaning.NODES:
            launch.nodes = least_nodes(value)
        case Meaning.RANKS_PER_NODE:
            launch.ranks_per_node = count(value)
        case Meaning.THREADS:
            launch.threads = count(value)
        case Meaning.NAME:
            launch.name = value
        case Meaning.TIME:
            launch.time_s = seconds(value)
        case Meaning.FOLDER:
            launch.folder = value
        case Meaning.VARIABLE_AND_VALUE if "=" not in value:
            launch.variables[value] = words.pop(0)
        case Meaning.VARIABLE | Meaning.VARIABLE_AND_VALUE:
            launch.variables |= _variables([value])
        case Meaning.EXPORT:
            launch.export = Export(value)
        case Meaning.INPUT:
            launch.readers = value.lower()
            if launch.readers not in ("all", "0", "none"):
                raise ValueError("it may be all, 0 or none; give a file with `<`")
        case Meaning.WAIT if value.strip("0"):
            raise ValueError("it may only be 0, since tasks that share a core or are moved end at other times")
        case Meaning.MCA:
            setting = words.pop(0)
            launch.variables |= {} if _UNUSED_MCA.fullmatch(value) else {f"OMPI_MCA_{value}": setting}
        case Meaning.HOSTS:
            launch.counted_by = flag
        case Meaning.IGNORED_WITH_VALUE if flag.lstrip("-") == "map-by" and re.search("ppr:|pe=", value.lower()):
            launch.counted_by = flag


def is_on(text: str) -> bool:
    """Reads the value of `--kill-on-bad-exit`. Slurm takes none for yes, and otherwise only a number other than 0."""
    return not text or bool(re.match(r"0*[1-9]", text))


def _variables(words: Sequence[str]) -> dict[str, str]:
    """Like the launchers, this passes over a name that is not set."""
    named = {word: os.environ[word] for word in words if word in os.environ}
    return named | dict(word.split("=", 1) for word in words if "=" in word)


def count_ranks(launcher: str, launch: Launch, environment: Mapping[str, str]) -> int:
    """The number of ranks decides the answer, so this raises ValueError where only a real allocation could tell it."""
    if launch.ranks:
        return launch.ranks
    allocated = count(text) if (text := environment.get("SLURM_NTASKS")) else None
    allocated_nodes = count(environment.get("SLURM_JOB_NUM_NODES") or "1")
    nodes = launch.nodes or allocated_nodes
    if launch.counted_by:
        raise ValueError(f"give the number of ranks with -n, since {launch.counted_by} cannot count hosts here")
    if launch.ranks_per_node and (launcher != "srun" or allocated in (None, nodes * launch.ranks_per_node)):
        return nodes * launch.ranks_per_node
    if allocated and nodes == allocated_nodes and not launch.ranks_per_node:
        return allocated
    is_counted_by_parts = any(f"SLURM_NTASKS_PER_{part}" in environment for part in ("SOCKET", "CORE", "GPU"))
    if launcher == "srun" and not allocated and not is_counted_by_parts:
        return nodes
    raise ValueError("give the number of ranks with -n" + ("" if allocated else ", or with `#SBATCH --ntasks`"))


def count_nodes(launch: Launch, ranks: int, environment: Mapping[str, str]) -> int:
    """The nodes over which `srun` would spread its tasks."""
    if launch.nodes:
        return launch.nodes
    if launch.ranks_per_node:
        return math.ceil(ranks / launch.ranks_per_node)
    return count(environment.get("SLURM_JOB_NUM_NODES") or "1")
