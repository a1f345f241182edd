# A lost variable starts the job again

Some variables cannot move. Failing the job blamed its author for a move that Ebbtide chose, and that pressed the code to guess "unchanged"
wherever it could not tell. Now doubt costs time and not the job, so the rules for saving can be strict.

The worker reports the loss as a field of its failure. The controller sets the job's checkpoints aside, keeps the published output, and begins a new
attempt from setup, in which the allocator grants no change and the coordinator does not rebalance. The job goes on saving, to publish its output,
and a crash tries the newest checkpoint, since the variable may not be needed again. Those checkpoints are not shown as saved.

Options that lost:

- **Never move a job whose save names a loss.** Most lost objects, such as a finished progress bar, are never used again.
- **Pin the size.** An operator can unpin, and drains and rebalances move a pinned job.
- **Fail after two replays.** Each further one needs a crash or a suspension, so the limit is that on rollbacks. A job that fails in an attempt that
  began from setup and never moved fails at once.
