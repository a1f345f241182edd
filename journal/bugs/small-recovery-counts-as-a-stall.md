# One lost machine failed a sound job

Status: fixed

**Found by** an independent tester (a model)

**Cause.** The job recovered on the one free core. Its iterations then took eight times as long, and so counted as stalls. It could not grow
before it had finished one, so every attempt ended in the same way.

**Fix.** `stall_s` is meant for the fixed size. The coordinator allows a smaller job as many times longer as its busiest worker can have
more blocks, and the agent times each block by itself. We first scaled by the plain ratio of sizes, but eight blocks on seven workers take
twice as long.

The cost is that a small job whose blocks loop for ever while they communicate is stopped that much later.

**Test.** `test_a_job_below_its_fixed_size_gets_as_much_longer_than_stall_s` and
`test_a_worker_with_many_blocks_is_not_stalled_while_each_ends_within_stall_s`.
