"""Every byte arrives, in order, whatever the workers do.

For a longer sweep: python -m tests.fabric.test_streams FEWEST_RANKS MOST_RANKS ACTS
"""

import os
import random
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.fabric import formats, library
from ebbtide.fabric.events import Broken, LinkFault
from tests.fabric.harness import Ranks, disturb, in_blocks, run_ranks
from tests.fabric.puppets import Puppets


def flood_and_disturb(program: Path, count: int, acts: int, environment: dict[str, str] | None = None) -> None:
    chance, done = random.Random(count), Counter()
    with Ranks([program], count, environment) as ranks:
        ranks.place(in_blocks(count, 3))
        while done.total() < acts or ranks.ports[0].counters().collectives < 3:
            act = disturb(ranks, 3, 0.005, chance)
            done[act] += all(port.is_joined for port in ranks.ports)
        ranks.tell(0, "stop")
        while not ranks.is_over:
            disturb(ranks, 3, 0.005, chance)
        [printed] = set(ranks.finish())
        assert re.fullmatch(r"\d+ rounds were right\n", printed)
        assert len(+done) == 5
        totals = [port.counters() for port in ranks.ports]
        assert sum(each.messages_sent for each in totals) == sum(each.messages_taken for each in totals)
        assert sum(each.bytes_sent for each in totals) == sum(each.bytes_taken for each in totals) > 1e6


def stop(ranks: Ranks, rank: int) -> None:
    os.kill(ranks.pids[rank], signal.SIGSTOP)
    os.waitid(os.P_PID, ranks.pids[rank], os.WSTOPPED)


def holdings(pid: int) -> list[str]:
    """What a process has of the message library's, other than its two sockets to the worker."""
    own = {formats.CONTROL_FD, formats.PMI_FD}
    targets = [os.readlink(entry) for entry in Path(f"/proc/{pid}/fd").iterdir() if int(entry.name) not in own]
    inherited = {os.readlink(f"/proc/self/fd/{each}") for each in linux.open_descriptors() if os.get_inheritable(each)}
    held = [target for target in targets if target.startswith(("socket", "anon_inode")) and target not in inherited]
    return held + re.findall(r"memfd:ebbtide|/dev/shm/.*", Path(f"/proc/{pid}/maps").read_text())


@pytest.mark.parametrize("count", [2, 7])
def test_every_byte_arrives_in_order_through_drains_call_offs_and_placements(build, count):
    flood_and_disturb(build("flood.c"), count, acts=100)


def test_so_it_does_under_open_mpi(build):
    flood_and_disturb(build("flood.c", compiler="mpicc.openmpi"), 4, acts=40)


def test_mpi4py_runs_on_open_mpi_which_lacks_calls_that_the_library_wraps():
    if not (open_mpi := next(Path("/usr/lib").glob("*/libmpi.so.40"), None)):
        pytest.skip("needs Open MPI")
    program = (
        "from mpi4py.MPI import *; COMM_WORLD.Allreduce(IN_PLACE, n := bytearray([2])); print(n[0], get_vendor()[0])"
    )
    printed = run_ranks([sys.executable, "-c", program], 3, 2, {"MPI4PY_LIBMPI": str(open_mpi)})
    assert printed == ["6 Open MPI\n"] * 3


@pytest.mark.parametrize("machines", [[0, 0, 0, 0], [0, 0, 1, 1]])
def test_a_kill_in_a_drain_under_load_hands_no_survivor_a_wrong_byte(build, machines):
    with Ranks([build("flood.c")], 4) as ranks:
        ranks.place(machines)
        ranks.wait_until(lambda: ranks.ports[0].counters().collectives > 1)
        stop(ranks, 3)
        for port in ranks.ports:
            port.drain()
        ranks.expects_trouble = True
        os.kill(ranks.pids[3], signal.SIGKILL)
        far = {rank for rank in range(3) if machines[rank] != machines[3]}
        ranks.wait_until(lambda: ranks.seen(Broken).keys() == far and 3 in ranks.statuses)
        ranks.place(machines, ranks=range(3))
        ranks.serve(0.2)
        assert ranks.statuses == {3: -signal.SIGKILL} and ranks.output == [""] * 4


