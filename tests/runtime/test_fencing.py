"""Neither a deposed controller nor a task of an older attempt has any effect."""

from types import SimpleNamespace

from msgspec import structs

from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import peer
from ebbtide.protocol.control import Assignment, Directive, TaskOrder
from ebbtide.runtime.coordinator.core import Coordinator
from ebbtide.runtime.mesh import Mesh
from ebbtide.transport import sockets
from ebbtide.transport.authority import Authority
from ebbtide.transport.network import Network
from tests.transport.ends import on_uvloop, until


def test_a_coordinator_ignores_an_older_controller():
    spec = JobSpec("j", "", {}, 4, Limits(1, 1, 4), "fixed")
    coordinator = Coordinator(TaskOrder("j", 1, 0, "coordinator"), spec, 1.0, 0.0)
    present = Directive(2, 5, 1, 0, None, Assignment(1, {1: "m"}, 0), {1: "m:1"}, [], None, 0, spec.limits, False)
    coordinator.on_directive(0.0, present)
    for leader, serial in ((1, 99), (2, 4)):
        coordinator.on_directive(0.0, structs.replace(present, leader=leader, serial=serial, lost=[1]))
        assert coordinator.attempt.live
    coordinator.on_directive(0.0, structs.replace(present, leader=3, serial=1, lost=[1]))
    assert coordinator.attempt.broken


@on_uvloop
async def test_a_task_of_another_attempt_is_not_let_in():
    launch, heard, lost = SimpleNamespace(identity=Authority.create().issue("job-j")), [], []

    def mesh(term, number, listener=None):
        task = SimpleNamespace(
            network=Network(), order=TaskOrder("j", term, number, "worker"), launch=launch, machine="m"
        )
        task.listener = listener
        return Mesh(task, lambda sender, _: heard.append(sender), lambda _: None, lambda *_: lost.append(number))

    listener = sockets.listen("127.0.0.1")
    place = peer.Place(sockets.join_address(*listener.getsockname()), "m")
    await mesh(2, 7, listener).listen()
    for count, (term, number) in enumerate(((1, 3), (2, 8)), 1):
        caller = mesh(term, number)
        caller.places[7] = place
        caller.post([7], peer.Ready(1))
        caller.flush()
        await until(lambda count=count: len(heard) + len(lost) == count)
    assert (lost, heard) == ([3], [8])
