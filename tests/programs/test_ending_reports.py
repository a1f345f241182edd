"""What `ebbtide run` says of a program's end is true, and is marked as its own."""

import subprocess

from tests.conftest import run_command

SOURCE = """#include <mpi.h>
#include <signal.h>
int main(int count, char** words) {
    MPI_Init(0, 0);
    if (words[1][0] == 'c') raise(SIGSEGV);
    MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
"""


def run_script(script, compiler, cluster, folder, status):
    subprocess.run([compiler, "-xc", "-", "-o", "solver"], input=SOURCE, text=True, cwd=folder, check=True)
    return run_command("run", "-C", cluster.directory, "-n", 1, "--", "sh", "-c", script, cwd=folder, status=status)


def test_a_crash_is_reported_though_the_script_starts_another_program(shared_cluster, tmp_path):
    assert "SIGSEGV" in run_script("./solver crash; ./solver wait", "mpicc.mpich", shared_cluster, tmp_path, 11).stderr


def test_each_line_of_ebbtides_begins_with_its_name(shared_cluster, tmp_path):
    said = run_script("./solver wait", "mpicc.openmpi", shared_cluster, tmp_path, 124).stderr
    assert "needs libraries" in said and "rank 0 waits" in said
    assert all(line.startswith("ebbtide: ") for line in said.splitlines())


def test_a_rank_that_exits_between_two_programs_ends_the_job_with_its_status(shared_cluster, tmp_path):
    source = "#include <mpi.h>\nint main() { MPI_Init(0, 0), MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize(); }"
    subprocess.run(["mpicc.mpich", "-xc", "-", "-o", "solver"], input=source, text=True, cwd=tmp_path, check=True)
    script = './solver; [ "$PMI_RANK" != 1 ] || exit 3; ./solver'
    said = run_command("run", "-C", shared_cluster.directory, "-n", 2, "--", "sh", "-c", script, cwd=tmp_path, status=3)
    assert "rank 1 exited with status 3, while" in said.stderr and "roll" not in said.stderr
