"""What a launch asks of Slurm, and what it tells its machines."""

import shlex
import sys

from msgspec import Struct

from ebbtide.cloud.slurm.allocations import job_name
from ebbtide.cloud.slurm.folder import LOGS, SharedFolder
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.protocol.agent_settings import Bootstrap


class GuestSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """For `python -m ebbtide.cloud.slurm.guest`."""

    deployment: str
    folder: str
    bootstrap: Bootstrap
    slots: int
    notice_s: float | None
    programs: str | None  # where the controller has Slurm's commands. A login shell may drop that folder from PATH


def sbatch_options(spec: SlurmSpec, deployment: str, token: str, count: int, folder: SharedFolder) -> list[str]:
    """Several machines are one array, which Slurm takes whole or not at all. One is not, since a site may ban those."""
    logs = str(folder.path / LOGS).replace("%", "%%")  # Slurm expands patterns in the whole path, even a relative one's
    return [
        f"--job-name={job_name(deployment, token)}",
        "--no-requeue",  # a machine that has ended never comes back under its id
        "--export=ALL",
        f"--chdir={folder.path}",
        *([f"--array=0-{count - 1}", f"--output={logs}/%A_%a.log"] if count > 1 else [f"--output={logs}/%j.log"]),
        *spec.sbatch_options(),
    ]


def batch_script(spec: SlurmSpec, token: str, folder: SharedFolder) -> str:
    """A login shell has the site's `module`. Each line of `setup` is parsed alone, so it cannot swallow the next."""
    lines = ["#!/bin/bash -l"]
    for command in spec.setup:
        complaint = shlex.quote(f"this command of `cloud.slurm.setup` failed: {command!r}")
        lines.append(f"eval -- {shlex.quote(command)} || {{ printf '%s\\n' {complaint}; exit 1; }}")
    guest = [spec.python or sys.executable, "-m", "ebbtide.cloud.slurm.guest", str(folder.launch_file(token))]
    return "\n".join([*lines, f"exec -- {shlex.join(guest)}\n"])
