"""`ebbtide estimate` on real launchers, on saved figures and on Slurm's accounting."""

import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import pytest

from benchmarks.programs.outcomes import OPEN_MPI
from tests.conftest import run_command

EBBTIDE = str(Path(sys.executable).with_name("ebbtide"))
OWN_MPIEXEC = str(Path(sys.executable).with_name("mpiexec"))
LAUNCHERS = {"mpich": ["mpiexec.mpich"], "openmpi": OPEN_MPI.split()}

# In each, rank 0 is away from MPI for 3 s, while rank 1 waits for it.
SOURCES = {
    "tests.c": """
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    int rank, value = 42, done = 0;
    MPI_Request request;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) value = 0; else sleep(3);
    MPI_Ibcast(&value, 1, MPI_INT, 0, MPI_COMM_WORLD, &request);
    while (!done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    if (rank) printf("%d\\n", value);
    return MPI_Finalize();
}""",
    **{
        f"{module}.f90": f"""
use {module}
integer :: rank, value = 42, error
call MPI_Init(error)
call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
call MPI_Barrier(MPI_COMM_WORLD, error)
if (rank == 0) call sleep(3)
if (rank == 1) value = 0
call MPI_Bcast(value, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
if (rank == 1) print '(i0)', value
call MPI_Finalize(error)
end"""
        for module in ("mpi", "mpi_f08")
    },
    "buffers.py": """
import time
from mpi4py import MPI
comm = MPI.COMM_WORLD
value = bytearray([0 if comm.rank else 42])
comm.Barrier()
time.sleep(0 if comm.rank else 3)
comm.Bcast(value)
if comm.rank:
    print(value[0])
""",
}


def watch(folder, *command, options=("--save", "run.json"), **how):
    words = [EBBTIDE, "estimate", *options, "--", *command]
    return subprocess.run(words, cwd=folder, capture_output=True, text=True, **how)


def forecast(folder, *words):
    return json.loads(run_command("estimate", "--json", *words, cwd=folder).stdout)


def saved(folder, name, **figures):
    (folder / name).write_text(json.dumps({"name": name, "cores": 6, "seconds": 900, "busy": [0.5]} | figures))
    return name


@pytest.mark.story
@pytest.mark.parametrize("mpi", LAUNCHERS)
@pytest.mark.parametrize("source", SOURCES)
def test_it_sees_the_waits_of_an_ordinary_run(tmp_path, source, mpi):
    (tmp_path / source).write_text(SOURCES[source])
    if source.endswith(".py"):
        launcher = [OWN_MPIEXEC] if mpi == "mpich" else LAUNCHERS[mpi]
        program = ["env", *(["MPI4PY_LIBMPI=libmpi.so.40"] if mpi == "openmpi" else []), sys.executable, source]
    else:
        compiler = "mpicc" if source.endswith(".c") else "mpif90"
        subprocess.run([f"{compiler}.{mpi}", source], cwd=tmp_path, check=True)
        launcher, program = LAUNCHERS[mpi], ["./a.out"]
    done = watch(tmp_path, *launcher, "-n", "2", *program)
    assert (done.returncode, done.stdout) == (0, "42\n"), done.stderr
    assert "expected under Ebbtide" in done.stderr and "on a core for only" in done.stderr
    (job,) = forecast(tmp_path, "run.json")["jobs"]
    busy_s = 2 * job["seconds"] * sum(job["busy"]) / len(job["busy"])
    assert job["cores"] == 2 and busy_s > 2.9
    assert 2 * job["seconds"] - busy_s > 2


def test_the_command_has_its_own_input_variables_and_status(tmp_path):
    variables = {"PATH": os.environ["PATH"], "ODD": "a=b c"}
    done = watch(tmp_path, "sh", "-c", "cat; env >&2; exit 7", input="given", env=variables)
    assert (done.returncode, done.stdout) == (7, "given")
    *lines, report = done.stderr.splitlines()
    added = {line.partition("=")[0] for line in lines} - {*variables, "PWD", "SHLVL", "_"}
    assert "ODD=a=b c" in lines and added == {"LD_PRELOAD", "ASAN_OPTIONS", "EBBTIDE_WAITS"}
    assert "no process called MPI" in report and not (tmp_path / "run.json").exists()
    assert watch(tmp_path, "sh", "-c", "kill -TERM $$").returncode == -signal.SIGTERM
    assert watch(tmp_path, "./missing").returncode == 127


