"""Compares a drawn program under `mpiexec` with the same under checkpoints, moves and rollbacks."""

import os
import shutil
import sys
import tempfile
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from ebbtide.job.api import JobError
from ebbtide.local.messages import Disturbance, Summary
from tests.drawn import program
from tests.launcher.rig import program_spec, run, under_mpiexec
from tests.launcher.test_hosts import AS_A_USER
from tests.snapshot.hosts import DOCKER, Host

HOSTS = {"namespaces": Host(True, {}), "plain": Host(True, DOCKER, AS_A_USER)}
EVERYTHING = [*dict.fromkeys(program.ACTS.values()), "job", "tmp", "elsewhere"]
RANKS = 2


class Verdict(NamedTuple):
    differences: list[str]
    summary: Summary


def judge(seed: int, mode: str, steps: int, without=(), known=False) -> Verdict:
    """Lasting children are left out in plain mode, where they would only have every snapshot refused."""
    families = [one for one in EVERYTHING if one not in without and (one, mode) != ("children", "plain")]
    return compare(Path(program.__file__), [str(seed), str(steps), *families, *["known"] * known], mode, seed)


def compare(script: Path, arguments=(), mode="namespaces", seed=0) -> Verdict:
    """The script should wait, somewhere, for the file `$DRAWN_GATE`. It may write in the folder `$DRAWN_OUT`."""
    return HOSTS[mode].run(_compare, script, arguments, seed)


async def _compare(script, arguments, seed):
    with tempfile.TemporaryDirectory() as scratch:
        top, summaries = Path(scratch), [Summary()]
        for name in "code", "tmp", "expected", "found":
            (top / name).mkdir()
        os.dup2(os.open(top / "log", os.O_WRONLY | os.O_CREAT), 2)
        command = [sys.executable, Path(shutil.copy(script, top / "code")).name, *arguments]

        def on_progress(summary):
            summaries.append(summary)
            if summary.moves and summary.rollbacks:
                (top / "gate").touch()

        os.environ.update(TMPDIR=f"{top}/tmp", DRAWN_OUT=f"{top}/expected", DRAWN_GATE=scratch, DRAWN_PACE_S="0")
        expected = under_mpiexec(command, RANKS, top / "code")
        assert expected.status == 0, expected.printed
        os.environ.update(DRAWN_OUT=f"{top}/found", DRAWN_GATE=f"{top}/gate", DRAWN_PACE_S="0.005")
        try:
            found, summary = run(program_spec(command, RANKS), top / "code", Disturbance(0.1, seed=seed), on_progress)
        except JobError as error:
            return Verdict([f"the job failed: {error}\n{(top / 'log').read_text()[-1500:]}"], summaries[-1])
        wanted, got = _facts(expected, top / "expected"), _facts(found, top / "found")
        keys = (key for key in wanted | got if wanted.get(key) != got.get(key))
        return Verdict([_difference(key, wanted.get(key, b""), got.get(key, b"")) for key in keys], summary)


def _facts(outcome, elsewhere):
    outside = (path for path in elsewhere.rglob("*") if not path.is_symlink() and path.is_file())
    return {
        "status": str(outcome.status).encode(),
        **{f"output {source}": text for source, text in outcome.printed.items()},
        **{f"file {name}": contents for name, contents in outcome.files.items()},
        **{f"file elsewhere {path.relative_to(elsewhere)}": path.read_bytes() for path in outside},
    }


def _difference(key, wanted, got):
    if key.startswith("file"):
        return f"{key} differs"
    first = next(pair for pair in zip_longest(wanted.split(b"\n"), got.split(b"\n")) if pair[0] != pair[1])
    return f"{key}:\n    expected {first[0]}\n    found    {first[1]}"
