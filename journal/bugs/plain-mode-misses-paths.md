# Plain mode missed three uses of the rank's own paths

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A script whose interpreter lay in the job's directory failed with ENOENT, and so did `sendto` a socket in `TMPDIR`. `getcwd` failed
with a buffer that held only the rank's path.

**Cause.** The kernel read these paths itself.

**Fix.** The tracer reads the `#!` line and starts the interpreter, translates a datagram's address, and judges the room for `getcwd`.

**Test.** The case `own_paths_that_the_kernel_reads` of `tests/snapshot/states.c`.
