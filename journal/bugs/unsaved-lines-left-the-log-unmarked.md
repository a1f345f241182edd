# `logs` omitted unsaved lines that it had shown

Status: fixed

**Found by** a model's check of the promises under load and faults. Its record was lost, so the cause below is the one that reading the code found and a test confirmed.

**Cause.** The controller holds only the newest 256 KiB of output. While saves are delayed, older lines are in neither place. A reader marked such a gap only if the same stream had a later line, so a quiet rank's lines vanished with no remark.

**Fix.** A stream's last line leaves its end offset behind, so the gap is marked, with the words "until the next save". The lines themselves return only then. Holding them all would put up to 256 MiB a worker in the leader.

**Test.** `tests/control/test_logs.py::test_a_quiet_ranks_unsaved_line_does_not_leave_a_full_log_unremarked`

**Cost.** It was not measured, beyond any figures above.
