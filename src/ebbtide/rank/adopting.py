"""Decides whether a new rank may begin from a saved state, in place of `setup`.

The state may be the job's own, if the job has declared `state_only` or an older release has saved it. Then the answer
must be that of an undisturbed run, so any doubt sends the job back to `setup`. Or it may be another job's, of which
the user has asked only for the state. Then only a plain sign that the other job kept more is a reason to refuse.
"""

from ebbtide.job import values
from ebbtide.job.api import Block, Job
from ebbtide.rank import variables
from ebbtide.rank.messages import Adopt, Failed
from ebbtide.rank.older_variables import OlderVariables

_FIRST_COMPLETE = 3  # the formats of 0.4.0 leave out some kinds of variable without a trace
_WITH_VARIABLES = "<ebbtide: the variables before the cache hook>"  # marks a dict that holds a stored constant
_NAMES_SHOWN = 8


def _listed(names: list[str]) -> str:
    return ", ".join(names[:_NAMES_SHOWN]) + " and more" * (len(names) > _NAMES_SHOWN)


class Saved:
    """The pieces of one block in a checkpoint."""

    def __init__(self, order: Adopt, payload: memoryview) -> None:
        self._inherits = order.inherits
        self.state, rest = payload[: order.state_bytes], payload[order.state_bytes :]
        self._variables, self._constant = rest[: order.variable_bytes or 0], rest[order.variable_bytes or 0 :]

    def apply(self, job: Job, block: Block) -> Failed | None:
        """Called once the block has its constant and cache. Returns the refusal, if there is one."""
        if self._inherits == "new":
            return None
        piece = self._variables
        is_older = not piece or piece[0] < variables.FORMAT
        older = OlderVariables(piece, job, block) if piece and is_older else None
        if is_older and not self._inherits:
            lack = self._resume(older, block)
            return Failed(f"an earlier release saved the job, and {lack}", needs_setup=True) if lack else None
        names = list(older.changes) if older else [] if is_older else variables.decode_names(piece)
        if not names:
            return None
        return Failed(
            f"the saved job kept more than its state. Block {block.index} had changed these, or they cannot be read: "
            f"{_listed(names)}. A job that starts from another takes only its states and files. If those are enough, "
            "submit it with --variables new",
            needs_setup=not self._inherits,
        )

    def _resume(self, older: OlderVariables | None, block: Block) -> str | None:
        """Restores what the block had besides its state, or says what stands in the way."""
        if not older or older.version < _FIRST_COMPLETE:
            return "its checkpoint does not show whether the states are all that the job has"
        if older.is_build_random:
            return "its constructor draws random numbers without a seed"
        if self._constant:
            stored = values.loads(self._constant)
            constant = stored["constant"] if type(stored) is dict and _WITH_VARIABLES in stored else stored
            if values.dumps(constant) != values.dumps(block.constant):
                return f"the constant of block {block.index} now comes out differently"
        names = older.restore() + ["block.cache"] * (not older.is_cache_as_built)
        return f"block {block.index} had changed {_listed(names)}, which cannot be restored" if names else None
