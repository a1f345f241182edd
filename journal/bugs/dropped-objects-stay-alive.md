# An object that the job had dropped stayed alive

Status: fixed

**Found by** a developer (a model), who compared jobs with one plain process for each block.

**How it showed.** A class counted its instances down in `__del__`, and a step dropped some that the constructor had made. The count fell only at the next
checkpoint, so the answer depended on timing. A `WeakSet` of such objects never shrank.

**Cause.** The inventory of a build held every object that it listed.

**Fix.** While the job runs, `job/ranks/lifetimes.py` keeps only the ids of the user's objects that have a finalizer or may be weakly referred to, and of their holders.
A save finds the living ones again. After a restore, the new build's copies of the dead ones are held, so that they are not finalized twice.
Leaving such objects out of the inventory would have made a wrapper of a C handle a lost variable.

**Cost.** A block with such objects walks its inventory once more at each save, and never uses an earlier save again.

**Test.** `DropsWhatItsBuildMade` in `tests/ranks/habits.py`.
