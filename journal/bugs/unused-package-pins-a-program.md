# A Python package that a program never loaded kept it from leaving a host

Status: fixed

**Found by** an independent tester (a model). LAMMPS stayed on a cordoned host, since the only other one had Numba in Ebbtide's Python: "numba is 0.68.1, not absent".

**Cause.** A machine's fingerprint names its optional numerical packages. A Python job's ranks say which of those they have tried to import, but a program's said nothing, so all counted.
And they were only ever waived for a job that had no workers.

**Fix.** Python must list a folder of installed packages to import one, and the tracer sees every listing. If no rank has listed one, the checkpoint says that all the optional packages are unused.
A running program whose machines are all leaving may then go to any that differ only in those. While it has a machine that stays, it keeps to that one's fingerprint.

| option | why it lost |
| --- | --- |
| Decide at submission whether the program is Python | A script may start another, and a solver may embed Python. |
| Note each `exec` of a Python | It misses an embedded one. |
| Note which packages a Python program has opened | An import that fails opens nothing, and a program that falls back on NumPy computes differently once the package is there. |

**Left.** A program in which any Python has run is still bound by every package. NumPy and its BLAS always count, since their probes also tell processors apart.
A program that first starts Python after its last save and a move gets the new host's packages, as it gets [any library that it loads late](../../docs/limits.md#what-changes-at-a-move).

**Tests.** `test_installing_a_library_strands_only_the_programs_in_which_python_has_run` in `tests/arithmetic/test_unlike_hosts.py`, and the last test of `tests/scheduler/test_matching.py`.
