# Rebuilds left extra files

Status: fixed

**Found by** a developer (a model), with ordinary habits on a cluster.

| what was fetched | cause | fix |
| --- | --- | --- |
| A file whose name each build draws, once for each build. | Nothing told a rebuild's file from the first. | A block saves the names that its first build wrote. If a rebuild lacks one, its new files of that suffix are not fetched, unless a hook writes them. They are still stored, since the block may need them. |
| `NAME.seat-N`, from each worker's first build, if a program or a library wrote it. | A file counted as a discarded build's only if Python had opened it. | The kernel's report counts too. |

The first fix did nothing at first, which showed another bug. Once the kernel reports openings, as after `import h5py`, the last reports of a
build were read just after it had ended, and so counted as a hook's writes.

**Left.** A file whose name a discarded build draws. Nothing tells it from one that this build alone wrote, since later builds found it there.

**Test.** `tests/data/test_files_of_all_blocks.py`. What is left is in `tests/known_issues/test_files.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
