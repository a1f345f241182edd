"""What a program finds round it, beside its files and variables: a temporary folder, a stack and a umask."""

import os
import resource
import sys

import pytest
from msgspec import structs

from ebbtide.client.program import plan_program
from tests.launcher.rig import OFTEN, program_spec, run, touching
from tests.launcher.test_hosts import AS_A_USER, DOCKER, Host

PASSES_A_TEMPORARY_NAME = """
import os, socket, sys, tempfile, time
from mpi4py import MPI

world = MPI.COMM_WORLD
with open(own := tempfile.gettempdir() + "/scratch", "w") as file:
    file.write(str(world.rank))
listener = socket.socket(socket.AF_UNIX)
listener.bind(own + ".socket")
listener.listen()
while not world.bcast(os.path.exists(sys.argv[1])):
    with tempfile.NamedTemporaryFile() as made:
        common = MPI.File.Open(world, world.bcast(made.name), MPI.MODE_RDWR)
        common.Write_at_all(world.rank, bytes([world.rank + 1]))
        common.Close()
        world.barrier()
        assert made.read() == (b"" if world.rank else bytes([1, 2]))
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(own + ".socket")
        listener.accept()[0].close()
    time.sleep(0.02)
print(open(own).read())
"""


async def run_disturbed(spec, folder, stop):
    return run(spec, folder, OFTEN, touching(stop, 1, 1))[0]


@pytest.mark.parametrize("denied", [{}, DOCKER], ids=["namespaces", "plain"])
def test_each_rank_has_a_temporary_folder_that_the_others_can_reach(tmp_path, denied):
    (case := tmp_path / "case").mkdir()
    spec = program_spec([sys.executable, "-c", PASSES_A_TEMPORARY_NAME, str(stop := tmp_path / "stop")], 2)
    outcome = Host(True, denied, AS_A_USER).run(run_disturbed, spec, case, stop)
    assert outcome == (0, None, {(0, 1): b"0\n", (1, 1): b"1\n"}, {})


def test_a_temporary_folder_that_the_caller_has_put_in_the_jobs_own_is_the_ranks_too(tmp_path, monkeypatch):
    (staged := tmp_path / "case/tmp").mkdir(parents=True)
    monkeypatch.setenv("TMPDIR", str(staged))
    program, _ = plan_program(["sh", "-c", "echo $TMPDIR"], str(staged.parent))
    monkeypatch.undo()
    outcome, _ = run(structs.replace(program_spec([], 1), program=program), staged.parent)
    assert outcome.printed == {(0, 1): f"{staged}\n".encode()}


def test_a_script_with_no_first_line_gets_the_callers_stack_limit_and_umask(tmp_path):
    (case := tmp_path / "case").mkdir()
    (case / "script").write_text("until [ -e $1 ]; do sleep 0.05; done; ulimit -s; umask")
    (case / "script").chmod(0o755)
    stack, umask = resource.getrlimit(resource.RLIMIT_STACK), os.umask(0o027)
    try:
        resource.setrlimit(resource.RLIMIT_STACK, (40 << 20, stack[1]))
        program, _ = plan_program(["./script", str(stop := tmp_path / "stop")], str(case))
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, stack)
        os.umask(umask)
    outcome, _ = run(structs.replace(program_spec([], 2), program=program), case, OFTEN, touching(stop, 1, 1))
    assert outcome.printed == {(0, 1): b"40960\n0027\n", (1, 1): b"40960\n0027\n"}
