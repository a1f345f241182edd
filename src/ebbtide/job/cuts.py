"""What `Grid`, `Graph` and `Sweep` check of the blocks and the arrays that they are given."""

import sys
from typing import Any

from ebbtide.job.api import Block, JobError


def index_among(blocks: int, block: Block) -> int:
    """The block's part of a cut into this many. Later blocks may have other work, but each part needs a block."""
    if not block.index < blocks <= block.count:
        raise ValueError(f"this is cut for {blocks} blocks, and was given block {block.index} of {block.count}")
    return block.index


def unmasked(values: Any) -> Any:
    """`numpy.asarray` would give a masked array's hidden cells as data."""
    if (masked := sys.modules.get("numpy.ma")) and masked.is_masked(values):
        raise JobError("a masked array would lose its mask here: pass array.filled(value)")
    for item in values if masked and type(values) in (list, tuple) else ():
        unmasked(item)
    return values
