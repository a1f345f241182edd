"""A workload in virtual time, under the real policy, gauge, allocator and ledger and the simulated cloud's books."""
