# The switch to shared mode turned a scratch file into a race

Status: fixed

**Found by** an independent tester (a model). Blocks used one scratch name, as private mode allows. One look at another's file switched the job, which completed with 233 for 200.

**Cause.** Nothing watched the ranks after the switch.

**Fix.** They are still watched. A rank that writes a name anew, or reads it straight back, says so in a file of the journal. If it then opens another's version,
or empties a file that another is using, the job fails and names the file. Ranks that take one lock, map the file, or have read the old one take it for a common file.

A first version failed every job in which two ranks wrote one name in an iteration and one read it back. That stopped right jobs, whose ranks took turns or wrote the same bytes.

**Cost.** Such a job's reads stay traced, and each use of a scratch file writes to the journal. That was not timed.

**Test.** `tests/directory/test_private_mode.py`.
