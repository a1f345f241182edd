# With namespaces, a full disk under a map in the job's directory was not named

Status: fixed

**How it showed.** A fault test had moved its mapped file into the job's directory, and had then been loosened to accept any "is full". Demanding the file's name again made it fail every time.

**Cause.** At the SIGBUS the tracer looked for room beside the path that `/proc` shows, which is the rank's own name for the file. The worker has no such folder, so the disk did not seem full.
The rank died of the signal, and only the probe before the last save happened to name the job's folder. That probe is skipped if the rank has made no call on a file since the save before.

**Fix.** The tracer translates the path into the host's, as it does for every other mapping.

**Test.** `tests/faults/test_full_disk_under_a_map.py`.
