"""Whatever a batch script starts by the bare name of a launcher is a job, with the script's whole environment."""

import os
import subprocess
import sys

import pytest

from ebbtide.cli.batch import wrappers
from ebbtide.fabric import library
from tests.cli.scripts import desk_on
from tests.launcher.rig import BIN


@pytest.fixture
def desk(shared_cluster, tmp_path, monkeypatch):
    yield from desk_on(shared_cluster, tmp_path, monkeypatch)


STARTER = r"""
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words, char **variables) {
    pid_t child;
    if (count == 2) return execlp(words[1], words[1], "--version", NULL);
    return posix_spawnp(&child, words[1], NULL, NULL, words + 1, variables) || wait(NULL) < 0;
}
"""
SOLVER = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
    int rank, size;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (count > 1 && rank == 1) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) printf("%d\n", size);
    return MPI_Finalize();
}
"""
FORMS = [
    "mpirun --version",
    "(exec mpirun --version)",
    "timeout 1h nice mpirun --version",
    "env -i PATH=$PATH mpirun --version",
    "LD_PRELOAD=libm.so.6 sh -c 'mpirun --version'",
    "echo --version | xargs mpirun",
    "printf 'all:\\n\\t@mpirun --version' | make -f -",
    f'{sys.executable} -c \'import subprocess; subprocess.run(["mpirun", "--version"])\'',
    "./starter mpirun",
    "./starter mpirun --version",
    "PATH=/usr/bin ./static mpirun",
    "(PATH=/usr/bin; mpirun --version)",
    "(PATH=/usr/bin; srun --version)",
    "LD_LIBRARY_PATH=$PWD/broken mpirun --version",
]


def test_no_way_of_starting_a_launcher_reaches_the_one_that_a_module_has_put_first(desk):
    desk.put("module/mpirun", "#!/bin/sh\necho real")
    desk.put("broken/libc.so.6", "no library")
    for name, option in {"starter": "-fsanitize=address", "static": "-static"}.items():
        subprocess.run(["gcc", option, "-xc", "-", "-o", desk.case / name], input=STARTER, text=True, check=True)
    lines = [f"{form} > said.{number}" for number, form in enumerate(FORMS)]
    start = ["#!/bin/bash", "PATH=$PWD/module:$PATH", "export ASAN_OPTIONS=detect_leaks=0"]
    desk.put("job.sh", "\n".join([*start, *lines, "$PWD/module/mpirun > by-path 2>&1"]))
    desk.through("job.sh")
    assert [form for number, form in enumerate(FORMS) if "(Ebbtide)" not in desk.text(f"said.{number}")] == []
    assert desk.text("by-path") == "real\n" and desk.text("slurm-*.out").count("mpirun runs on this host") == 1


def test_ranks_get_the_scripts_functions_and_libraries_and_nothing_of_the_batchs_own(desk):
    script = """
        #!/bin/bash
        work() { echo "$LD_PRELOAD" "$LD_LIBRARY_PATH" "$PATH"; }
        export -f work
        export LD_PRELOAD=libm.so.6 LD_LIBRARY_PATH=/opt/solver/lib
        srun bash -c work > bare
        "$(command -v srun)" bash -c work > by-path
    """
    desk.put("job.sh", script)
    desk.through("job.sh")
    for seen in desk.text("bare"), desk.text("by-path"):
        assert "libm.so.6" in seen and "/opt/solver/lib" in seen
        assert library.LAUNCHERS not in seen and ".ebbtide-copy" not in seen
    assert "on this host" not in desk.text("slurm-*.out")


def test_a_script_can_start_itself_as_its_tasks_and_as_its_next_leg(desk):
    script = """
        #!/bin/bash
        #SBATCH -n 2
        if [ "$1" = task ]; then echo $2 > done.$2.$SLURM_PROCID; exit; fi
        srun bash "$0" task $1
        [ $1 = 2 ] || ebbtide batch --parsable -d afterok:$SLURM_JOB_ID "$0" 2 > next
    """
    desk.put("chain.sh", script)
    desk.through("chain.sh", "1")
    desk.wait(int(desk.text("next")))
    assert desk.text("done.*") == "1\n1\n2\n2\n"


def test_a_step_can_read_the_batchs_output_and_its_own_log_has_no_line_of_ebbtides(desk):
    desk.put("job.sh", "echo Energy 5\nsrun grep -h ^Energy *.out > first\nsrun grep -h ^Energy *.out > second 2>&1")
    desk.through("job.sh")
    assert desk.text("first") == desk.text("second") == "Energy 5\n"
    assert desk.text("slurm-*.out").count("ebbtide: submitted") == 2


@pytest.mark.parametrize("compiler", [BIN / "mpicc", "mpicc.openmpi"], ids=["mpich", "open_mpi"])
def test_slurms_variables_mislead_no_mpi_and_a_crash_in_one_ends_the_step(desk, compiler):
    subprocess.run([compiler, "-xc", "-", "-o", desk.case / "solver"], input=SOLVER, text=True, check=True)
    desk.put(
        "job.sh",
        "#SBATCH -N 2 -n 3\nsrun ./solver > seen; mpirun ./solver >> seen; srun ./solver crash; echo $? >> seen",
    )
    desk.through("job.sh")
    assert desk.text("seen") == "3\n3\n134\n"


def test_launchers_work_where_no_program_may_run_from_the_temporary_folder(desk):
    desk.put("job.sh", 'srun --version; "$(command -v mpirun)" --version')
    (closed := desk.top / "closed").mkdir()
    mount = 'mount -t tmpfs -o noexec none "$TMPDIR" && exec ebbtide batch --wait job.sh'
    unshare = ["unshare", "--mount", "--map-root-user", "sh", "-c", mount]
    subprocess.run(unshare, cwd=desk.case, env=os.environ | {"TMPDIR": str(closed)}, check=True)
    assert desk.text("slurm-*.out").count("(Ebbtide)") == 2


def test_launchers_work_if_ebbtide_is_installed_in_a_folder_with_a_space(tmp_path, monkeypatch):
    for name, target in ("my libraries", library.library_folder()), ("my python", sys.prefix):
        (tmp_path / name).symlink_to(target)
    monkeypatch.setattr(library, "library_folder", lambda: tmp_path / "my libraries")
    monkeypatch.setattr(sys, "executable", str(tmp_path / "my python/bin/python"))
    with wrappers.leading_to_launchers(os.environ) as variables:
        script = '"$(command -v srun)" --version; PATH=/usr/bin; mpirun --version'
        done = subprocess.run(["sh", "-c", script], env=variables | {"EBBTIDE_BATCH": ""}, capture_output=True)
    assert done.stdout.count(b"(Ebbtide)") == 2, done.stderr


@pytest.mark.parametrize("end", ["\n", "\r\n"])
def test_a_script_keeps_its_own_carriage_returns_and_gets_no_limit_on_its_threads(desk, monkeypatch, end):
    monkeypatch.delenv("GOTO_NUM_THREADS", raising=False)
    desk.put("job.sh", f"#!/bin/sh{end}echo 1x$GOTO_NUM_THREADS | tr x '\r' > out{end}")
    desk.through("job.sh")
    assert (desk.case / "out").read_bytes() == b"1\r\n"


def test_a_job_that_asks_for_as_many_threads_as_ranks_is_not_taken_for_a_workflows_rule(desk):
    names = "OMP_NUM", "GOTO_NUM", "OPENBLAS_NUM", "MKL_NUM", "NUMEXPR_NUM", "VECLIB_MAXIMUM"
    exports = " ".join(f"{name}_THREADS=2" for name in names)
    desk.put("job.sh", f"#SBATCH -n2 -c2\nexport {exports}\nsrun printenv OMP_NUM_THREADS > out")
    desk.through("job.sh")
    assert desk.text("out") == "2\n2\n"


def test_a_tmpdir_that_the_program_makes_comes_back_and_one_that_is_left_out_is_named(desk):
    step = "srun sh -c 'mkdir -p $TMPDIR; echo 42 > $TMPDIR/out'"
    desk.put(".ebbtideignore", "ignored/")
    desk.put("ignored/staged", "7")
    desk.put("job.sh", f"TMPDIR=$PWD/made {step}\nexport TMPDIR=$PWD/ignored\n{step}\ncd made\n{step}")
    desk.through("job.sh")
    assert desk.text("made/out") == "42\n"
    assert all(f"does not come back: {path}" in desk.text("slurm-*.out") for path in ("ignored", "../ignored"))
