"""Segments, PMI, what a port saves, and the build."""

import graphlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from ebbtide.fabric import formats, library
from ebbtide.fabric.environment import job_environment
from ebbtide.fabric.events import Aborted, Fence, Joined, Unsupported
from ebbtide.fabric.placement import Place, Placement, Segment
from ebbtide.fabric.pmi import MAX_LINE_BYTES, Pmi
from ebbtide.fabric.port import Port, Waiting
from tests.fabric.harness import Ranks

PLACEMENT = Placement(7, [Place(machine, worker, "127.0.0.1", 1) for worker, machine in enumerate("aab")])
JOINED = formats.REPORT.pack(formats.VERSION, formats.ReportKind.JOINED, 0, 0, 0, b"")


def inode(segment: Segment) -> int:
    with closing(segment):
        return os.fstat(segment.descriptor).st_ino


def test_workers_of_a_machine_find_one_segment_even_if_its_maker_is_stopped_and_a_kill_leaves_nothing():
    secret = os.urandom(32)
    make = f"from ebbtide.fabric.placement import *; kept = Segment({secret}, {PLACEMENT}, 'a')"
    tell = "print(os.fstat(kept.descriptor).st_ino, flush=True); input()"
    with subprocess.Popen(
        [sys.executable, "-c", f"{make}; {tell}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as maker:
        try:
            made = int(maker.stdout.readline())
            maker.send_signal(signal.SIGSTOP)
            assert inode(Segment(secret, PLACEMENT, "a")) == made
            assert inode(Segment(secret, PLACEMENT, "b")) != made
            assert inode(Segment(secret, Placement(8, PLACEMENT.places), "a")) != made
            assert inode(Segment(os.urandom(32), PLACEMENT, "a")) != made
        finally:
            maker.kill()
    assert inode(Segment(secret, PLACEMENT, "a")) != made


def test_too_many_ranks_are_refused():
    with pytest.raises(ValueError, match="1 to 2,048 ranks, not 2,049"):
        Segment(b"", Placement(0, PLACEMENT.places[:1] * 2049), "a")


def test_a_value_is_shared_at_the_fence():
    pmi = Pmi(2)
    assert pmi.receive(b"cmd=put kvsname=job key=a val") == (b"", [])
    assert pmi.receive(b"ue=1\ncmd=barrier_in\n") == (b"cmd=put_result rc=0\n", [Fence(0, {"a": "1"})])
    assert pmi.pass_fence(1, {"b": "early"}) == b""
    assert pmi.pass_fence(0, {"a": "1", "b": "2"}) == b"cmd=barrier_out rc=0\n"
    assert pmi.pass_fence(0, {"b": "again"}) == b""
    assert pmi.receive(b"cmd=get key=b\ncmd=get key=c\n")[0] == b"cmd=get_result rc=0 value=2\ncmd=get_result rc=1\n"


@pytest.mark.parametrize(
    "said", [b"cmd=unheard_of\n", b"cmd=lookup_name service=x\n", b"x" * (MAX_LINE_BYTES + 1)], ids=len
)
def test_what_pmi_cannot_answer_is_named(said):
    replies, [event] = Pmi(2).receive(said)
    assert replies == b"" and isinstance(event, Unsupported)


def test_a_restored_port_has_what_the_rank_had_not_read_or_finished_saying():
    with closing(Port(1, 2)) as port:
        os.write(port.given[formats.PMI_FD], b"cmd=init\ncmd=get_univ")
        port.read()
        os.write(port.given[formats.CONTROL_FD], JOINED)
        assert port.read() == [Joined(os.getpid())]
        port.set_waiting(Waiting(crowded=True))
        with closing(Port(1, 2, port.save())) as restored:
            for each in port, restored:
                os.write(each.given[formats.PMI_FD], b"erse_size\n")
                assert each.read() == [] and each.is_joined
                replies = os.read(each.given[formats.PMI_FD], 1000)
                assert re.fullmatch(b"cmd=response_to_init.*\ncmd=universe_size rc=0 size=2\n", replies)
                orders = [formats.ORDER.unpack(os.read(each.given[formats.CONTROL_FD], 1000)) for _ in range(2)]
                assert [order[1] for order in orders] == [formats.OrderKind.WELCOME, formats.OrderKind.SET]


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("MPI.COMM_WORLD.Abort(42)", Aborted(42)),
        ("MPI.COMM_SELF.Spawn('true')", "MPI_Comm_spawn"),
        ("os.system(f'{sys.executable} -c \"import mpi4py.MPI\"')", "a second MPI program"),
        ("os.write(900, b'mine'); input()", "descriptor 900"),
    ],
)
def test_what_ends_a_job_is_named(line, expected):
    with Ranks([sys.executable, "-c", f"import os, sys; from mpi4py import MPI; {line}"], 2) as ranks:
        ranks.expects_trouble = True
        ranks.place([0, 0])
        ranks.wait_until(lambda: 0 in ranks.seen(Aborted | Unsupported))
        event = ranks.seen(Aborted | Unsupported)[0]
        assert event == expected or expected in event.cause


