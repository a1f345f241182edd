# Building the message library

## The problem

The library runs inside programs that have no Python, so it must be C. But `pip install .` has to work on a machine with no compiler. And a checkout must never
run a library that was built from other sources, since the worker and the library share a binary format.

| compiler | outcome |
| --- | --- |
| The system's | Many machines have none, and the result needs that machine's glibc or a newer one. |
| Binaries in the repository | Nobody can review them, and they go stale. |
| **The `ziglang` package** | A download of 101 MB, for the build only. It brings libc's headers, and targets glibc 2.28, as the `mpich` wheel does. |

With an empty `PATH`, `pip install --no-deps .` took 13 s from a nearby index. The compiling is 6 s of that, and the library has 67 KB. It also compiles for 64-bit Arm, where it has not been run.

No wheel that we looked at has libfabric's headers. So 80 lines declare what we use, and a test compares each constant and offset with the real headers.

## Staleness

A rule in the Makefile would not help someone who runs `pytest` after a pull. A check of file times fails in a wheel, or after a switch of branches. So the library's folder is named after a
digest of its sources and of the build script. A stale build cannot be found, and a missing one is made on first use, under a lock. Old folders stay, since running ranks map them.

The sanitizer tests build the same sources with GCC. ThreadSanitizer works beside an uninstrumented MPICH, since the library's lock is an ordinary mutex. It cannot see races between processes.

## Size

The aim was under 2,000 lines. There are about 2,360 with headers, comments and blank lines, and 1,940 without the last two. The prototype had 670 far denser ones, and lacked the handshake, the cipher and the clocks.

Holding ranks at a numbered collective or at `MPI_Pcontrol` took 55 lines, and went, since [rounds](rounds-of-a-program.md) never used it. Open MPI 5 added 80. Nothing else is unused. The one large
part that could leave is the handshake, of 300 lines. Workers could make the links and hand them over, but each link would then wait for two Python event loops after every checkpoint. That was not tried.
