# Under Open MPI, a long message of `long double` complex numbers crashed its receiver

Status: fixed

**Found by** a developer (a model), while trying long transfers of each kind of number.

**How it showed.** Over 64 KiB of `MPI_C_LONG_DOUBLE_COMPLEX`, received with a stride, ended the rank with "buffer overflow detected". It is right under `mpiexec` on one host.

**Cause.** Open MPI 4.1 keeps a number that two fragments share in 16 bytes, and these have 32. The length of our first fragment was no multiple of that.

**Fix.** All fragments' lengths are now multiples of 32.

**Cost.** A long send's first fragment is up to 256 bytes shorter.

**Test.** `test_a_rare_call_works_under_both[long_complex]`.
