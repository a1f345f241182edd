"""Reads what `squeue` says of a deployment's jobs."""

import asyncio
import math
import os
import pwd
from dataclasses import dataclass
from enum import Enum, auto

from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.slurm.commands import Commands
from ebbtide.protocol.agent_settings import USUAL_NOTICE_S

NOTICE_PART = 0.1  # of the time limit. A replacement may have to wait in the queue, and waiting costs nothing
LONGEST_NOTICE_S = 1800.0
_FORMAT = "%j|%i|%T|%V|%S|%e|%N|%r|%Z"  # the reason and the folder come last, since they are free text


class Stage(Enum):
    """What one of Slurm's states means for a machine."""

    QUEUED = auto()
    RUNNING = auto()
    FROZEN = auto()
    ENDED = auto()


# Any other state counts as running, so that a job in a state which a later Slurm adds is neither forgotten nor leaked.
_STAGES = {
    **dict.fromkeys(("PENDING", "CONFIGURING", "RESV_DEL_HOLD", "SPECIAL_EXIT"), Stage.QUEUED),
    **dict.fromkeys(("REQUEUED", "REQUEUE_FED", "REQUEUE_HOLD"), Stage.QUEUED),
    **dict.fromkeys(("SUSPENDED", "STOPPED"), Stage.FROZEN),
    **dict.fromkeys(("COMPLETING", "STAGE_OUT", "COMPLETED", "CANCELLED", "FAILED", "TIMEOUT"), Stage.ENDED),
    **dict.fromkeys(("PREEMPTED", "NODE_FAIL", "BOOT_FAIL", "DEADLINE", "OUT_OF_MEMORY", "REVOKED"), Stage.ENDED),
}


@dataclass(frozen=True)
class Allocation:
    """One job, or one task of a job array. Its times are Unix times, and infinite where Slurm has none."""

    token: str
    id: str  # "123", or "123_4" in an array
    state: str
    submitted_at: float
    started_at: float
    ends_at: float  # while it runs, this is the end of its time limit, or of a preemption's grace time
    node: str  # empty if it has never had one
    reason: str  # one of Slurm's reason codes, which an explanation may follow
    folder: str  # its working folder, which is the `SharedFolder` of its launch

    @property
    def stage(self) -> Stage:
        return _STAGES.get(self.state, Stage.RUNNING)

    @property
    def request(self) -> int:
        """The number that all tasks of one call of `sbatch` share."""
        return int(self.id.partition("_")[0])

    @property
    def is_held(self) -> bool:
        return self.stage is Stage.QUEUED and self.reason == "JobHeldUser"


def notice_s(limit_s: float, chosen_s: float | None) -> float:
    """It is never over half of the time limit, or machines would do little but replace each other."""
    return min(chosen_s or min(max(NOTICE_PART * limit_s, USUAL_NOTICE_S), LONGEST_NOTICE_S), limit_s / 2)


def job_name(deployment: str, token: str) -> str:
    return f"{deployment}:{token}"


async def list_allocations(commands: Commands, deployment: str, job: str | None = None) -> list[Allocation]:
    """All of the deployment's that Slurm remembers, or just one. Slurm forgets a job some minutes after its end.

    For one user or one job, slurmctld sends only their records. Any other filter makes it send the whole site's.
    """
    which = f"--jobs={job}" if job else f"--user={os.getuid()}"
    options = "--noheader", "--all", "--array", "--states=all", f"--format={_FORMAT}"
    output, prefix = await commands.run("squeue", which, *options), job_name(deployment, "")
    if not output:
        try:  # squeue lists nothing, and yet succeeds, for a user whom it cannot look up, as while LDAP is down
            await asyncio.to_thread(pwd.getpwuid, os.getuid())
        except KeyError:
            raise CloudError(f"squeue cannot list jobs while this host does not know user {os.getuid()}") from None
    return [_parse(line.removeprefix(prefix)) for line in output.split("\n") if line.startswith(prefix)]


async def preempted_at(commands: Commands, job: str) -> float:
    """When the job's grace time began. It is infinite if the job has not been preempted."""
    return _time((await commands.run("squeue", f"--jobs={job}", "--noheader", "--all", "--Format=PreemptTime")).strip())


def _time(text: str) -> float:
    return float(text) if text.isdecimal() else math.inf


def _parse(line: str) -> Allocation:
    try:
        token, id, state, submitted, started, ends, node, rest = line.split("|", _FORMAT.count("|") - 1)
        reason, _, folder = rest.partition("|/")
        times = float(submitted), _time(started), _time(ends)
        return Allocation(token, id, state, *times, node, reason, f"/{folder}")
    except ValueError:
        raise CloudError(f"cannot read this line of squeue: {line!r}") from None
