# Several kinds of failure dropped work that was shown as `copied`

Status: fixed

**Found by** independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| A job failed after its last step, or a program exited with a status other than 0. | The rescue ran only in the phase `running`. | It runs while the job finishes too, and before a failed ending is stored. |
| A job failed after the keepers had refused a copy. | The rescue took the newest copy that was made, which nobody held. | It takes the newest whole one. |
| A job loaded a library, was moved, and failed. | The copy named the library by a descriptor of the old worker. | The rescue finds it on its own host, by path and hash. |
| A job hung in all its blocks, and was given up. | Its agents had ended every worker, so none was left to save the copy. | The controller takes one more attempt, which only saves it. |
| A job was cancelled during a recovery, or sent back to wait for room. | Neither asked whether it had a copy. | The cancel tries to save it within its 15 s. The job is not sent back until it has saved. |
| Copies failed their checksums after the kernel had taken one page of an earlier one. | A keeper checked one page in 61 before it built on them. | It also checks every page that has zeros in eight probed words. |

**Tests.** The last five in `tests/sim/test_copies.py`, and the last two in `tests/copies/test_keepers.py`.

**Cost.** It was not measured, beyond any figures above.
