# A stop or a failure dropped copied work if its save took long

Status: fixed

**Found by** independent testers (models), with a bucket that takes writes at a set rate, and once on 15 machines.

| what stopped the job | it had copied | it kept | cause |
| --- | --- | --- | --- |
| `down` or a limit, during a periodic save | 163 | 43 | The wait was long only at instants when a save was under way. It ended in the gap between two. |
| The same, after one failed write | 172 | 48 | The trouble lasted until the save's end, and counted as a store that takes nothing. |
| The job's own error | 170 | 47 | The rescue had a fixed 180 s. |
| `cancel` | 170 | 47 | It had a fixed 15 s. |

Nothing said that work was dropped, and `down` exited with 0.

**Fix.** [Only a save that has stopped advancing is given up.](../saves-that-advance.md) The job's log names a copy that is dropped, and `down` then exits with 1.
Trouble ends when the calls of its tasks succeed again. The same mistake was mended where it was found by reading:

- With no controller, leases ran out 300 s into a job's last save, soon after a limit, and during any rescue.
- One failed write began a rescue again from its first rank, and a rescue first gave up the save in progress.
- A stop whose ranks reached no boundary in time dropped the copy. So did an attempt that broke at its limit, or failed while it started.
- A holder that was silent for 4 s cost the copy for good.
- The time for which ranks may be refused also ran from the stop's start. After a long wait for an older save, one passing refusal called a suspension off,
  and made `cancel` kill the ranks. The drawn stories found this.
- `down --now` waited for the files of a job that could not be saved.

**Tests.** `tests/sim/test_slow_stops.py` draws stops and faults during slow saves. `tests/runtime/test_uploading.py` has what counts as an advance.
`tests/cli/test_second_signal.py` and `tests/copies/test_keepers.py` have the rest.
