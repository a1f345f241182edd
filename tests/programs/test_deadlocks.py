"""A program is ended as deadlocked if all its threads wait, and only then."""

from itertools import product
from pathlib import Path

import pytest

from ebbtide.runtime.coordinator.program import DEADLOCK_S
from tests.launcher.rig import build

CALLS = "recv", "probe", "wait"


@pytest.mark.parametrize("mpi", ["mpich", "openmpi"])
def test_only_a_program_in_which_nobody_goes_on_is_deadlocked(start_cluster, tmp_path, mpi):
    build(Path(__file__).with_name("waiters.c"), tmp_path / "waiters", f"mpicc.{mpi}")
    sound = [*zip(CALLS, ["thread", "sleeper", "child"], strict=True), *product(["fence", "lock"], ["itself"])]
    sound.append(("recv", "elder"))
    with start_cluster().client() as client:

        def start(call, who, ranks):
            command = ["./waiters", call, who, str(round(DEADLOCK_S) + 8)]
            return client.run(command, ranks, directory=tmp_path, policy="fixed", name=f"{call}-{who}").id

        ending = [start(call, who, 1) for call, who in sound]
        for job in [start(call, "nobody", 3) for call in CALLS[:2]]:
            status = client.wait(job, 200)
            assert status.state == "failed" and "deadlock" in status.error
            assert "rank 1 waits in MPI for rank 2" in status.error  # though an older receive names rank 0
        for job in ending:
            status = client.wait(job, 200)
            assert (status.state, status.rollbacks) == ("completed", 0), (status.name, status.error)
