# A file elsewhere vanished once, with seed 138 of the drawn programs

Status: not reproduced

**Found by** its author (a model). [Four ways to such a loss](ranks-can-tell-a-snapshot.md) have been fixed since, but none is proved to have caused it.

**Tried.** `python -m tests.drawn 136 142 --whole --hosts root` was right through 103 moves and 68 rollbacks. The generator has changed, so seed 138 may now draw another program.
`python -m tests.directory.random_runs 130 145 elsewhere` made 169 moves, and one seed stopped by name. None was wrong.
