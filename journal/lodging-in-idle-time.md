# Lodging in idle time

Its design has been replaced by [steering by measured load](steering-by-load.md).

## The problem

On [uneven machines](uneven-machines.md) every job stays at home, and the fleet billed 1.00 of `mpiexec`. Jobs with serial phases leave about 15 cores idle between them. We had put a guest's cost at 5% of its host's time for each core,
which left nothing to gain. That came from a busy host, so we measured it again.

`thruster` ran on eight cores of a 32-core AMD VM. Sixteen NumPy loops at the idle priority came and went in windows of 4.5 s, in one run.

| | an iteration, s | the guests' cores |
| --- | --- | --- |
| alone | 0.81 | |
| guests that float | 0.85 | 3.8 |
| guests that are pinned | 0.84 | 4.0 |

So all of a host's idle time seemed to cost 3 to 5%. Two lodgers would then bring the fleet to about 0.87.

A first try had said 64%. Its guests were in another session, and where the kernel groups by session, it shares a CPU equally between groups, whatever their priorities. A machine's ranks are all in one.

## The question for separate machines

Can a real job use such time when it is spread over several machines that differ in speed, and what does the fleet then bill?
A lodger needs three or four hosts of eight cores, and a machine of its own to give up, so one host of 32 cores holds one such group at most. It takes the fleet's twelve machines, with references from the same ones.

The simulator could not answer it. It gave 383 to 390 for the bold design below and 386 to 393 for the cautious one, since its worker never uses more than one core, where nine real ranks fill seven.
The first VMs lacked AVX-512, and one minute of `burner` took over three, so we gave those back and took others.

## The bold design, which lost

A job at home with 5 s of slack beyond its margin claimed only what it used, since its lodgers would yield (e667d1de). We stopped the run after 15 minutes. Cells are a job's time over its own baseline.

| | minutes 3 to 7: no lodger | 7 to 10: `wildfire` | 10 to 13: `burner` too, and `wildfire` leaves |
| --- | --- | --- | --- |
| `wildfire` | 0.80 | 1.35 | 1.38, and over 2 at worst |
| `burner` | 0.61 | 0.59 | 1.02 |
| `thruster` | 0.97 | 1.06 | 1.13 |
| `aquifer` | 0.96 | 1.05 | 1.10 |
| `oilfield` | 0.98 | 1.00 | 1.04 |
| `tokamak` | 0.97 | 0.98, with no lodger | **1.47** |

- **One lodger saved about 0.4 machines of 11.** It did 0.6 of a machine's work, and cost its hosts 0.2. `wildfire` exchanges halos four times an iteration, and each time must wait for another host's serial phase.
- **Two used up their hosts' slack.** A VM's idle core is not always free. `tokamak`'s VM had lost 888 core-seconds to its hypervisor since it booted, and `aquifer`'s 562, against about 100 for the median. We take that for the cause, but did not prove it.
- **Then the hosts fell apart.** `tokamak` asked for whole cores. A job that waited for those did not count as packed, and a lodger's last worker could not leave its coordinator. So the allocator split the host, which crowded `thruster`, which was split too.
  By minute 15 the pool held all 12 machines again.

The gain was about 3% of the bill, for most of the hosts' slack. Machines' luck alone is 6%, so more hosts would be late. **Our wrong guess** was that guests which never wait, on cores that are always there, could stand for a lodger.

## What was kept

Hosts keep their cautious claims, which follow their slack. These rules stayed, and their gains were not measured singly on separate machines:

| rule | why |
| --- | --- |
| A lodger runs at the idle priority and pauses no host, while it has slack beyond its margin. | Before, that ended once the host had half as much slack. |
| It yields for a quarter of its slack at most in one iteration. | A starved iteration brings no new priority. Beside a busy host, a step of 1 s had not ended after 20 s, and now takes 3. |
| Only a job that can use many cores at once lodges. | On four machines of two cores, jobs with long waits left home and came back twice in 100 s. |
| A lodger that runs short of slack gets a machine, even if its claim fits the gaps. | Claims are averages, and say nothing of when the cores come. |
| A host that waits for whole cores stays in one piece, and a lodger's last worker may leave. | The third point above. |

The simulator also turned out to compute a spread job's round trips and never charge them. Charging them raised `desk` from 268 to 273 machine-minutes.

## The whole run

One run of 336c5b08, on the same twelve VMs (AMD EPYC, family 26), with a quota of 12. The references had ended 19 minutes before it began.

```sh
git checkout a9427516 && python -m benchmarks.fleet report benchmarks/fleet/latest.json --references benchmarks/fleet/latest-references.jsonl
```

**It billed 323 machine-minutes, against 312 for `mpiexec`, or 1.035.** Every answer was right. `groundwater` was late, at 1.27, and said so; the other eleven took 0.93 to 1.08. The baselines' median error was 3.5%, and the worst 9%.

**It did not test lodging.** This time the pool passed for even, so nine jobs were spread, with 9 to 18 workers on up to seven machines. The same VMs had counted as uneven twenty minutes earlier, so the choice between the two policies is partly chance.
Spreading made none of the nine late, but saved nothing either: it held 10 or 11 machines for 11 or 12 jobs, and they took 3% longer. `groundwater`'s lateness cost 8 of the 11 extra minutes.
Alone on one of these VMs, in one short run each, it iterated for 1.28 of `mpiexec`'s time with [roaming](roaming-blocks.md) and 1.38 without.

In the stopped run, `seismic` took 1.6 times its reference on a machine of its own, and stayed there. Its baseline came from that machine too. We did not find the cause; alone on another it took 0.92.

## What is left to try

Three whole fleets have billed 1.07, 1.00 and 1.035. On machines of eight cores, a job fills one, and every core that is shared costs a network and a slower neighbour. Machines with several jobs each would let them share without either. That has not been tried on this fleet.