@pytest.mark.parametrize(("sanitizers", "runtime"), [("address,undefined", "libasan.so"), ("thread", "libtsan.so")])
def test_sanitizers_find_nothing(build, tmp_path, sanitizers, runtime):
    options = [f"-fsanitize={sanitizers}", "-fno-sanitize-recover=all", "-g"]
    library.compile_into(tmp_path, ["gcc", "-O1", "-Werror", *options])
    runtime = subprocess.check_output(["gcc", f"-print-file-name={runtime}"], text=True).strip()
    environment = {
        "LD_PRELOAD": f"{runtime}:{tmp_path / library.FABRIC}",
        "ASAN_OPTIONS": "detect_leaks=0",  # MPICH has its own
        "TSAN_OPTIONS": "halt_on_error=1",
    }
    flood_and_disturb(build("flood.c", *options), 4, acts=60, environment=environment)


def test_a_fortran_program_has_the_bits_of_one_rank_a_node_on_any_placement(build):
    program = build("sums.f90", compiler="mpif90.mpich")
    with Ranks([program], 7) as ranks:
        ranks.place([0] * 7)
        bits = ranks.finish()[0]
        assert ranks.ports[0].counters().collectives == 120
        # Plain MPICH, on libfabric's own TCP.
        plain = {"MPIR_CVAR_NOLOCAL": "1", "MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"}
        plain |= {"LD_LIBRARY_PATH": ranks.mpi_folder}
        command = [Path(sys.executable).with_name("mpiexec"), "-n", "7", program]
        assert bits == subprocess.check_output(command, env=os.environ | plain, stdin=subprocess.DEVNULL, text=True)
    assert run_ranks([program], 7, machines=7)[0] == bits
    assert run_ranks([program], 7, machines=3, shuffle_s=0.01)[0] == bits


def test_a_detached_rank_holds_nothing_and_its_messages_wait():
    with Puppets(3) as ranks:
        ranks.place([0, 0, 1])
        assert [ranks.deliver(0, to, "first") for to in (1, 2)] == ["first"] * 2
        assert holdings(ranks.pids[0])
        ranks.drain()
        assert [holdings(pid) for pid in ranks.pids] == [[], [], []]
        ranks.ask(0, "[world.send('second', to) for to in (1, 2)]")
        ranks.place([0, 1, 0])
        assert [ranks.ask(to, "world.recv()") for to in (1, 2)] == ["second"] * 2  # and rank 0 is not in MPI
        ranks.end()


def test_ranks_of_one_machine_use_no_socket():
    with Puppets(2) as ranks:
        ranks.place([0, 0], workers=[0, 1])
        assert ranks.deliver(0, 1, "near") == "near"
        assert holdings(ranks.pids[0]) == ["anon_inode:[timerfd]", "memfd:ebbtide"]


@pytest.mark.parametrize("machines", [[0, 0, 0], [0, 1, 2]])
def test_a_rank_that_has_arrived_does_not_wait_for_one_that_has_not(machines):
    with Puppets(3) as ranks:
        ranks.place(machines, ranks=[0, 1])
        ranks.ask(0, "world.send('late', 2)")
        assert ranks.deliver(0, 1, "early") == "early"
        ranks.drain()
        ranks.place(machines)
        assert ranks.ask(2, "world.recv()") == "late"
        ranks.end()


