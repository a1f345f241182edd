"""Compiled programs: their libraries, their paths into the directory, and the ways in which they cannot run."""

import shutil
import subprocess

import pytest
from msgspec import structs

from ebbtide import JobError
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.program import plan_program
from tests.launcher.rig import BIN, build, program_spec, run
from tests.launcher.test_hosts import AS_A_USER, DOCKER, Host

HELLO = "#include <mpi.h>\nint main() { MPI_Init(0, 0); MPI_Finalize(); }"


def compile_in(folder, source, *words, compiler="gcc"):
    subprocess.run([compiler, "-xc", "-", "-xnone", *words], input=source, text=True, cwd=folder, check=True)


def test_a_static_mpi_is_refused_and_a_shared_one_draws_no_remark(tmp_path, caplog):
    compile_in(tmp_path, HELLO, "-o", "shared", compiler=BIN / "mpicc")
    plan_program(["./shared"], str(tmp_path))
    assert not caplog.messages
    linking = ["-l:libmpich.a", "-s", "-Wl,--as-needed,--unresolved-symbols=ignore-all"]
    compile_in(tmp_path, "int MPI_Init(); int main() { MPI_Init(0, 0); }", "-o", "static", *linking)
    with pytest.raises(ConfigError, match="linked in statically"):
        plan_program(["./static"], str(tmp_path))
    plan_program(["nice", "./static"], str(tmp_path))
    assert "static has its MPI linked in statically" in caplog.text


@pytest.mark.parametrize("command", ["./solver", "env A=1 ./solver", "sh launch.sh"])
def test_spawning_and_a_gpu_are_named_also_behind_a_script(tmp_path, caplog, command):
    compile_in(tmp_path, "", "-shared", "-o", "libcudart.so")
    spawning = HELLO.replace("MPI_Finalize()", "MPI_Comm_spawn(0, 0, 0, 0, 0, 0, 0, 0)")
    compile_in(tmp_path, spawning, "-o", "solver", "-L.", "-Wl,--no-as-needed", "-lcudart", compiler=BIN / "mpicc")
    (tmp_path / "launch.sh").write_text('cd results && "$PWD"/../solver | tee log')
    plan_program(command.split(), str(tmp_path), environment={"LD_LIBRARY_PATH": "."})
    assert [text.split()[:3] for text in caplog.messages] == [["solver", "can", "spawn"], ["solver", "can", "use"]]


def test_a_systems_library_is_named_but_not_those_that_it_brings(tmp_path, caplog):
    compile_in(tmp_path, "int main() {}", "-Wl,--no-as-needed", "-lgfortran", "-lm")
    plan_program(["./a.out"], str(tmp_path))
    [remark] = caplog.messages
    assert "libgfortran" in remark and remark.count(".so") == 1


def test_a_solvers_many_libraries_are_counted_and_not_listed(tmp_path, caplog):
    (case := tmp_path / "case").mkdir()
    for number in range(5):
        compile_in(tmp_path, "", "-shared", "-o", f"libpart{number}.so")
    compile_in(case, "int main() {}", "-L..", "-Wl,--no-as-needed", *(f"-lpart{number}" for number in range(5)))
    plan_program(["./a.out"], str(case), environment={"LD_LIBRARY_PATH": str(tmp_path)})
    assert caplog.messages == [f"a.out needs libraries that every machine must have: 5 below {tmp_path}"]


def test_libraries_that_machines_may_lack_are_named(tmp_path, caplog):
    (case := tmp_path / "case").mkdir()
    for name in "case/libnear.so", "libfar.so", "libgone.so":
        compile_in(tmp_path, "", "-shared", "-o", name)
    compile_in(case, "int main() {}", "-L.", "-L..", "-Wl,--no-as-needed", "-lnear", "-lfar", "-lgone")
    (tmp_path / "libgone.so").unlink()
    plan_program(["./a.out"], str(case), environment={"LD_LIBRARY_PATH": f"{case}:{tmp_path}"})
    assert [text.rpartition(": ")[2] for text in caplog.messages] == ["libgone.so", f"{tmp_path}/libfar.so"]


@pytest.mark.parametrize("compiler", [BIN / "mpicc", "mpicc.openmpi"], ids=["mpich", "open_mpi"])
def test_a_script_that_calls_mpiexec_fails_by_name(tmp_path, compiler):
    (tmp_path / "hello.c").write_text(HELLO)
    build(tmp_path / "hello.c", tmp_path / "hello", compiler)
    with pytest.raises(JobError, match="was started by a script's own mpiexec"):
        run(program_spec(["sh", "-c", f"{BIN}/mpiexec -n 1 ./hello"], 2), tmp_path)


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@"; true', "sh"]], ids=["directly", "in a script"])
def test_open_mpis_own_mpirun_fails_by_name(tmp_path, wrapper):
    with pytest.raises(JobError, match="called Open MPI's own mpirun"):
        run(program_spec([*wrapper, "mpirun.openmpi", "--allow-run-as-root", "-n", "1", "true"], 2), tmp_path)


