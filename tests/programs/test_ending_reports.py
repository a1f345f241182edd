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
