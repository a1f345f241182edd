"""The `[cloud.slurm]` table of a cluster file, and the options of `sbatch` that it stands for."""

import re
import sys
from os.path import expanduser, isabs
from typing import Annotated, Self

from msgspec import Meta, structs

from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.slurm.commands import Commands
from ebbtide.cloud.spec import ProviderSpec

# Slurm reads "4:00" as four minutes and "64" as megabytes, which is seldom what was meant. So those forms are refused.
_TIME = re.compile(r"\d+|\d+:\d+:\d+|\d+-\d+(:\d+){0,2}|UNLIMITED|INFINITE", re.ASCII | re.IGNORECASE)
_MEMORY = re.compile(r"0|\d+[KMGT]B?", re.ASCII | re.IGNORECASE)
_OPTION = re.compile(r"--([\w-]+)(=.*)?", re.ASCII)
# Each of these options of `sbatch` is set by a key of the table.
_KEYS = {
    "partition": "partition",
    "account": "account",
    "qos": "qos",
    "constraint": "constraint",
    "time": "time",
    "mem": "memory",
}
# With any of these, a machine would not be one job on one node of this cluster, which Ebbtide can find and end.
_RESERVED = (
    *("job-name", "array", "hold", "requeue", "no-requeue", "wait", "wrap", "clusters", "test-only", "uid"),
    *("nodes", "ntasks", "ntasks-per-node", "cpus-per-task", "exclusive"),
    *("chdir", "input", "output", "error", "export"),
)


class SlurmSpec(ProviderSpec, frozen=True, kw_only=True, tag="slurm"):
    """What each machine asks of Slurm. Where a key is None, the site's default holds."""

    implementation = "ebbtide.cloud.slurm.provider:SlurmProvider"
    title = "Slurm"
    place_key = "conf"
    launches_per_s = 0.1  # each takes four calls to slurmctld

    partition: str | None = None  # as for `sbatch`
    account: str | None = None  # as for `sbatch`
    qos: str | None = None  # as for `sbatch`
    constraint: str | None = None  # use it to get one kind of processor
    time: str | None = None  # each machine's time limit, as in "04:00:00"
    memory: str | None = None  # each machine's memory, as in "64G"; "0" is the whole node's
    exclusive: bool = False  # each machine has a node to itself
    options: tuple[str, ...] = ()  # further long options of `sbatch`
    setup: tuple[str, ...] = ()  # shell commands that run on the node before Ebbtide does
    # A machine is replaced this long before its time limit; by default a tenth of `time`, from 2 to 30 minutes.
    notice_s: Annotated[float, Meta(gt=0)] | None = None
    folder: str = "~/.ebbtide-slurm"  # for machines' credentials and logs; all hosts must see it
    python: str | None = None  # on the nodes; by default, the one that configures the cluster
    programs: str | None = None  # the folder of `sbatch` and the rest, if it is not on PATH
    conf: str | None = None  # the path of slurm.conf, if Slurm's commands do not find it by themselves
    list_every_s: Annotated[float, Meta(ge=1, le=60)] = 30.0  # the interval between calls of `squeue`
    slots_per_machine: Annotated[int, Meta(ge=1)] = 16

    def __post_init__(self) -> None:
        for key in ("partition", "account", "qos", "constraint"):
            if (name := getattr(self, key)) is not None and not re.fullmatch(r"[!-~]+", name):
                raise ValueError(f"`{key}` is {name!a}; write Slurm's name for it, with no space, or remove the key")
        if self.time is not None and not _TIME.fullmatch(self.time):
            raise ValueError(f'`time` is {self.time!a}; write "HOURS:MM:SS" or "DAYS-HOURS", as in "04:00:00"')
        if self.memory is not None and not _MEMORY.fullmatch(self.memory):
            raise ValueError(f'`memory` is {self.memory!a}; write a whole number and a unit, as in "64G"')
        for key in ("folder", "programs", "conf"):
            if (path := getattr(self, key)) is not None and not (path.isprintable() and isabs(expanduser(path))):
                raise ValueError(f"`{key}` is {path!a}; write a path that begins with / or ~/")
        if "\\" in self.folder:
            raise ValueError("`folder` has a backslash, which Slurm would drop from the path of a log; name another")
        for option in self.options:
            _check_option(option)
        for line in [*self.setup, self.python or ""]:
            if re.search(r"^\s*#SBATCH|\0", line, re.MULTILINE):
                raise ValueError(f'{line!a} cannot run on a node; options of sbatch go in `options`, as "--name=value"')

    @property
    def listing_age_s(self) -> float:
        return self.list_every_s

    def for_cluster(self, slots_per_machine: int, directory: str) -> Self:
        return structs.replace(
            self,
            slots_per_machine=slots_per_machine,
            folder=expanduser(self.folder),
            python=expanduser(self.python or sys.executable),
            programs=self.programs and expanduser(self.programs),
            conf=self.conf and expanduser(self.conf),
        )

    async def warning(self) -> str | None:
        try:
            await Commands(self.programs, self.conf).run("sbatch", "--test-only", "--wrap=true", *self.sbatch_options())
        except CloudError as error:
            return f"Slurm would not give it a machine: {error}"
        return None

    def sbatch_options(self) -> list[str]:
        """The user's own come last, so that one which lacks its value cannot take one of Ebbtide's for it."""
        named = [f"--{option}={value}" for option, key in _KEYS.items() if (value := getattr(self, key)) is not None]
        size = ["--nodes=1", "--ntasks=1", f"--cpus-per-task={self.slots_per_machine}"]
        return [*size, *named, *["--exclusive"] * self.exclusive, *self.options]


def _check_option(option: str) -> None:
    if not (option.isprintable() and (found := _OPTION.fullmatch(option))):
        raise ValueError(f'`options` has {option!a}; write each option whole and in its long form, as "--name=value"')
    name = found[1]  # `sbatch` takes any beginning of an option's name for that option
    if key := next((key for whole, key in _KEYS.items() if whole.startswith(name)), None):
        raise ValueError(f"`options` has {option!a}; set the key `{key}` instead")
    if any(whole.startswith(name) for whole in _RESERVED):
        raise ValueError(
            f"`options` has {option!a}, which Ebbtide decides; remove it. "
            "A machine's size is set by `cloud.slots_per_machine` and `cloud.slurm.exclusive`"
        )