@pytest.mark.parametrize("machines", [[0, 0], [0, 1]])
def test_no_byte_passes_between_two_placements(machines):
    """Otherwise one rank's image could hold a message that another's has yet to send."""
    with Puppets(2) as ranks:
        ranks.place(machines)
        assert ranks.deliver(0, 1, "before") == "before"
        ranks.tell(1, "world.recv()")
        ranks.ports[0].drain()
        ranks.wait_until(lambda: ranks.ports[0].is_detached)
        ranks.place(machines, ranks=[0])
        ranks.ask(0, "world.send('after', 1)")
        ranks.serve(0.2)
        assert not ranks.has_answer(1)
        ranks.attach([1])
        assert ranks.answer(1) == "after"


@pytest.mark.parametrize("new_machines", [None, [0, 0, 0]])
def test_a_drain_that_a_stopped_peer_holds_up_is_called_off_at_no_loss(new_machines):
    with Puppets(3) as ranks:
        ranks.place([0, 1, 2])
        assert ranks.deliver(0, 2, "linked") == "linked"
        stop(ranks, 2)
        ranks.ask(0, "len(sends := [world.isend(bytes([n]) * 200_000, 2) for n in range(100)])")
        for port in ranks.ports:
            port.drain()
        ranks.wait_until(lambda: ranks.ports[1].is_detached)
        ranks.serve(0.1)
        assert not ranks.ports[0].is_detached
        ranks.place(new_machines) if new_machines else ranks.attach()
        assert ranks.deliver(0, 1, "the others go on") == "the others go on"
        os.kill(ranks.pids[2], signal.SIGCONT)
        assert ranks.ask(2, "all(world.recv() == bytes([n]) * 200_000 for n in range(100))")
        ranks.ask(0, "MPI.Request.waitall(sends)")
        ranks.drain()
        ranks.attach()
        ranks.end()


def test_a_peer_that_is_killed_in_a_drain_is_reported_and_the_drain_never_completes():
    with Puppets(2) as ranks:
        ranks.place([0, 1])
        assert ranks.deliver(0, 1, "linked") == "linked"
        stop(ranks, 1)
        ranks.ask(0, "world.send('lost', 1)")
        ranks.ports[0].drain()
        ranks.expects_trouble = True
        os.kill(ranks.pids[1], signal.SIGKILL)
        ranks.wait_until(lambda: ranks.seen(Broken))
        broken = ranks.seen(Broken)[0]
        assert (broken.peer, broken.fault) == (1, LinkFault.CUT) and "rank 0 lost its link to rank 1" in broken.cause
        ranks.serve(0.1)
        assert not ranks.ports[0].is_detached


def test_a_forked_child_holds_nothing_and_spoils_nothing():
    with Puppets(3) as ranks:
        ranks.place([0, 0, 1])
        assert ranks.deliver(0, 2, "linked") == "linked"
        child = ranks.ask(0, "os.fork() or (os.kill(os.getpid(), 19), os._exit(0))")
        ranks.ask(0, f"os.waitpid({child}, os.WUNTRACED)")
        assert holdings(child) == []
        assert [ranks.deliver(source, 0, "still") for source in (1, 2)] == ["still"] * 2
        ranks.drain()
        os.kill(child, signal.SIGKILL)


def test_a_script_may_run_one_program_after_another():
    program = "from mpi4py import MPI; MPI.COMM_WORLD.Barrier(); print(MPI.COMM_WORLD.allreduce($n))"
    with Ranks(["sh", "-c", f'for n in 1 2 3; do "$0" -c "{program}"; done', sys.executable], 4) as ranks:
        ranks.place([0, 0, 1, 1])
        assert ranks.finish() == ["4\n8\n12\n"] * 4
        assert {(port.generation, port.counters().collectives) for port in ranks.ports} == {(3, 9)}


if __name__ == "__main__":
    fewest, most, acts = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder:
        source, flood = Path(__file__).with_name("programs") / "flood.c", Path(folder) / "flood"
        subprocess.run([Path(sys.executable).with_name("mpicc"), "-O1", "-w", source, "-o", flood], check=True)
        for count in range(fewest, most + 1):
            flood_and_disturb(flood, count, acts)
            print(f"{count} ranks: right", flush=True)
