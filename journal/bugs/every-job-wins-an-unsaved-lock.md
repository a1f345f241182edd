# Every job won a lock above its directory, even in an unsaved path

Status: fixed

**Found by** an independent tester (a model). Three cases added 1 to `../total` under `flock ../total.lock`, with both paths unsaved. All completed, and the total was 1. With the lock file there beforehand it was 3.

**Cause.** A name above the folder that the machine lacks is made in the job's copy, so that `../results` comes back. That rule never looked at the unsaved paths. An unsaved path inside the shipped folder was accepted, and meant nothing.

**Fix.** An unsaved path is the machine's whether or not it exists, and so are the folders that lead to it. One among the shipped files is refused at submission. A name that an older job has already made in its copy stays there.
Other new names above the folder are still the job's own, like those inside it, and the manual now says so. It costs one match of patterns for such a name.

**Test.** `tests/programs/test_unsaved_paths.py`.
