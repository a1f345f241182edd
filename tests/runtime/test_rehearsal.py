"""A newcomer's warm-up."""

import sys

from ebbtide.protocol import peer
from ebbtide.runtime.worker.rehearsal import rehearse


def test_the_toy_hands_blocks_over_and_both_workers_end_an_iteration():
    hook, told = sys.unraisablehook, rehearse()
    assert not [message for message in told if isinstance(message, peer.Failed)]
    assert sum(isinstance(message, peer.Cleared) for message in told) == 1
    assert [(done.iteration, done.epoch) for done in told if isinstance(done, peer.Done)] == [(-1, 0), (0, 1), (0, 1)]
    assert sys.unraisablehook is hook
