# A simulated drain test passed only by its seed

Status: fixed

**Found by** a developer (a model). When the simulation drew a delay for one more request to the store, `test_a_job_that_waits_for_machines_keeps_its_copy_through_a_drain` failed with
"no progress". That request was given a fixed delay, which kept the old draws.

**Cause.** The test was wrong, and the system was not. Each simulated machine draws a speed of 0.5 or 0.3. On the slower kind, the program's remaining steps alone take about 600 s,
which is all the time that `World.finish` allows. With four seeds, 5 of the 12 cases with a program failed, and none with a Python job.

**Fix.** The delay is drawn again. The test allows the time that the job's own steps took on its busiest worker, and 120 s more for everything else. The old limit left the system
about 200 s or more in the cases that passed. The job, the faults, the seed and the other assertions are unchanged. All nine cases pass with each of the seeds 0 to 7.

**Cost.** Only the test changed.
