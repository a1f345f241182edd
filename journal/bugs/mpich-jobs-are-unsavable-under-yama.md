# On a kernel with Yama, no MPICH job can be saved or moved

Status: fixed

**Found by** an independent tester (a model), in a QEMU guest with Debian 12's own kernel. The first job there said that it "has a device or a file of the kernel's open: /proc/sys/kernel/yama/ptrace_scope".

**Cause.** `MPI_Init` of the `mpich` wheel reads one byte of that setting, and never closes it. A half-read file in `/proc` is refused. The test host's kernel has no Yama, so there the open had always failed.

**Fix.** That one descriptor is saved as a copy of the setting's text. Opening it again would fail on a host without Yama. Other half-read files in `/proc` are still refused, since a program may read them again for new values.

**Cost.** One read for each rank in each save. The format of an image is unchanged.

**Test.** `tests/snapshot/test_kernel_setting.py`. Where the kernel has no Yama, another setting stands in. In the guest, jobs were then saved, suspended and resumed.
