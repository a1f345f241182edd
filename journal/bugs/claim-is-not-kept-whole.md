# A job gets less than its claim beside a greedy neighbour

Status: fixed

**Found by** an independent tester (a model), who [put back the old form of a test](../eased-tests.md).

**How it shows.** A job of two workers claims one core of two, and always has work. With a save due each second, it got 0.60 of a core in one run on busy cores, where the test demands 0.7.
Two more runs gave 0.76 and 0.80, and a quiet host [gave 0.80 to 0.84](../one-runtime.md). With no saves it got 0.84, twice.

**Cause.** A save holds the job's ranks, and the time is not made up afterwards. With no saves, the job held 0.92 to 0.95 of a core and its neighbour 1.00, in four runs.
The rest was idle: one job stood at its barrier, while only one worker of the other could run. Of what the job held, 0.02 to 0.06 went on handing cores over.
The claims add up to all the cores, so all of that comes out of the job with more slack. This is a replay's way of sharing cores, by turns.

**Fix.** Claims are gone, so no job is promised a number of shared cores. One that falls behind weighs more on its machines, and is given more room.

**Cost.** What a job gets beside a greedy neighbour is no longer bounded at any moment. Only its end is promised.
