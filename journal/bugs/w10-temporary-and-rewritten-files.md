# Temporary files lost data, and a rebuild read what it had not written

Status: fixed

**Found by** independent testers (models), some starting from public reports.

**How it showed.** After a move, a temporary file lacked appended or compressed lines, had a new time, or was parted from its
memory map. A build that wrote a deck with `"w"` read back another block's tail. An arriving block's `fopen(..., "w")` emptied
a file that a staying block was writing.

**Cause.** The folder was read before buffers were flushed, and only modes and contents were saved. To protect logs, `"w"` never
emptied a file in a rebuild.

**Fix.** Writers are settled first. A compressed stream ends its member, so the file is whole. Times, hard links and folders are
saved, and maps are made again. A rebuild reads what it has written, and leaves the files that it found as they were: in the
worker's folder they are set aside and put back, and elsewhere Python and C's `fopen` and `open` read a private copy.

A later tester found that the folder's name went stale in a command line, in bytes, in the state and in C's memory. It is now
replaced there too, and in C counts as lost if its length differs.

**Cost.** A compressed file has one member for each checkpoint. A build does not give way while a file is set aside.

**Tests.** `tests/ranks/test_files.py`, which draws file operations, and the last test of `test_process_settings.py`.

**Still open.** Outside the worker's folder, a child program or a library that starts threads still empties a file in a rebuild, and
reads the old tail of one that Python wrote. The runtimes of Fortran and C++ no longer do, since their imports are diverted during a
build. If a program's command line names the path, the damage is noticed and the job starts again (`tests/ranks/test_removals.py`).

For a path that only a script names, three ways were weighed, and none was built. Setting the file aside races with the block's old
owner. A preloaded library needs a compiler on each host. A seccomp filter forbids setuid programs, and would stall the program
whenever the worker holds the GIL. So the damage is noticed instead: a block keeps the sizes of the files that Python adds to, and
starts the job again if one shrinks before a move (`emptied_files.py`). What only programs or compiled code write is still not seen.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
