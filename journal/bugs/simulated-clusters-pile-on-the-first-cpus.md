# Simulated clusters on one host all pinned their workers to its first CPUs

Status: fixed

A simulated host divides all its CPUs among its machines, so a lone machine with 2 slots was given all 32. Its agent pins
workers to the first of its CPUs, and so every such cluster on the host computed on CPUs 0 and 1. No answer was wrong.

We saw it as a fault test whose setup took 20 s for 1.3 s of work, and first suspected a slower start of ranks. The release
did the same work. Four copies of the test on 7 CPUs showed 50 runnable threads on two CPUs, and one or none on the others.

A machine that is not dedicated now begins at a random one of its CPUs. The four copies took 87-91 s before, and 34-43 s after.
Not pinning at all would also have spread them, but a simulated machine would then no longer act as a real one does.
The tests of dedicated machines took the host's first two CPUs as well, and now pick two at random.
