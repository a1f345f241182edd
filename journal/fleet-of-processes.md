# The fleet's bill, once every rank is a process

## The problem

Four jobs of `benchmarks.fleet` ran for five minutes on one 32-core host, as four machines of eight cores (fdb34b6a). **None began to share cores,** though one had 45 s of slack. Two gates,
both tuned for the earlier runtime, kept them out:

- A job that waited over 6 times a second kept whole cores. The limit stood for one network, whose round trips take 3 ms. And a reduction among 72 processes is several waits, where it had been one.
- A job had to earn four times its start in slack, or run for 400 times as long. A start had taken 0.5 s, and now took about 3.

## Questions that one host cannot answer

1. Do ranks move between machines that share no kernel, disk or processor, and what does spreading cost a job on a real network? Two machines and a store host will show it.
2. What does the whole fleet bill, and is any job late? Its jobs need 88 cores at their fixed sizes. With four jobs on 32, one machine is a quarter of the bill, and no job can be spread as the policy wants.
