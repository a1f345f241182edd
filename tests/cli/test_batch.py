"""Existing scripts under `ebbtide batch`, and the launchers that they call there."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.batch import flags, variables
from ebbtide.cli.batch.directives import read_directives
from ebbtide.cli.batch.values import seconds
from ebbtide.client.submission import JobConfig, prepare
from tests.conftest import eventually, run_command
from tests.job.test_shipping import write
from tests.launcher.rig import BIN

SOLVER = f"""#!{BIN}/python
import os, sys
from mpi4py import MPI
total = MPI.COMM_WORLD.reduce(int(open("mesh").read()) + MPI.COMM_WORLD.rank)
if total is not None:
    print(total, os.environ.get("MODEL"), *sys.argv[1:], file=open("solution", "w"))
    print("solved")
"""
SBATCH = """#!/bin/bash -l
#SBATCH --job-name=wing   # the case
#SBATCH -N 1 --ntasks-per-node=3
#SBATCH --time=01:00:00
#SBATCH -p compute
#SBATCH --mail-type END
#SBATCH -o %x.out
#SBATCH --error=%x.err

set -euo pipefail
PATH=$PWD/module:$PATH  # as `module load` brings its own launchers
cd "$SLURM_SUBMIT_DIR"
echo 10 > mesh
mpirun -np $SLURM_NTASKS --bind-to core --oversubscribe --mca btl self,tcp -x MODEL=k-omega ./solver "$1"
srun --mpi=pmi2 sh -c 'echo $SLURM_NTASKS > task.$SLURM_PROCID'
cat solution task.*
"""
# As OpenFOAM's scripts do, it finds its folder by $0, logs each step, and goes on after a failure.
ALLRUN = """#!/bin/sh
cd "${0%/*}" || exit
. ./functions
echo 5 > mesh
runParallel "$@"
cp solution reconstructed
"""
FUNCTIONS = 'runParallel() { launcher=mpiexec; "$launcher" -n 2 "$@" </dev/null > log.solver 2>&1; }'


@pytest.fixture
def case(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(shared_cluster.directory))
    files = {"solver": SOLVER, "module/mpirun": "exit 9", "Allrun": ALLRUN, "functions": FUNCTIONS}
    write(case := tmp_path / "case", files)
    for name in "solver", "module/mpirun", "Allrun":
        (case / name).chmod(0o755)
    return case


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except OSError:
        return True


@pytest.mark.story
def test_a_slurm_script_runs_unchanged_even_with_windows_line_ends(shared_cluster, case):
    (case / "job.sh").write_bytes(b"\xef\xbb\xbf" + SBATCH.replace("\n", "\r\n").encode())
    done = run_command("batch", "--wait", "job.sh", "two words", cwd=case)
    assert "not used: -p compute, --mail-type END" in done.stderr
    assert (case / "wing.out").read_text().endswith("solved\n33 k-omega two words\n3\n3\n3\n")
    assert (case / "wing.err").read_text().endswith("ended with status 0\n")
    with shared_cluster.client() as client:
        specs = [client.job(job.id).spec for job in client.jobs() if job.name == "wing"]
    assert [(spec.blocks, spec.limits.max_time_s) for spec in specs] == [(3, 3960)] * 2
    assert not list(case.glob(".ebbtide-copy*"))


def test_an_empty_script_is_refused_as_under_slurm(case):
    write(case, {"job.sh": "\n"})
    assert "job.sh is empty" in run_command("batch", "job.sh", cwd=case, status=2).stderr


def test_workers_is_the_fixed_size_of_the_jobs_that_have_more_ranks(shared_cluster, case):
    write(case, {"job.sh": "srun -n 1 sh -c 'echo 10 > mesh'\nmpiexec -n 5 ./solver"})
    run_command("batch", "--wait", "--workers", "2", "-J", "spare", "job.sh", cwd=case)
    assert (case / "solution").read_text() == "60 None\n"
    with shared_cluster.client() as client:
        jobs = [client.job(job.id) for job in client.jobs() if job.name == "spare"]
        sizes = {(job.spec.blocks, job.limits.workers, job.limits.max_workers) for job in jobs}
        assert sizes == {(1, 1, 1), (5, 2, 5)}
        spare = client.run(["./solver"], 6, workers=2, directory=case, policy="fixed")
        assert client.wait(spare.id, 120).state == "completed"
        assert sum(task.role == "worker" for task in client.seats(spare.id)) <= spare.limits.workers == 2


def test_the_script_runs_on_detached_and_as_it_was_submitted(case, tmp_path):
    write(case, {"Allrun": ALLRUN.replace("echo 5", f"until [ -e {tmp_path}/go ]; do sleep 0.1; done\necho 5")})
    pid = int(run_command("batch", "--parsable", "case/Allrun", "./solver", cwd=tmp_path).stdout)
    assert os.getsid(pid) == pid
    write(tmp_path, {"case/Allrun": "exit 1\n" * 100, "go": ""})
    eventually(lambda: has_ended(pid), 120)
    assert (case / "reconstructed").read_text() == "11 None\n"
    assert next(tmp_path.glob("slurm-*.out")).read_text().endswith("ebbtide: the script has ended with status 0\n")
    assert "ebbtide" not in (case / "log.solver").read_text()


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("line", ["$0", "same"])
def test_launchers_at_once_that_append_to_one_file_all_keep_their_lines(case, tmp_path, ranks, line):
    step = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; echo {line} >> table; touch -d @99 table"
    loop = f"for n in a b; do srun -n {ranks} sh -c '{step}' $n > {tmp_path}/$n.log 2>&1 & done"
    write(case, {"farm": f"{loop}\nwait\nsort table > sorted"})
    pid = int(run_command("batch", "--parsable", "-o", "../out", "farm", cwd=case).stdout)
    eventually(lambda: sum(log.read_text().count("submitted") for log in tmp_path.glob("out")) == 2, 120)
    write(tmp_path, {"go": ""})
    eventually(lambda: has_ended(pid), 120)
    assert (case / "sorted").read_text() == "".join(f"{line}\n".replace("$0", n) * ranks for n in "ab")


def test_a_name_need_not_be_ascii_though_the_locale_is(case, monkeypatch):
    script = "\ufeff#SBATCH -J böe -o %x.out\nsrun -n 1 sh -c 'echo $0 > größe' $SLURM_JOB_NAME\n"
    (case / "flügel.sh").write_text(script, "utf-8")
    for name, value in {"LC_ALL": "C", "PYTHONUTF8": "0"}.items():
        monkeypatch.setenv(name, value)
    run_command("batch", "--wait", "flügel.sh", cwd=case)
    assert (case / "größe").read_text("utf-8") == "böe\n" and "status 0" in (case / "böe.out").read_text("utf-8")


@pytest.mark.parametrize("is_operator", [True, False])
def test_the_script_goes_on_after_its_programs_own_failure(shared_cluster, case, tmp_path, monkeypatch, is_operator):
    if not is_operator:
        with shared_cluster.client() as client:
            client.add_user("scripter", tmp_path / "scripter.json")
        monkeypatch.setenv("EBBTIDE_CLUSTER", str(tmp_path / "scripter.json"))
    run_command("batch", "--wait", "Allrun", "sh", "-c", "echo half > solution; exit 75", cwd=case)
    assert (case / "reconstructed").read_text() == "half\n"


@pytest.mark.parametrize(
    ("words", "why"),
    [
        (["--tag-output", "./solver"], "--tag-output is refused"),
        (["./absent"], "there is no program ./absent"),
        (["sh", "-c", "echo half > solution; echo > $ELSEWHERE"], "could not be seen through"),
    ],
)
def test_the_script_is_stopped_after_a_failure_that_is_not_its_programs(case, tmp_path, monkeypatch, words, why):
    monkeypatch.setenv("ELSEWHERE", str(tmp_path / "log"))
    write(case, {"solution": "an earlier run's"})
    run_command("batch", "--wait", "-o", "out", "Allrun", *words, cwd=case, status=128 + signal.SIGTERM)
    assert why in (case / "out").read_text() and not (case / "reconstructed").exists()


def test_a_kill_stops_the_script_and_cancels_its_job(shared_cluster, case):
    pid = int(run_command("batch", "--parsable", "-J", "endless", "Allrun", "sleep", "600", cwd=case).stdout)
    with shared_cluster.client() as client:
        eventually(lambda: any((job.name, job.state) == ("endless", "running") for job in client.jobs()), 120)
        os.kill(pid, signal.SIGTERM)
        eventually(lambda: has_ended(pid), 120)
        assert client.job("endless").state == "cancelled"
    assert "cp:" not in next(case.glob("slurm-*.out")).read_text()


def test_a_workflow_gets_the_same_launchers_on_its_path(shared_cluster, case, tmp_path):
    export = run_command("launchers", "my bin", cwd=tmp_path).stdout
    step = f"PATH={BIN}:$PATH; echo 1 > mesh; EBBTIDE_RUN_OPTIONS=--name=rule mpiexec -genv MODEL les -n 2 ./solver"
    names = "OMP_NUM", "GOTO_NUM", "OPENBLAS_NUM", "MKL_NUM", "NUMEXPR_NUM", "VECLIB_MAXIMUM"  # as Snakemake sets them
    workflow = " ".join([export, *(f"{name}_THREADS=2" for name in names), 'sh -c "$0"'])
    subprocess.run(["sh", "-c", workflow, step], cwd=case, stdin=subprocess.DEVNULL, check=True)
    assert (case / "solution").read_text() == "3 les\n"
    with shared_cluster.client() as client:
        assert (client.job("rule").state, client.job("rule").spec.threads) == ("completed", 1)
    run_command("launchers", "my bin", cwd=tmp_path)
    assert "not Ebbtide's" in run_command("launchers", "case/module", cwd=tmp_path, status=2).stderr


def launch(line, **slurm):
    launcher, *words = line.split()
    parsed = flags.parse(launcher, words)
    ranks = flags.count_ranks(launcher, parsed, {f"SLURM_{name}": str(value) for name, value in slurm.items()})
    return ranks, parsed.variables, parsed.command


@pytest.mark.parametrize(
    ("line", "slurm", "ranks", "variables"),
    [
        ("mpirun --np=4 -hostfile hosts --map-by ppr:2:node -bind-to none", {}, 4, {}),
        (
            "mpirun -x UNSET_HERE -x A=b=c --mca coll_tuned_priority 0",
            {"NTASKS": 6},
            6,
            {"A", "OMPI_MCA_coll_tuned_priority"},
        ),
        ("mpiexec -ppn 4 -genv A -1 -env B=2 -genvall", {"JOB_NUM_NODES": 2, "NTASKS": 2}, 8, {"A", "B"}),
        ("srun -n4 -uK1 --exclusive=user --cpu-bind cores --export=ALL,A=1 -W0 --", {"NTASKS": 9}, 4, set()),
        ("srun", {"JOB_NUM_NODES": 3}, 3, {}),
        ("srun -N 2 --ntasks-per-node=5", {}, 10, {}),
    ],
)
def test_usual_flags_are_followed_or_ignored(line, slurm, ranks, variables):
    found = launch(f"{line} ./solver -n 7", **slurm)
    assert (found[0], set(found[1]), found[2]) == (ranks, set(variables), ["./solver", "-n", "7"])


@pytest.mark.parametrize(
    ("line", "slurm", "why"),
    [
        ("mpirun ./solver", {}, "give the number of ranks"),
        ("mpirun -hostfile hosts ./solver", {"NTASKS": 4}, "-hostfile cannot count"),
        ("mpirun --map-by ppr:2:socket ./solver", {"NTASKS": 4}, "--map-by cannot count"),
        ("srun -N 1 ./solver", {"NTASKS": 8, "JOB_NUM_NODES": 2}, "give the number of ranks"),
        ("mpirun -n 2 --stdin all ./solver", {}, "--stdin is refused: standard input"),
        ("mpirun -n 2 --novel ./solver", {}, "--novel is refused"),
        ("srun -ul ./solver", {}, "-l is refused"),
        ("srun -i 3 ./solver", {}, "all, 0 or none"),
        ("srun --wait=60 ./solver", {}, "may only be 0"),
        ("srun ./solver", {"JOB_NUM_NODES": 2, "NTASKS_PER_SOCKET": 8}, "give the number of ranks"),
        ("mpirun -np ./solver", {}, "-np: './solver' is not a whole number"),
        ("mpirun -genv A", {}, "-genv lacks its value"),
    ],
)
def test_flags_that_could_change_the_answer_are_refused_by_name(line, slurm, why):
    with pytest.raises(ValueError, match=why):
        launch(line, **slurm)


def test_directives_are_read_as_slurm_reads_them():
    text = (
        "#!/bin/sh\n#SBATCH -n8 --job='a b' --export=NONE,A=1\n##SBATCH -n 2\n#SBATCH --mem=4G -c 2\nls\n#SBATCH -n 3"
    )
    read = read_directives("job.sh", text, {})
    assert (read.ntasks, read.job_name, read.cpus_per_task) == (8, "a b", 2)
    assert read.unused == ["--mem=4G", "-n 3 (it follows the first command)"]
    given = variables.of_a_script(read, "7", {"HOME": "/home", "OTHER": "x", "SLURM_NODELIST": "n1"})
    assert {name for name in given if not name.startswith("SLURM")} == {"HOME", "A"}
    assert "SLURM_NODELIST" not in given
    times = ["90", "1:30", "1:30:00", "2-1", "1-0:1", "UNLIMITED"]
    assert list(map(seconds, times)) == [5400, 90, 5400, 176400, 86460, 0]


@pytest.mark.parametrize(
    "line",
    [
        "--array=9-1",
        "-a 1-9%many",
        "--hold",
        "--test-only",
        "--ntask=3",
        "-n",
        "-d singleton",
        "-d afterok",
        "hetjob",
        "-n many",
        "--time=soon",
        "-J 'open",
    ],
)
def test_a_directive_that_cannot_be_followed_is_refused_with_its_line(line):
    with pytest.raises(ConfigError, match=f"job.sh, line 2: cannot follow `#SBATCH {line}`"):
        read_directives("job.sh", f"#!/bin/sh\n#SBATCH {line}\n", {})


def test_what_slurm_would_follow_and_a_batch_does_not_is_named():
    text = "#PBS -l nodes=1:ppn=3\n#SBATCH -Qn2 --site-own 5\ncat <<END\n#SBATCH --comment=Monday's\nEND"
    read = read_directives("job.sh", text, {"SBATCH_PARTITION": "short"})
    late = "--comment=Monday's (it follows the first command)"
    assert read.unused == ["#PBS -l nodes=1:ppn=3", "-Q", "--site-own", "5", late, "$SBATCH_PARTITION"]
    assert read.ntasks == 2


def prepare_script(folder, text, command=("./go",)):
    write(folder, {"go": text})
    (folder / "go").chmod(0o755)
    prepare(JobConfig(command=list(command), directory=str(folder), workers=2))


@pytest.mark.parametrize(
    ("text", "command"),
    [
        (ALLRUN, ["./go"]),
        (SBATCH, ["bash", "go"]),
        ("A=1 time /opt/mpi/bin/mpiexec.hydra -n 2 a", ["./go"]),
        ("", ["sh", "-ec", "srun a"]),
    ],
)
def test_a_script_that_calls_a_launcher_is_refused_by_run_at_submission(tmp_path, text, command):
    with pytest.raises(ConfigError, match="Use `ebbtide batch SCRIPT`"):
        prepare_script(tmp_path, text, command)


@pytest.mark.parametrize(
    ("text", "is_warned"),
    [
        ("if [ $1 ]; then\n  mpirun -n 2 a\nfi", True),
        ('[ "$PMI_RANK" ] && exec a\nmpirun -n 2 $0', True),
        ("# mpirun -n 2 a; srun a\nmpirun --version\necho like mpirun does", False),
    ],
)
def test_a_script_that_only_may_call_one_gets_a_warning(tmp_path, caplog, text, is_warned):
    prepare_script(tmp_path, f"#!/bin/sh\n{text}")
    assert ("ebbtide batch" in caplog.text) == is_warned


@pytest.mark.parametrize("command", [[sys.executable, "solver.py"], ["./go"]])
@pytest.mark.parametrize("first_line", ["", "#!/usr/bin/env python3\n"])
def test_a_python_programs_usage_line_is_not_taken_for_a_call(tmp_path, caplog, command, first_line):
    write(tmp_path, {"solver.py": f'{first_line}"""Usage:\n\n    mpiexec -n 4 python solver.py\n"""\n'})
    prepare_script(tmp_path, f"#!/bin/sh\nexec {sys.executable} solver.py", command)
    assert "ebbtide batch" not in caplog.text


def test_a_shell_script_that_another_names_gets_the_warning_too(tmp_path, caplog):
    write(tmp_path, {"inner.sh": "mpirun -n 2 a\n"})
    prepare_script(tmp_path, "#!/bin/sh\n. ./inner.sh")
    assert "ebbtide batch" in caplog.text
