"""What the end of a rank's process means for its job. A status is an exit code, or minus the number of a signal."""

import re
import signal
from contextlib import suppress
from pathlib import Path

from ebbtide.fabric.environment import contains_mpi
from ebbtide.fabric.formats import PMI_FD
from ebbtide.fabric.library import library_folder
from ebbtide.job.process import crashes
from ebbtide.job.process.position import Position
from ebbtide.job.spec import Step
from ebbtide.launcher.interface import Aborted, Crashed, Failed

_MPI_LIBRARY = re.compile(rb"/libmpi(ch|_abi)?\.so")


def is_a_kill(status: int) -> bool:
    """Whether an end counts as a kill from outside if its signal's sender is unknown."""
    return status < 0 and crashes.was_killed(-status)


def killed(rank: int, status: int, memory_ran_out: bool) -> Crashed:
    """A kill from outside is no fault of the job's, and costs a rollback."""
    if status == -signal.SIGKILL and memory_ran_out:
        return Crashed(f"rank {rank} was {_describe(status)}, out of memory", "job")
    return Crashed(f"rank {rank} was {_describe(status)}", "kill")


def cut_short(rank: int, status: int) -> Aborted:
    """A program's rank has died of its own signal, or has left without `MPI_Finalize`."""
    how = f"was {_describe(status)}" if status < 0 else f"exited with status {status}, without calling MPI_Finalize"
    return Aborted(abs(status) or 1, f"rank {rank} {how}")


def of_a_task(rank: int, step: Step, status: int, mpi_status: int | None) -> Aborted | None:
    """By `srun`'s rules, or None if the other tasks go on. `mpi_status` is that of a process that has died in MPI."""
    if mpi_status is not None:
        status = status or mpi_status
        cause = cut_short(rank, status).cause
    elif status and step.kills_on_bad_exit:
        how = f"was {_describe(status)}" if status < 0 else f"exited with status {status}"
        cause = f"rank {rank} {how}, and `srun --kill-on-bad-exit` ends the others"
    else:
        return None
    return Aborted(128 - status if status < 0 else status or 1, cause)


def block_crashed(rank: int, status: int, position: Position | None, stacks: bytes) -> Crashed:
    where = f"in {position}" if position else f"in block {rank}, between two hooks"
    return Crashed(f"the job's process ended, {_describe(status)} {where}{crashes.users_stacks(stacks)}", "job")


def ran_alone(pid: int) -> Failed | None:
    """An MPI that finds no launcher in its environment makes a world of one rank, and says nothing."""
    with suppress(OSError):
        process = Path(f"/proc/{pid}")
        if f"PMI_FD={PMI_FD}".encode() in (process / "environ").read_bytes().split(b"\0"):
            return None
        if _MPI_LIBRARY.search((process / "maps").read_bytes()) or contains_mpi(process / "exe"):
            return Failed(
                f"{(process / 'exe').readlink().name} was started without the job's variable PMI_FD, so each rank "
                "would run it as a separate one-rank program. A script must pass its environment on, without mpiexec"
            )
    return None


def has_message_library(pid: int) -> bool:
    """It then began with the job's variables, even if it has written over them, as `setproctitle` does."""
    with suppress(OSError):
        return bytes(library_folder().parent) in Path(f"/proc/{pid}/maps").read_bytes()
    return False


def launched_again(pid: int) -> Failed | None:
    """A script's own `mpiexec` makes a world of its own in each rank, though its processes may join the messages."""
    with suppress(OSError):
        process = Path(f"/proc/{pid}")
        given = re.search(rb"(?:^|\0)PMI_FD=(\d+)", (process / "environ").read_bytes())
        if given and int(given[1]) != PMI_FD:
            return Failed(
                f"{(process / 'exe').readlink().name} was started by a script's own mpiexec or mpirun, so each rank "
                "would run a separate copy of it. The script must start it directly"
            )
    return None


def is_open_mpis_launcher(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/exe").readlink().name == "orterun"  # `mpirun` and `mpiexec` are links to it
    return False


def launcher_crashed(rank: int, status: int) -> Failed | None:
    """Open MPI's launcher crashes in a rank before it starts anything, though `mpirun --version` works."""
    if status != -signal.SIGSEGV:
        return None
    return Failed(f"rank {rank} called Open MPI's own mpirun, which cannot run in a rank. Start the program directly")


def _describe(status: int) -> str:
    return crashes.describe(-status if status < 0 else status << 8)
