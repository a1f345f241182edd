"""Decides whether a new rank may begin from a saved state, in place of `setup`.

The state may be the job's own, if the job has declared `state_only`. Or it may be another job's, of which the user has
asked only for the state. Then a plain sign that the other job kept more is a reason to refuse. Releases up to 0.5.0
could leave variables out of a checkpoint without a trace, so their states are taken only if the user says so.
"""

from ebbtide.job.spec import Variables
from ebbtide.rank import variables
from ebbtide.rank.messages import Failed

_NAMES_SHOWN = 8
_UNSURE = "its checkpoint does not show whether the states are all that the job has"


def refusal(block: int, piece: memoryview, inherits: Variables | None) -> Failed | None:
    """`piece` was saved beside the block's state, and may be empty. `inherits` is as in `Adopt`."""
    if inherits == "new" or (inherits and not piece):  # the earliest releases' `--from` took only states
        return None
    if not piece or piece[0] < variables.FORMAT:
        if not inherits:
            return Failed(f"an earlier release saved the job, and {_UNSURE}", needs_setup=True)
        return Failed(
            f"an earlier release saved the job from which this one starts, and {_UNSURE}. "
            "If they are enough, submit a job that starts --from this one, with --variables new"
        )
    if not (names := variables.decode_names(piece)):
        return None
    listed = ", ".join(names[:_NAMES_SHOWN]) + " and more" * (len(names) > _NAMES_SHOWN)
    return Failed(
        f"the saved job kept more than its state. Block {block} had changed these, or they cannot be read: {listed}. "
        "A job that starts from another takes only its states and files. If those are enough, "
        "submit it with --variables new",
        needs_setup=not inherits,
    )
