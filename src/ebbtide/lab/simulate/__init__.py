"""The simulator: a workload in virtual time, under the real policies, allocator and ledger.

Start at `run.simulate`. `world` is the controller's loop, and `cloud` and `faults` are its surroundings. `job` is one
job, `machines` works out how fast the jobs run beside each other, and `charges` has the constants of both.
"""
