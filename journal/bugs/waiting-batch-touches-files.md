# A waiting batch emptied another's output, read old input, or ran a later edit

Status: fixed

**Found by** three independent testers (models), in eight forms. A retry that was queued with `afternotok`, and never ran, emptied the output of the batch that was running. A batch with `--input` solved for the deck
from before its predecessor's work. A script that was a link ran as it had been edited after the submission. A real Slurm was right in each case that it was given.

**Cause.** The submission opened and emptied the three streams and entered `--chdir`, and only then did the supervisor wait. It made no copy of a link, or in a closed folder.

**Fix.** [The submission freezes the script's text, and touches nothing else](../how-a-batch-starts-and-stops.md). A task opens its files as it starts, and empties its output only once all three are open.
One that never starts changes no file that is there. A file that cannot be opened is refused at once if there is no dependency, and is otherwise reported by `--wait` and in a new file.

**Cost.** See the design's entry.

**Tests.** `tests/cli/test_waiting_batches.py`, and the case `chain` of `tests/cli/test_like_slurm.py`.
