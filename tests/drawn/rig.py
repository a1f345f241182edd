"""Compares an undisturbed drawn program with the same under checkpoints, moves and rollbacks."""

import asyncio
import os
import random
import shutil
import subprocess
import sys
import tempfile
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from ebbtide.job.api import JobError
from ebbtide.local.messages import Disturbance, Summary
from ebbtide.snapshot.errors import RankGone, Unfit, Unsavable
from tests.drawn import program
from tests.launcher.rig import program_spec, run, under_mpiexec
from tests.launcher.test_hosts import AS_A_USER
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run, copy_folder
from tests.snapshot.test_python import SYSTEM_PYTHON
from tests.snapshot.test_shortcuts import QuickRun

EVERYTHING = [*dict.fromkeys(program.ACTS.values()), "job", "tmp", "elsewhere"]
RANKS = 2


class Verdict(NamedTuple):
    differences: list[str]
    summary: Summary


def judge(seed: int, host_name: str, steps: int, without=(), whole=False, shortcuts=False) -> Verdict:
    """A `whole` job has MPI, workers and the files' journal. Otherwise one rank is traced alone, which is quicker."""
    host, arguments = HOSTS[host_name], [str(seed), str(steps), *(one for one in EVERYTHING if one not in without)]
    if whole:
        host = host._replace(as_root=True, wrapper=() if host.as_root else AS_A_USER)
        return host.run(_compare_jobs, Path(program.__file__), [*arguments, "mpi"], seed)
    return host.run(_compare_ranks, Path(program.__file__).read_text(), arguments, seed, shortcuts)


async def _compare_ranks(source, arguments, seed, shortcuts):
    with tempfile.TemporaryDirectory() as scratch:
        top, summary = Path(scratch), Summary()
        for name in "job", "tmp", "expected", "found":
            (top / name).mkdir()
        (top / "program.py").write_text(source)
        command = [SYSTEM_PYTHON, "-I", f"{top}/program.py", *arguments]
        environment = {"PATH": "/usr/bin:/bin", "TMPDIR": f"{top}/tmp", "DRAWN_OUT": f"{top}/expected"}
        expected = subprocess.check_output(command, cwd=top / "job", env=environment)
        async with (QuickRun if shortcuts else Run)(*command, env={"DRAWN_OUT": f"{top}/found"}, ranks=2) as run:
            try:
                await run.until_printed()
                async with asyncio.timeout(240):
                    await _disturb(run, top / "found", random.Random(seed), summary)
            except TimeoutError:
                return Verdict([f"it hangs after {run.output[-300:]}"], summary)
            except Unfit as error:
                return Verdict([str(error)], summary)
            except RankGone:
                pass
            ending = await run.rank.ended
            run.read()
            differences = [f"{ending}: {run.output[-600:]}"] if ending.status else []
            if run.output != expected:
                differences.append(_difference("output", expected, run.output))
            return Verdict(differences, summary)


async def _disturb(run, elsewhere, chance, summary):
    """A copy of the folder elsewhere stands for its journal."""
    saved, kept = None, elsewhere.with_name("kept")
    while not (await asyncio.wait([run.rank.ended], timeout=chance.uniform(0, 0.04)))[0]:
        try:
            if not saved or chance.random() < 0.2:
                checkpoint = await run.save()
                for spent in (kept, saved[1]) if saved else ():
                    shutil.rmtree(spent)
                copy_folder(elsewhere, kept)
                saved, summary.checkpoints = checkpoint, summary.checkpoints + 1
                run.rank.thaw()
            elif chance.random() < 0.8:
                left = run.setup.job_folder
                await run.move()
                shutil.rmtree(left)
                summary.moves += 1
            else:
                await run.kill()
                shutil.rmtree(run.setup.job_folder), shutil.rmtree(elsewhere), kept.rename(elsewhere)
                await run.restore(*saved)
                shutil.rmtree(saved[1])
                saved, summary.rollbacks = None, summary.rollbacks + 1
        except Unsavable as refusal:
            summary.refusals.append(refusal.cause.name if refusal.cause.name != "UNREADABLE" else str(refusal))


async def _compare_jobs(script, arguments, seed):
    with tempfile.TemporaryDirectory() as scratch:
        top, summaries = Path(scratch), [Summary()]
        for name in "code", "tmp":
            (top / name).mkdir()
        os.dup2(os.open(top / "log", os.O_WRONLY | os.O_CREAT), 2)
        command = [sys.executable, Path(shutil.copy(script, top / "code")).name, *arguments]

        def on_progress(summary):
            summaries.append(summary)
            if summary.moves and summary.rollbacks:
                (top / "gate").touch()

        os.environ.update(TMPDIR=f"{top}/tmp", DRAWN_OUT="far", DRAWN_GATE=scratch, DRAWN_PACE_S="0")
        expected = under_mpiexec(command, RANKS, top / "code")
        assert expected.status == 0, expected.printed
        os.environ.update(DRAWN_GATE=f"{top}/gate", DRAWN_PACE_S="0.005")
        try:
            found, summary = run(program_spec(command, RANKS), top / "code", Disturbance(0.1, seed=seed), on_progress)
        except JobError as error:
            return Verdict([f"the job failed: {error}\n{(top / 'log').read_text()[-1500:]}"], summaries[-1])
        wanted, got = _facts(expected), _facts(found)
        keys = (key for key in wanted | got if wanted.get(key) != got.get(key))
        return Verdict([_difference(key, wanted.get(key, b""), got.get(key, b"")) for key in keys], summary)


def _facts(outcome):
    return {
        "status": str(outcome.status).encode(),
        **{f"output {source}": text for source, text in outcome.printed.items()},
        **{f"file {name}": contents for name, contents in outcome.files.items()},
    }


def _difference(key, wanted, got):
    if key.startswith("file"):
        return f"{key} differs"
    first = next(pair for pair in zip_longest(wanted.split(b"\n"), got.split(b"\n")) if pair[0] != pair[1])
    return f"{key}:\n    expected {first[0]}\n    found    {first[1]}"
