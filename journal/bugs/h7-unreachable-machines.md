# A machine that could not reach or start the job was never passed over

Status: fixed

**Found by** independent testers (models). A partition between a job's machines stopped it for 600 s, was blamed on it, and failed it.
So did one machine's full disk. A newcomer out of reach was tried for ever, and a machine without the store never saved.

**Cause.** A silent worker passed for a busy one, a template that kept dying was never reported, and none of these counted against a machine.

**Fix.** Each end of a link asks its kernel whether the other machine answers. The job leaves one of the pair, and the other if it is named
again. An agent ends the tasks that it cannot start, with the cause. A bundle that cannot be unpacked fails its job. While a task's
calls to the store fail, the controller tries writes of its own, and after 45 s of the one failing and the other not, the job leaves that
machine. An error in Ebbtide's own code, and a kill for memory of a worker within its share, no longer count as the job's crash.

**Cost.** Leaving a machine that cannot reach the store loses the unsaved work. The job waits twice as long before each further try.

**Test.** `tests/control/test_reach.py`, `tests/runtime/test_mesh.py`, `tests/agent/test_machine.py`.
