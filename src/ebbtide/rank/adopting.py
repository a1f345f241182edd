"""Decides whether a new rank may begin from a saved state, which is all that it gets of the block that saved it."""

from ebbtide.job.api import Block, Job
from ebbtide.rank import variables
from ebbtide.rank.messages import Adopt, Failed


class Saved:
    """The pieces of one block in a checkpoint."""

    def __init__(self, order: Adopt, payload: memoryview) -> None:
        self._inherits = order.inherits
        self.state, rest = payload[: order.state_bytes], payload[order.state_bytes :]
        self._variables = None if order.variable_bytes is None else rest[: order.variable_bytes]

    def refusal(self, job: Job, block: Block) -> Failed | None:
        if self._inherits == "new":
            return None
        if not self._variables or self._variables[0] < variables.FORMAT:
            return Failed("an older release has saved the job", needs_setup=not self._inherits)
        if not (names := variables.decode_names(self._variables)):
            return None
        return Failed(
            f"the saved job kept more than its state: block {block.index} had changed, or holds in a form that cannot "
            f"be read, {', '.join(names)}. A job that starts from another takes only its state and files. If those "
            "are enough, submit it again with --variables new"
        )