def test_a_script_may_ask_for_mpiruns_version_and_clear_other_programs_variables(tmp_path):
    assert run(program_spec(["sh", "-ec", "mpirun.openmpi --version; env -i /bin/true"], 2), tmp_path)[0].status == 0


def test_a_later_program_without_the_jobs_variables_fails_by_name(tmp_path):
    compile_in(tmp_path, HELLO, "-o", "hello", compiler=BIN / "mpicc")
    with pytest.raises(JobError, match="separate one-rank program"):
        run(program_spec(["sh", "-c", "./hello; env -i UCX_TLS=self ./hello"], 2), tmp_path)


def test_a_solver_may_start_an_mpi_tool_on_its_own(tmp_path):
    compile_in(tmp_path, HELLO, "-o", "tool", compiler=BIN / "mpicc")
    calling = HELLO.replace("MPI_Finalize", 'system("env -i UCX_TLS=self ./tool && echo ran"); MPI_Finalize')
    compile_in(tmp_path, f"#include <stdlib.h>\n{calling}", compiler=BIN / "mpicc")
    assert run(program_spec(["./a.out"], 2), tmp_path)[0].printed == {(0, 1): b"ran\n", (1, 1): b"ran\n"}


def test_a_program_may_write_its_title_over_its_first_environment(tmp_path):
    retitling = HELLO.replace("}", "for (char** entry = environ; *entry; entry++) **entry = 0; }")
    compile_in(tmp_path, f"extern char** environ;\n{retitling}", compiler=BIN / "mpicc")
    assert run(program_spec(["./a.out"], 2), tmp_path)[0].status == 0


def test_a_static_mpi_that_a_script_starts_without_its_variables_fails_by_name(tmp_path):
    linking = ["-l:libmpich.a", "-l:libhwloc.so.15", "-l:libucp.so.0", "-l:libucs.so.0", "-lm", "-s"]
    source = "int MPI_Init(), MPI_Finalize(); int main() { MPI_Init(0L, 0L); MPI_Finalize(); }"
    compile_in(tmp_path, source, "-o", "static", *linking)
    with pytest.raises(JobError, match="separate one-rank program"):
        run(program_spec(["sh", "-c", "env -i UCX_TLS=self ./static; true"], 2), tmp_path)


def test_a_program_gets_its_own_libcrypto(tmp_path):
    compile_in(tmp_path, "int newer;", "-shared", "-Wl,-soname,libcrypto.so.3", "-o", "libcrypto.so.3")
    loading = HELLO.replace("}", 'return !dlsym(dlopen("libcrypto.so.3", RTLD_NOW), "newer"); }')
    compile_in(tmp_path, f"#include <dlfcn.h>\n{loading}", compiler=BIN / "mpicc")
    script = "LD_LIBRARY_PATH=$PWD:$LD_LIBRARY_PATH ./a.out"
    assert run(program_spec(["sh", "-c", script], 2), tmp_path)[0].status == 0


async def run_there(spec, folder):
    return run(spec, folder)


@pytest.mark.parametrize("denied", [{}, DOCKER], ids=["namespaces", "plain"])
def test_absolute_paths_into_the_directory_mean_the_copy(tmp_path, denied):
    case, shipped, unmounted = tmp_path / "case", tmp_path / "shipped", "/no/such/mount/case"
    (shipped / "lib").mkdir(parents=True)
    (shipped / "deck").write_text("old\n")
    shutil.copytree(shipped, case)
    (case / "ignored").write_text("left behind\n")
    (tmp_path / "link").symlink_to(case)
    compile_in(shipped, "int answer() { return 42; }", "-shared", "-o", "lib/libown.so")
    compile_in(shipped, "int answer(); int main() { return answer(); }", "-Llib", "-lown")
    script = f"""echo new > deck; cat {case}/deck {tmp_path}/link/deck {case}/ignored; cd {case}/lib
        mv {case}/deck {unmounted}/moved; [ ! -e {case}/deck ]; LD_LIBRARY_PATH={unmounted}/lib {case}/a.out"""
    spec = program_spec(["sh", "-ec", script], 1)
    spec = structs.replace(spec, program=structs.replace(spec.program, directory=[str(case), unmounted]))
    outcome, _ = Host(True, denied, AS_A_USER).run(run_there, spec, shipped)
    assert outcome == (42, None, {(0, 1): b"new\nnew\nleft behind\n"}, {"moved": b"new\n"})
    assert (case / "deck").read_text() == "old\n"
