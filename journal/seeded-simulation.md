# The seeded simulation, and whether its judge can fail

All numbers here are from simulation in virtual time. CPU times are from one 32-core AMD EPYC machine that was shared
with other work (load averages of 50 to 350), so they are rough.

## The problem

Each part had tests against stand-ins for its neighbours, and all passed. Nothing ran the real controller against the
real coordinator, agent and cloud under faults, except live clusters, where a run takes seconds and cannot be repeated.
The goal was 100,000 runs, so a run could cost about 0.1 CPU-second.

## Choices

- **State machines under model shells, not the real shells on a virtual event loop.** A virtual asyncio loop would cover
  the shells too, but they use threads, forks and uvloop's transports. We did not build it. The price showed within
  minutes: a shell's duty (when to tell the agent that a seat serves) changed, and its model had to be edited to match.
  The switchboard needs no loop, so the real one is used.
- **Small jobs, and lowered limits.** Waves need megabytes of state, and a batch is split only above 100 writes. Rather
  than pay for that, some seeds lower those limits. Three of the bugs below need a split batch.
- **Every fault heals by itself,** in place of one moment at which all is healed. So an aimed crash can wait for a
  machine's release, long after the random faults are over.
- **Scenarios, not seeds, as regression tests.** Any change to a message shifts every later random draw. Seed 23 passed
  in one run and failed minutes later, on another commit, for an unrelated reason. CI therefore plays seeds until each
  (step, party) is hit, instead of trusting a list.
- **The judge is not `ebbtide audit`.** The audit reads files after the end. This judge stops at the first bad event, and
  knows things that no history holds: the reference bits of every checkpoint, and exactly whom each fault touched. The
  audit has not been run on simulated histories.

A profile of 80 seeds gave 0.117 s each, and was flat: garbage collection 9%, the aims' watcher 4%, nothing else over 3%.
We cut those two and stopped.

## What it found

No seed has given wrong bits, doubled output or lost a saved iteration. We expected the bugs to lie in the handoff, where
most of the 204 aims point, and none did. They lay in commits cut short, and in outages longer than a timeout.

| seed | what happened | cause and fix |
| --- | --- | --- |
| 1870 | A machine had 4 workers on record for 3 slots. | A batch too large to be atomic is written job by job, in the order of first writes. One job's grant could land before another's freeing of the slot. The outbox is now sealed before any grant (`f3e4e79`). |
| 2840 | A machine was released with live seats on record. | A crash between a job's write and the ledger's left seats on a machine that was still `booting`. Only machines that had been `up` lost their seats on release. We made all do so (`f3e4e79`), which treated the symptom. |
| 184470 | Draining a machine ended it under its job. | The same half-written state as 2840: a drain releases a booting machine at once. A new leader now takes any machine with seats on record to have come up (`0ea8763`). |
| 2870 | A terminated machine came back as `booting`. | Every reply to its launch had been lost. It served, ended and was forgotten, and then a repeat of the launch was answered. A machine is now remembered while its launch is open (`f3e4e79`). |
| 2461 | With no controller, a finished job's machines powered off, and it lost its unsaved work. | We kept them on (`7e7dfc0`), **which was wrong**: they were then billed for ever. The two minutes are the promise, so `79a6492` went the other way. |
| 4010 | A term that never began lost its machine. | That was right, and the judge was wrong to count a waiting coordinator as live. Correcting it showed a real leak: a coordinator that waited for addresses kept its machine on for `stall_s` (`bf5d4b5`). |
| 9306 | A term that waited for a dead controller was ended as stalled, which counts against the job. | The watchdog now leaves out waits for a controller. Reading it showed the same for a store that goes down in mid-restore (`da8923a`). |

The last three all needed every controller to be gone for 140 s, which was the rarest fault and the only long one. So now
1.5% of all faults last 65-150 s. A run of 1,200 seeds with that share raised to 30% found nothing more.

Two failures were the harness's own. In seed 805 a seat ran before it had announced itself, which a real one cannot. In
seed 28252 the judge excused an abandoned machine as a whole or not at all; it now goes seat by seat.

The judge's rule for leaks changed with `79a6492`, in both directions. It is stricter in that a live coordinator no longer
justifies a machine: the job must be iterating. It is looser in that a minute with no leader excuses the rollback of a
term that stood still for that minute.

## Mutants

The first run had 62 mutants and 410 seeds, and 11 survived.

| survivors | why | what we did |
| --- | --- | --- |
| `damage-retried` | **A hole in the judge.** Once a job had been damaged, every later rollback was excused, so restoring the same bad checkpoint without end went unremarked. | Damage now excuses only the term that gives the checkpoint up (`f467908`). |
| `predecessor-resumes`, `predecessor-dropped`, `switch-dropped`, `growth-first` | They need a narrow race or a long wait, or cost only time. | Four new tests. |
| `reset-ignored` | Its test asked for a new term, and the watchdog gave one 30 s later. | The test now allows 2 s. |
| `machine-revived` | Its scenario passed without the fix: the revived machine was released again within one batch. | It now checks the machine's whole life. |
| `paused-blames`, `any-incarnation`, `stale-agent`, `untagged` | The catcher that we had guessed was the wrong one. A second guard hides the first three from the seeds, or we think so; we did not trace it. For `untagged`, the contract test is content with a stale listing. | Existing unit tests catch them, and are now named. |

At `4e661cb` all 65 were caught, 31 of them by seeds alone, in 152 s on 8 processes. The slowest was `deaf-blames`, at
seed 354, so CI's few hundred seeds are not enough to stand for the mutation run.

## The long runs

| commit | seeds | failed | note |
| --- | --- | --- | --- |
| before `bf5d4b5` | 12,000 | 2 | 4010 and 9306. |
| `f467908` | over 30,000 | 1 | 28252. Stopped, because collectives then moved to relays and the rule for leaks changed. |
| `2011004` | 100,000 (from 0) | 0 | 432,692 faults and 1,430 virtual hours, in 773 s on 10 processes (0.064 CPU-s a seed). All 204 aims were hit, the rarest 243 times. |
| `b6f23db` | 100,000 (from 100,000) | 1 | 184470. Run because small checkpoints had since come to be restored through the coordinator. 610 s. |
| `0ea8763` | 30,000 (from 160,000) | 0 | After the fix for 184470. All 65 mutants were caught again. |

The reaper had to act only 52 times in the run at `2011004`, so it is the part that the seeds try least.
