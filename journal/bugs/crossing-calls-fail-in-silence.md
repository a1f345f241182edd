# A rename or link that fails only in a rank failed in silence

Status: fixed

**Found by** an independent tester (a model). A C program renamed its draft out of `TMPDIR` before it closed the file. It got EXDEV, did not look, and the job ended with 0 and no result. `ln` of an outside input failed likewise, and so did `mprotect` on a shared map of one.

**Cause.** A rank's folders count as separate file systems on every host. The tracer copies what it can, and gave EXDEV for the rest, even before it asked whether the goal was the job's to change.

**Fix.** A closed goal stops the job at once. For the rest we weighed:

| option | verdict |
| --- | --- |
| Stop at each EXDEV | It would stop `mv`, `shutil.move` and `ln a b \|\| cp a b`, which then copy and are right. |
| Copy in place of a link | An input of 100 GB would be saved and returned, where the program might have made a symbolic link. |
| **Remember the failure until the rank makes, writes or removes that name** | Chosen. What is left at the rank's end is named, and the status is 1. The list travels in the image. |

The test showed that `ln FILE .` first tries to make `.`, and needs EEXIST to go on. It had been given EXDEV. `ln -f` links under a draft's name, so its failure counts against the name that it found taken.

`mprotect` stops at the tracer only in a process that has mapped such an input, and a refusal then stops the job by name. An image of 0.6.0 does not say that it has such a map.

**Cost.** One reading of `/proc` for each shared map of a file. A program that handles EXDEV by doing without the file now fails at its end.

**Test.** The tests of links, renames and maps in `tests/launcher/test_loose_ends.py`.