@pytest.mark.parametrize(
    "script, complaint",
    [
        ("{mpiexec} -n 1 {rank} : -n 1 env -u LD_PRELOAD {rank}", "only 1 of 2 ranks were seen"),
        ("{mpiexec} -n 1 {rank} && {mpiexec} -n 2 {rank}", "one mpirun, mpiexec or srun at a time"),
        ("MPI4PY_LIBMPI=libmpi.so.40 {mpiexec} -n 2 {rank}", "that of the program's own MPI"),
    ],
)
def test_it_gives_no_figure_unless_it_saw_just_one_jobs_ranks(tmp_path, script, complaint):
    done = watch(
        tmp_path, "sh", "-c", script.format(mpiexec=OWN_MPIEXEC, rank=f"{sys.executable} -c 'import mpi4py.MPI'")
    )
    assert done.returncode == 0 and complaint in done.stderr and "MACHINE-MINUTES" not in done.stderr


def test_jobs_that_lend_are_billed_less_than_tight_ones(tmp_path):
    kinds = {"lends": {}, "chatters": {"waits_per_s": 1000}, "computes": {"busy": [0.95]}, "threads": {"threads": 2}}
    found = {name: forecast(tmp_path, saved(tmp_path, name, **kinds[name]), "--copies", "16") for name in kinds}
    whys = {name: one["jobs"][0]["why_it_cannot_lend"] for name, one in found.items()}
    assert whys["lends"] is None and "every 1 ms" in whys["chatters"] and "95%" in whys["computes"]
    assert "2 cores" in whys["threads"]
    for name, one in found.items():
        bill = one["machine_minutes"]
        assert (bill["packed"], bill["whole_machines"]) == (16 * 6 * 15 / 16, 16 * 16)
        assert bill["floor"] < bill["ebbtide"] < bill["whole_machines"]
        assert (bill["ebbtide"] < bill["packed"]) == (name == "lends"), (name, bill)


@pytest.mark.long
def test_a_week_of_sacct_is_forecast_on_a_stated_assumption(tmp_path):
    lines = ["JobID|JobName|AllocCPUS|Start|End", "1|waits|4|None|Unknown"]
    for job in range(2, 338):  # six run at once
        start = datetime(2026, 1, 5) + timedelta(minutes=30 * job)
        times = f"{start.isoformat()}|{(start + timedelta(hours=3)).isoformat()}"
        lines += [f"{job}|solver|10|{times}", f"{job}.batch|batch|10|{times}"]
    (tmp_path / "week").write_text("\r\n".join(lines) + "\r\n\r\n", encoding="utf-8-sig")
    with ThreadPoolExecutor() as threads:  # each takes about a minute of a core
        found, waiting = threads.map(lambda more: forecast(tmp_path, "week", *more), [(), ("--busy", "0.5")])
    bill = found["machine_minutes"]
    assert len(found["jobs"]) == 336 and "100% of its time" in found["notes"][0] and "1 job left" in found["notes"][1]
    assert (bill["packed"], bill["whole_machines"]) == (336 * 10 * 180 / 16, 336 * 181)
    assert waiting["machine_minutes"]["ebbtide"] < bill["packed"] < bill["ebbtide"] < 1.25 * bill["packed"]


@pytest.mark.parametrize(
    "text, complaint",
    [
        ("", "--format JobID,NCPUS,Start,End"),
        ("JobID|NCPUS|Start|End\n1|4|noon|night\n", "line 2"),
        ("JobID|NCPUS|Start|End\n1|4|2026-01-02T00:00:00|2026-01-01T00:00:00\n", "line 2"),
        ('{"name": "a", "cores": 2, "seconds": 60, "busy": [1.5]}', "busy"),
        ('{"name": "a", "cores": 900000, "seconds": 60, "busy": [1]}', "cores at once"),
    ],
)
def test_a_bad_file_is_refused_by_name(tmp_path, text, complaint):
    (tmp_path / "bad").write_text(text)
    assert complaint in run_command("estimate", "bad", cwd=tmp_path, status=2).stderr


def test_a_minute_with_no_job_is_no_error(tmp_path):
    rows = "1|4|2026-01-05T08:00:00|2026-01-05T08:10:00\n2|4|2026-01-05T08:11:00|2026-01-05T08:21:00\n"
    (tmp_path / "morning").write_text(f"JobID|NCPUS|Start|End\n{rows}")
    assert len(forecast(tmp_path, "morning")["jobs"]) == 2
