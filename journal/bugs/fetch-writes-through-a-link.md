# `result --files` overwrites the file behind a link that the job has replaced

Status: fixed

**Found by** an independent tester (a model). A case had `state -> ../base/state`, or a hard link, and the program replaced `state` by a rename. `result JOB --files .` then overwrote `../base/state`.

**Cause.** Files were fetched as `--save` writes them, through links.

The first fix replaced a link to a file, but still followed a link to a folder.

**Rule.** `result --files` is a [sync](../syncing.md), which follows no link. The link goes to `.ebbtide-kept`, one line says so, and the job's file or folder takes its name.

**Cost.** A fetch into a folder whose `out` leads to a larger disk now fills the smaller one. Fetch to the larger disk itself; `FOLDER` may be a link.

**Test.** `tests/programs/test_returns.py` and `tests/programs/test_drawn_syncs.py`.
