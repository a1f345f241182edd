"""The process ids that a rank gets. Programs name files and seed generators by them, so those of ranks must differ."""

import random

from ebbtide.snapshot.setup import Setup


def draw_share(setup: Setup, ids: range) -> tuple[range, int]:
    """The rank's share of the ids, and the first id to give out.

    Both are drawn from the job's id, so that two jobs' processes have one id about as seldom as those of two hosts.
    """
    chance, size = random.Random(setup.job), len(ids) // setup.ranks
    place = (setup.number + chance.randrange(setup.ranks)) % setup.ranks
    share = ids[place * size :][:size]
    return share, share[chance.randrange(size * 3 // 4)]  # ids wrap before the share's end
