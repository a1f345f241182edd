# The baseline

The first commit that ran the main job from start to finish is `4cfd7272137b0bbd00c6743678116cbdee7d8b79`, tagged
`baseline`. Later versions are measured against it.

```sh
ebbtide replay workloads/desk.json --policy static --report static.json   # and again with fixed
python benchmarks/yardstick.py workloads/desk.json fixed.json static.json
```

Both ran at real speed, side by side, once each, with sleep for compute. The host was a 32-core AMD EPYC virtual machine
at a load average of 30 to 90 from other work, with the replays at a raised priority.

```
dedicated=363.0  packed=292.29  oracle=250.854
policy=fixed  broken={}  worst_stretch=1.026  machine_minutes=340  over_dedicated=0.937  over_packed=1.163  over_oracle=1.355  resizes_per_job_hour=0.0  reversals_per_job_hour=0.0  pause_p99_s=0.051  pause_max_s=0.052  pause_s_per_job_hour=0.065
policy=static  broken={}  worst_stretch=1.021  machine_minutes=328  over_dedicated=0.904  over_packed=1.122  over_oracle=1.308  resizes_per_job_hour=35.576  reversals_per_job_hour=0.474  pause_p99_s=0.097  pause_max_s=0.119  pause_s_per_job_hour=1.236
```

Every answer was right and no machine was left. Under `static` the jobs grew 63 times and shrank 12 times.

**What was wrong with it.**

- `fixed` is meant never to move anything, yet the allocator moved six of its jobs to empty machines. That is where its
  pauses come from, and it flatters its bill a little.
- `static` ends most jobs early and pays for it: busy workers look overloaded to it at any size.
- `ebbtide demo` came a few commits later (`6550f66`).
