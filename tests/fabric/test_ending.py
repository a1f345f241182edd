"""Open MPI does not sleep for a second in MPI_Finalize, though a program's own sleeps are left alone."""

import os
import subprocess

from ebbtide.fabric.library import FABRIC, library_folder
from tests.fabric.harness import run_ranks

COUNTING = '#include <stdio.h>\nunsigned sleep(unsigned seconds) { return !printf("slept %u\\n", seconds); }'
SOLVER = "#include <mpi.h>\n#include <unistd.h>\nint main(void) { MPI_Init(0, 0), sleep(1), MPI_Finalize(), sleep(1); }"
PLUGIN = """
#include <pthread.h>
#include <unistd.h>
static void* rest(void* unused) { return sleep(1), unused; }
__attribute__((constructor)) static void load(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, rest, NULL), pthread_join(thread, NULL);
}
"""


def compiled(path, source, compiler="cc"):
    kind = ["-shared", "-fPIC"] if path.suffix == ".so" else []
    subprocess.run([compiler, "-xc", "-", "-xnone", "-pthread", *kind, "-o", path], input=source.encode(), check=True)
    return path


def test_only_the_components_own_second_is_skipped(tmp_path):
    preload = {"LD_PRELOAD": f"{library_folder() / FABRIC}:{compiled(tmp_path / 'counting.so', COUNTING)}"}
    solver = compiled(tmp_path / "solver", SOLVER, "mpicc.openmpi")
    assert run_ranks([solver], 2, environment=preload) == ["slept 1\nslept 1\n"] * 2


def test_a_thread_may_sleep_while_a_library_that_is_being_loaded_waits_for_it(tmp_path):
    plugin = compiled(tmp_path / "plugin.so", PLUGIN)
    loader = compiled(tmp_path / "loader", f'#include <dlfcn.h>\nint main(void) {{ return !dlopen("{plugin}", 2); }}')
    subprocess.run(loader, env=os.environ | {"LD_PRELOAD": str(library_folder() / FABRIC)}, check=True, timeout=60)
