# A test of a faulty machine could miss that machine

Status: fixed

**Found by** a run of the whole suite on busy cores. No job rolled back, so the test failed.

**Cause.** It submits two jobs to two machines, so that one must begin on the faulty one. The first job took 3.2 s and the second `submit` 4.1 s.
Both ran on the sound machine, in turn. The history shows no fault of the system's. In the case with no spare, a slow `submit` also gave
the pool time to release the faulty machine.

**Fix.** The first job is slowed until both have been submitted. With no spare, the pool holds the faulty machine until the job is in.
The fault, the limits and the assertions are as they were.

**Test.** `tests/faults/test_bad_machine.py::test_a_job_leaves_a_machine_on_which_it_keeps_crashing`. With a pause of 4, 5 or 7 s before the last
`submit`, the case with no spare fails without the change and passes with it. I expected the same of the other two cases, but those pauses did not
bring their failure back.

**Its fault could also follow the job.** A variable marked the faulty host. One run saved iteration 1 there before it crashed, so its ranks took the variable to the sound host, and the job was rightly given up.
A rank now crashes only while its directory is on the faulty host.