def test_a_rank_ends_with_its_worker():
    with Ranks([sys.executable, "-c", "from mpi4py import MPI; print(flush=True); input()"], 1) as ranks:
        ranks.wait_until(lambda: ranks.output[0])
        with socket.socket(fileno=os.dup(ranks.ports[0].readable[0])) as control:
            control.shutdown(socket.SHUT_WR)
        ranks.expects_trouble = True
        assert "cannot take orders from its worker" in ranks.finish()[0]


def test_the_users_own_preloads_stay_and_another_launchers_variables_go():
    environment = job_environment(4, {"LD_PRELOAD": "mine.so", "PMIX_RANK": "9", "PMI_SIZE": "99", "KEPT": "1"})
    assert environment["LD_PRELOAD"].endswith("libfabric.so.1:mine.so")
    assert (environment["PMI_SIZE"], environment["KEPT"]) == ("4", "1") and "PMIX_RANK" not in environment


def test_a_change_to_the_c_is_never_answered_with_the_old_library(tmp_path):
    library.library_folder()
    shutil.copytree(library.SOURCES.parent, tmp_path / "fabric")
    command = [sys.executable, tmp_path / "fabric" / "library.py"]
    assert Path(subprocess.check_output(command, text=True).strip()).name == library.library_folder().name
    (tmp_path / "fabric" / "c" / "formats.h").write_text("#error it has changed")
    rebuilt = subprocess.run(command, capture_output=True, text=True)
    assert rebuilt.returncode and "it has changed" in rebuilt.stderr


def test_our_declarations_are_those_of_libfabric(tmp_path):
    if not Path("/usr/include/rdma/fabric.h").exists():
        pytest.skip("needs libfabric's headers")
    ours = library.SOURCES / "libfabric_abi.h"
    text = subprocess.check_output(["cc", "-w", "-E", "-P", ours], text=True)
    facts = sorted(set(re.findall(r"\bFI_[A-Z_]+\b", text)))
    for name, body in re.findall(r"struct (fi\w+) \{(.*?)\}", text, re.DOTALL):
        facts += [f"offsetof(struct {name}, {member})" for member in re.findall(r"\b([a-z]\w*)[,;]", body)]
    assert len(facts) > 150
    main = "int main() {" + "".join(f'printf("{fact} %lx\\n", (long){fact});' for fact in facts) + "}"

    def evaluate(*headers: object) -> str:
        source = "".join(f'#include "{header}"\n' for header in ("stdio.h", *headers)) + main
        subprocess.run(["cc", "-xc", "-", "-o", tmp_path / "facts"], input=source, text=True, check=True)
        return subprocess.check_output([tmp_path / "facts"], text=True)

    theirs = (f"rdma/{name}.h" for name in ("fabric", "fi_cm", "fi_errno", "fi_rma", "fi_tagged"))
    assert evaluate(ours) == evaluate(*theirs)


def test_no_files_of_the_library_use_each_other_in_a_circle(tmp_path):
    subprocess.run(["cc", "-D_GNU_SOURCE", "-w", "-c", *library.SOURCES.glob("*.c")], cwd=tmp_path, check=True)

    def symbols(*options: object) -> set[str]:
        return set(subprocess.check_output(["nm", "--format=just-symbols", *options], text=True).split())

    defined = {path: symbols("--extern-only", "--defined-only", path) for path in tmp_path.glob("*.o")}
    needed = {path: symbols("--undefined-only", path) for path in defined}
    uses = {path.stem: {other.stem for other in defined if needed[path] & defined[other]} for path in defined}
    assert "base" in uses["provider"]
    graphlib.TopologicalSorter(uses).prepare()
