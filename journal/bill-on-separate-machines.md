# The bill on separate machines

## The questions

[One host](where-the-bill-goes.md) left 0.18 to 0.29 of the bill idle, and could not say how much of that is its own doing. Its machines have 4 cores, share one kernel's scheduler and one memory bus,
and run by a clock that is eight times too fast. The fleet's twelve jobs need 96 cores at their fixed sizes, so one host cannot hold them either.

| run | on | what it answers |
| --- | --- | --- |
| The fleet's first 12 minutes | 11 VMs of 8 cores, and three small ones for the controller and the stores | At real speed, with a real network and uneven machines: how full do the shared machines get, what keeps the pool from shrinking, and is any job late? |
| The three tight jobs, one on each machine, in four modes | the same VMs, for ten minutes more | They lost 7 to 11% on whole cores. Is that the saves, or polling that leaves no core for other processes? One host has no network to pay for. |
| The whole fleet, for 30 minutes | 12 VMs of 8 cores, and three small ones | Reserves last for the first eight minutes, so the short fleet never showed a settled pool. Is the simulator right that slack is now evened out, and the nine bill 0.84? Is any job late once its slack is really spent? |
