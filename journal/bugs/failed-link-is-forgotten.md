# A job read the old file after a failed link, and completed

Status: fixed

**Found by** an independent tester (a model). `ln -f /data/mesh mesh; solver; rm mesh` computed on the old mesh, with status 0. Opening the missing name to read and write, as Fortran does, gave an empty file.
With namespaces, `linkat` of an `O_TMPFILE` file from `/tmp` failed unsaid too.

**Cause.** [A failed link is remembered](crossing-calls-fail-in-silence.md) until the rank writes or removes the name, which was taken for making up for it even after the rank had used the name. A link from `/proc` was never judged.

**Fix.** A rank that runs the name, or opens it to read or append, before it has made up for the failure is stopped by name. A link from `/proc` is remembered if the kernel answers EXDEV.

**Cost.** One more stop for each `linkat` from `/proc`, not timed. A program that reads its goal before it copies instead is stopped.

**Test.** The tests of a failed link and of a nameless file in `tests/launcher/test_loose_ends.py`.
