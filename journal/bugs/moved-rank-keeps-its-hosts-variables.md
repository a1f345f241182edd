# A moved rank keeps its first host's variables

Status: open

**Found by** [a test of a faulty machine](bad-machine-test-misses-its-fault.md), whose fault followed the job. An independent tester (a model) noted that the manual did not say so.

**How it shows.** `HOME`, proxies and `XDG_*` stay those of the host on which the rank began. Where hosts differ, it may then use a folder or a proxy that its new host lacks.

**Cause.** A process has its variables in its own memory.

**No fix is possible** in general. Python, shells and libraries copy the values at their start, so replacing the C library's table would leave one process with two values for each.
Renewing them only at an `exec` was weighed too. A script's `~/x` and its tool's `$HOME/x` would then be two files, where today they are one.

We tried it, by overwriting a variable in a restored rank's memory. Python's `os.environ` kept the old value, while `getenv` and a child of `os.system` had the new. Bash kept the old, and gave that to its children.

**Why it was once closed.** MPICH gives other hosts' ranks the first host's variables too. We ran MPICH 5.0.2 on two hosts, for which a mock `ssh` set another `HOME`, `XDG_DATA_HOME` and `http_proxy` each.
Both ranks printed the launcher's values for all three. Open MPI 4.1 gave each rank its own host's, so the launchers disagree, and a portable job can count on neither. None changes a running process's variables,
and doing so at a move would make the answer depend on the move. The [limits](../../docs/limits.md#as-under-mpiexec) say to keep them alike.

**Open again.** An independent tester (a model) noted that a moved rank may find no `HOME`, with no warning, and we reproduced it. A host that lacks that folder could refuse the rank. The expected failure is in `tests/known_issues/test_other_answers.py`.

**A second opinion** repeated the run under MPICH, and kept this open. There a rank lacks its `HOME` from the start. Here it has one, and loses it at a move.
