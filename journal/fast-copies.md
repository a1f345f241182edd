# Fast copies: a second level of checkpoints

## The problem

16,000 workers of 256 MiB are 4 TiB, and each of Garage's three nodes takes every byte. By a model from measured rates, a job
saved every 66 minutes, and a crash lost 55 minutes of work.
