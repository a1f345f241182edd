"""The block that a job's hooks get, and the checks at the end of each hook."""

from collections.abc import Sequence
from time import monotonic, sleep
from typing import TYPE_CHECKING, Any

from ebbtide.job.api import Block, JobError
from ebbtide.job.output import array_part
from ebbtide.job.values import dump_parts
from ebbtide.rank.channel import Channel
from ebbtide.rank.collectives import RETURNED, Collectives
from ebbtide.rank.hook import Hook
from ebbtide.rank.messages import Output
from ebbtide.rank.mpi_lifetime import serve_mpi_by
from ebbtide.rank.wire import Wire

if TYPE_CHECKING:
    from mpi4py.MPI import Intracomm

# Iterations take turns on this many wires. While a rank is in iteration k, or at the boundary after it, no
# other rank is beyond k + 2. So a message that is left on the wire of k cannot be one that has come early.
TURNS = 3
ARRIVAL_S = 2.0


class RankBlock(Collectives, Block):
    """Its bulk collectives use a duplicate of `COMM_WORLD`, so they never meet the job's own MPI calls."""

    def __init__(self, world: "Intracomm", hook: Hook, channel: Channel) -> None:
        serve_mpi_by(comm := world.Dup())
        self._wires = [Wire(comm, turn, hook, range(world.size), is_world=True) for turn in range(TURNS)]
        hook.next_wire = TURNS
        super().__init__(hook, self._wires[0])
        self._channel, self._in_result = channel, False
        self.iteration, self.constant, self.cache = -1, None, None

    def emit(self, value: Any) -> None:
        self._hook.admit()
        if self._in_result:
            raise JobError("the result hook cannot emit; return the value instead")
        self._channel.send(Output(self._hook.iteration), dump_parts(value, "output"))

    def write(self, name: str, values: Any, region: slice | Sequence[slice], shape: int | Sequence[int]) -> None:
        self._hook.admit()
        part, placement = array_part(name, values, region, shape)
        self._channel.send(Output(self._hook.iteration, placement), dump_parts(part, "output"))

    def _begin(self, iteration: int, in_result: bool = False) -> None:
        self.iteration, self._in_result, self._wire = iteration, in_result, self._wires[iteration % TURNS]
        self._hook.begin(iteration)

    def _conclude(self) -> None:
        """Called when a hook has returned. A step ends without waiting for other blocks, as it would under MPI."""
        self._hook.admit()
        hook = self._hook
        if unfinished := len(hook.filling):
            raise JobError(f"it returned without a Wait for {unfinished} of the requests that Irecv gave it")
        self._wire.complete(list(hook.unsent))
        is_all_received = (hook.iteration >= 0 and not self._in_result) or not self._count_unreceived()
        while hook.at_end:
            hook.at_end.pop()()
        self._wire.refuse_unreceived()
        self._wires[(hook.iteration - 1) % TURNS].refuse_unreceived()  # what a slower block has sent since
        if not is_all_received:
            self._name_unreceived()

    def _count_unreceived(self) -> int:
        """Of all blocks. It also finds messages that are still on their way, or were sent to a group that has ended."""
        count: int = self._round(RETURNED, self._hook.shared.unreceived, sum)
        return count

    def _name_unreceived(self) -> None:
        """Every block is here. One that holds such a message can say more than the others, so they wait for it."""
        deadline = monotonic() + ARRIVAL_S
        while monotonic() < deadline:
            for wire in self._wires:
                wire.refuse_unreceived()
            sleep(ARRIVAL_S / 100)
        self._hook.fail("a block sent a message within a group from Split that no block ever received")

    def _serve_others(self) -> None:
        """Called now and then at a boundary, since MPI moves the job's unfinished messages only within its calls."""
        self._wire.comm.Iprobe()
        self._wire.refuse_unreceived()
