"""The simulator: a workload in virtual time, under the real policies, performance model, allocator and ledger.

Start at `run.simulate`. `world` is the controller's loop, `cloud` and `faults` are its surroundings, and `job` is one
job. `cores` runs the iterations, and `shards` divides the jobs among processes.
"""
