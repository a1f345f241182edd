"""The exchanges in which every rank of a job waits for all the others, such as PMI's barrier in `MPI_Init`.

Each rank counts the fences that it has passed, and that count is saved with it. A rank that is restored while it waits
says so again. So a checkpoint needs nothing from here, provided that no fence is passed while ranks are being captured.
"""

from ebbtide.protocol.peer import AtFence, PassFence


class Fences:
    """Collects the ranks that wait at the newest fence, and the values that they bring."""

    def __init__(self, ranks: int) -> None:
        self.number = 0  # every rank has been let through all fences before this one
        self.waiting: set[int] = set()
        self._ranks = ranks
        self._values: dict[str, str] = {}

    def add(self, message: AtFence) -> None:
        if message.fence >= self.number:
            self.number = message.fence
            self.waiting.add(message.block)
            self._values |= message.values

    def take_complete(self) -> PassFence | None:
        if len(self.waiting) < self._ranks:
            return None
        message = PassFence(self.number, self._values)
        self.number, self.waiting, self._values = self.number + 1, set(), {}
        return message
