"""The campaign's unchanged MPI programs, whose output and files must be those of a run under `mpiexec`."""

import random
import secrets
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from ebbtide.client import Client
from tests.campaign.clients import DrawPlan

PROGRAM = Path(__file__).with_name("ring") / "ring.py"
RANKS = 8
NAP_S = 0.1
SHARE = 0.3  # of the campaign's jobs


@dataclass(frozen=True)
class ProgramOutcome:
    lines: list[bytes]  # by rank, and within a rank as printed
    files: dict[str, bytes]
    digest = None  # `mpiexec` gives none


@dataclass(frozen=True)
class ProgramPlan:
    """Stands in the place of a `JobPlan`."""

    arguments: list[str]
    policy: str
    key: str
    pace: tuple[str, ...] = (str(NAP_S),)  # the arguments that only take time
    options: dict[str, object] = field(default_factory=dict)  # further arguments of `Client.run`
    kind = None  # it has no class

    def submit(self, client: Client) -> str:
        command = [sys.executable, PROGRAM.name, *self.arguments, *self.pace]
        options = {"directory": PROGRAM.parent, "policy": self.policy} | self.options
        return client.run(command, RANKS, submission_id=self.key, **options).id

    def reference(self) -> ProgramOutcome:
        mpiexec = [Path(sys.executable).with_name("mpiexec"), "-n", str(RANKS)]
        with tempfile.TemporaryDirectory() as folder:
            command = [*mpiexec, sys.executable, PROGRAM, *self.arguments, "0"]
            printed = subprocess.check_output(command, cwd=folder, stdin=subprocess.DEVNULL)
            return _outcome(printed, list(Path(folder).iterdir()))

    def differences(self, client: Client, job: str, expected: ProgramOutcome) -> list[str]:
        found = saved_by(client, job)
        names = sorted(found.files.keys() | expected.files.keys())
        wrong = [name for name in names if found.files.get(name) != expected.files.get(name)]
        return wrong + ["output"] * (found.lines != expected.lines) + ["status"] * (client.job(job).exit_status != 0)


def saved_by(client: Client, job: str) -> ProgramOutcome:
    printed = b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None)
    with tempfile.TemporaryDirectory() as folder:
        return _outcome(printed, client.save_files(job, folder))


def wrong_so_far(found: ProgramOutcome, earlier: ProgramOutcome, expected: ProgramOutcome) -> list[str]:
    """Each rank's lines and rows must begin those of the whole run, and rows that were once saved must stay."""
    wrong = []
    for rank in {line.partition(b" ")[0] for line in found.lines}:
        given, right = ([one for one in run.lines if one.partition(b" ")[0] == rank] for run in (found, expected))
        wrong += ["output"] * (given != right[: len(given)])
    for name in (name for name in expected.files if name.startswith("rows-")):
        rows = found.files.get(name, b"")
        wrong += [name] * (not expected.files[name].startswith(rows) or len(rows) < len(earlier.files.get(name, b"")))
    return wrong + [f"absence of {name}" for name in earlier.files.keys() & expected.files.keys() - found.files.keys()]


def _outcome(printed: bytes, files: list[Path]) -> ProgramOutcome:
    lines = sorted(printed.splitlines(), key=lambda line: line.split()[:1])
    return ProgramOutcome(lines, {path.name: path.read_bytes() for path in files})


def with_programs(others: DrawPlan) -> DrawPlan:
    def draw_plan(draw: random.Random, iterations: int):
        if draw.random() > SHARE:
            return others(draw, iterations)
        # The larger messages do not fit a ring of the message library, so a drain finds them half sent.
        numbers = draw.randint(iterations // 2, iterations), draw.choice([64, 64, 100_000]), draw.getrandbits(32)
        policy = draw.choice(["adaptive", "balanced", "fixed"])
        return ProgramPlan(list(map(str, numbers)), policy, secrets.token_hex(8))

    return draw_plan
