"""Runs Slurm's commands, which every site has, whatever its version of Slurm and its kind of authentication."""

import asyncio
import contextlib
import os
import re
import shutil
from dataclasses import dataclass

from ebbtide.base import linux
from ebbtide.cloud.provider import CloudError, RejectedError
from ebbtide.job.environment import looks_secret

COMMAND_S = 40.0  # Slurm's own commands give up sooner, unless the site has raised `MessageTimeout`

# Slurm's commands take these variables as options. SQUEUE_PARTITION would hide machines, and SBATCH_WAIT would hang a
# launch. The others describe an allocation that this process happens to run in, and would mislead MPI in the next one.
OF_A_LAUNCHER = re.compile(r"(SLURM|SLURMD|SBATCH|SQUEUE|SCANCEL|SCONTROL|SRUN|PMI|PMIX)_.*")
# These say how to reach the site and whom to charge, and sites tell their users to set them.
_OF_THE_SITE = re.compile(r"SLURM_CONF(_SERVER)?|SBATCH_(ACCOUNT|PARTITION|QOS|RESERVATION|CONSTRAINT|WCKEY)")


class CommandFailedError(CloudError):
    """A command exited with an error. Its status is the same for a refusal as for a reply that never came."""


@dataclass(frozen=True)
class Commands:
    """The commands of one Slurm cluster."""

    programs: str | None = None  # their folder, if it is not on PATH
    conf: str | None = None

    def folder(self) -> str | None:
        """Where the commands are on this host, if they are here at all."""
        found = shutil.which("squeue", path=self.programs)
        return found and os.path.dirname(found)

    def environment(self) -> dict[str, str]:
        """`sbatch` stores its environment with the job, so credentials are left out."""
        return {
            name: value
            for name, value in os.environ.items()
            if _OF_THE_SITE.fullmatch(name) or not (OF_A_LAUNCHER.fullmatch(name) or looks_secret(name, value))
        } | {"SLURM_TIME_FORMAT": "%s", **({"SLURM_CONF": self.conf} if self.conf else {})}

    async def run(self, program: str, *arguments: str, script: str = "", with_errors: bool = False) -> str:
        """Returns what the command printed. Raises `CloudError` unless it succeeded."""
        pipe = asyncio.subprocess.PIPE
        path = os.path.join(self.programs or "", program)
        try:
            # Not a pipe, since uvloop raises `RuntimeError` at a write to a command that has already exited.
            with open(linux.memfd_create("script"), "w+b", buffering=0) as stdin:
                stdin.write(script.encode())
                stdin.seek(0)
                process = await asyncio.create_subprocess_exec(
                    path, *arguments, stdin=stdin, stdout=pipe, stderr=pipe, env=self.environment()
                )
        except OSError as error:
            advice = "put Slurm's commands on PATH, or name their folder in `cloud.slurm.programs`"
            raise RejectedError(f"cannot run {path}: {error.strerror}; {advice}") from None
        try:
            async with asyncio.timeout(COMMAND_S):
                output, errors = await process.communicate()
        except TimeoutError:
            raise CloudError(f"{program} got no answer from Slurm in {COMMAND_S:g} s") from None
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
        if process.returncode:
            lines = dict.fromkeys(filter(None, errors.decode(errors="replace").splitlines()))
            raise CommandFailedError("; ".join(lines)[-1000:] or f"{program} exited with {process.returncode}")
        return (output + errors * with_errors).decode(errors="replace")
