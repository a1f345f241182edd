# A job's variables are replaced or dropped with no word

Status: fixed

**Found by** an independent tester (a model). With `--env OMPI_MCA_sharedfp=individual` a rank had `lockedfile`. `TEMP=300`, `LINES` and `SSH_FILE` never arrived.

**Cause.** The launcher lays its own settings over the job's, and the submission did not know them. The patterns for a host's and a login's variables were too wide.

**Fix.** A named variable that would be replaced is refused, and an inherited setting of MPI is named. `TEMP` and `TMP` stay behind only if they are absolute paths, and only OpenSSH's own `SSH_*`.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_replaced_variables.py`.
