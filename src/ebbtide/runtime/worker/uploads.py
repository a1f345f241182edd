"""The second step of a save, in which a worker stores the ranks that it has captured while they run on.

A worker that leaves the job passes its unfinished uploads on to one that stays, with the list of what is stored.
So no upload keeps a machine, and none is lost with one that has given notice. See journal/saves-outlive-workers.md.
"""

from ebbtide.protocol import peer
from ebbtide.runtime.actions import CancelUpload, Connect, Note, SendPayload, StorePart, WorkerAction
from ebbtide.runtime.worker.copies import pack_copies, unpack_copies
from ebbtide.store.progress import Progress


class Uploads:
    """One worker's uploads. Each is named by its iteration, and by the worker that captured its ranks."""

    def __init__(self, task: int, out: list[WorkerAction]) -> None:
        self.captured: StorePart | None = None  # the last first step, if `SaveRanks` is to come
        self.uses_buffers = False  # ranks that are being sent lie in the memory that the next capture would use
        self.answers: list[peer.RanksStored] = []  # for the newest save
        self._task, self._out = task, out
        self._under_way: dict[tuple[int, int], StorePart] = {}
        self._given_up = -1  # the iteration of the last save that was

    def begin(self, order: peer.SaveRanks) -> None:
        first, self.captured, self.uses_buffers = self.captured, None, True
        assert first and first.iteration == order.iteration
        self._start(StorePart(order.iteration, order.save, copies=first.copies, copy_s=first.copy_s, owner=self._task))

    def finish(self, stored: StorePart, part: peer.Part | None) -> peer.RanksStored | None:
        """Returns the message for the coordinator, unless the upload was given up or passed on."""
        assert stored.owner is not None
        if self._under_way.get((stored.iteration, stored.owner)) is not stored:
            return None
        del self._under_way[stored.iteration, stored.owner]
        self.uses_buffers &= stored.is_inherited
        answer = peer.RanksStored(stored.iteration, stored.owner, part)
        self.answers = [*(one for one in self.answers if one.iteration == stored.iteration), answer]
        return answer

    def give_up(self, iteration: int) -> None:
        self._given_up = max(self._given_up, iteration)
        for name in [name for name in self._under_way if name[0] == iteration]:
            self._out.append(CancelUpload(part := self._under_way.pop(name)))
            self.uses_buffers &= part.is_inherited

    def pass_on(self, order: peer.PassOnRanks) -> None:
        if (part := self._under_way.pop((order.iteration, order.owner), None)) is None:
            return  # the coordinator is about to hear that they are stored
        ranks, data = pack_copies(part.copies)
        head = peer.UnstoredRanks(order.iteration, order.owner, part.order, ranks, part.progress.pass_on())
        self._out += [CancelUpload(part), Connect({order.heir: order.place}, []), SendPayload(order.heir, head, data)]

    def inherit(self, head: peer.UnstoredRanks, body: memoryview) -> peer.RanksTaken | None:
        if head.iteration <= self._given_up:
            return None
        part = StorePart(head.iteration, head.save, copies=unpack_copies(head.ranks, body), owner=head.owner)
        part.is_inherited, part.progress = True, Progress(head.written)
        self._start(part)
        return peer.RanksTaken(head.iteration, head.owner)

    def _start(self, part: StorePart) -> None:
        assert part.owner is not None
        self._under_way[part.iteration, part.owner] = part
        self._out += [Note("storing_ranks", {"iteration": part.iteration, "owner": part.owner}), part]
