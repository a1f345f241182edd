# Checking saved work, bulk data and the new data plane under faults

## The problem

The [campaign](audit-and-campaign.md) read a job only once it had completed, and its jobs used only `exchange` and
`allreduce`. It never deleted a job, started one from another or adopted a checkpoint. So none of those had met a fault.

Its clients now do all of that (`benchmarks/faults_owners.py`). The oracle is still a run in one process: cut off at the
saved iteration for a stopped job, and with the earlier output dropped for a job that started from another. These verdicts
are the clients' own and not the audit's, because the audit would need every array in the history to repeat them.
`tests/faults/test_campaign_judges.py` shows that they can fail.

## What it found

| fault | how it showed | cause | fix |
| --- | --- | --- | --- |
| `submit` raised `SystemError` | Three times in one campaign. | On Python 3.11.7 a parse fails if another thread parses in the middle of it, as `numpy.load` does. Our lock kept out only our own parses. | Parse with the garbage collector off, since only a collection lets another thread in. |
| A repeat left daemons and shared memory behind | Nine processes in two campaigns. A test then showed six segments after 60 s. | The repeat's process group was killed. A daemon is outside it, and the resource tracker inside. | The repeat adopts its orphans, and ends them as a keeper does. |
| Hidden state was missed on a busy host | `WrittenOnceLate` completed, in a test run beside a campaign. | Surveys were charged by the wall, so waiting for a core used up their budget. | Charge processor time. Of 24 jobs on four crowded cores, 9 were missed before, and none after. |
| Recovery from a kill took 0.8 to 0.9 s | `benchmarks.recovery` | From a job's second setback, a roll call waited 0.5 s for a cause that came after 10 ms. | Stop waiting when the cause comes: 0.23 to 0.28 s. |

I first blamed the slow recovery on each worker's building the job, and then on the search for checkpoints to adopt. The
history showed an idle controller between `lost` and `term`.

Two of the campaign's own checks were wrong. It took the simulated cloud's `fuse.py` for a leaked process. It also took a
job's traceback, which a controller logs quoted on one line, for the controller's own.

## What is left

- Once, a controller that was waking from a pause logged "Fatal error on SSL protocol", with a traceback wholly inside uvloop
  (`SSLProtocol._do_read` wrote to a transport that was closed). The controller went on, and nothing else was wrong. Since
  185138e, `log_loop_error` logs it in one line, which does not fail a campaign.
- Recovery of 120 workers on 12 cores takes 1.08 s. Release 0.2.0 took 0.59 s on the same cores, a few minutes later. The
  likely cause is that each worker now builds the job itself; I did not profile it.
- The third kill of a job's workers on one machine within five minutes bars that machine. With no spare, the job waits for a boot.
- Shared memory that a job's own code has made, and never unlinks, stayed in `/dev/shm` after `down`. The resource tracker is
  in the machine's process group, so it probably dies with the machine. This matters only on a host that stays up.
- The audit confuses a deleted job with a later one that has its submission id. By hand, the later one ran anew and was right.
- No campaign damages stored objects, fills a store, mixes unlike processors or calls `down` under load. Tests cover each.

## Every run

All were on 12 cores of a busy host, mostly two at a time. Each seed was drawn at random and run once. After the first two
runs with the new clients, those clients cancel more often; from seed 5216 on, more of their jobs have hidden state.

| campaign | code | faults | jobs completed | outcome |
| --- | --- | --- | --- | --- |
| `--seed 7066 --large`, old clients | 8b7e494 | 301 | 4 | Clean. |
| `--seed 5312` | 8b7e494 | 301 | 33 | **Failed**: `SystemError`, daemons, and the two wrong checks. Every answer was right. |
| `--seed 7671 --large` | a few commits later | 250 | 15 | **Failed**: daemons, the two wrong checks, and no job was cancelled and resumed. Every answer was right. |
| `--seed 6385 --outages 20 110` | with all but the fix to surveys | 403 | 39 | Clean. |
| `--seed 1805 --large` | the same | 250 | 14 | Clean. |
| `--seed 5008` | 15d08bc | 300 | 34 | Clean. |
| `--seed 5216 --large` | 15d08bc | 253 | 13 | **Failed**: nothing was left to adopt, since both victims had broken as the outages began. Victims are now chosen among jobs that saved meanwhile. Every answer was right. |
| `--seed 9051` | fa95618 | 301 | 31 | **Failed**: uvloop's traceback, above. Every answer was right. |
| `--seed 3146 --faults 100 --outages 20`, to try the new aim | fa95618 | 100 | 13 | **Failed**: too short for `keeps-running` to be tried. Five checkpoints were adopted, and every answer was right. |

The simulation failed on none of its seeds: 1,500 from 153331 at 8b7e494; 3,000 from 292085 and 500 chatty ones from 813276
at 15d08bc; and 1,000 from 607358 at fa95618.

## An independent check at 2f488b9

These ran side by side on one host of 32 cores, with default settings. Each seed was drawn at random and run once.

| run | cores | faults | in mid-handoff | jobs checked | outcome |
| --- | --- | --- | --- | --- | --- |
| `--seed 12076 --faults 300` | 14 | 301 | 145 | 33 | **Failed**: fewer than half of the faults fell in mid-handoff. Every answer was right, and no check was broken. |
| `--seed 31337 --large --faults 250 --jobs 4 --gap 1.5` | 12 | 251 | 139 | 17 | **Failed**: `keeps-running` was not tried, since no launch fell in any of the six droughts of 8 s. Every answer was right, and no check was broken. |
| `tests.sim 101799321 --count 5000` | 6 | 21,671 | | | Passed, with all 224 aims hit. |
| `tests.sim 101804321 --count 1000 --chatty` | 6 | 4,808 | | | Passed, with 219 of 224 aims hit. |

The first run found a fault that no check judges. On an idle cluster, reading one completed job took 200 s, and stack samples
showed it in `Client.outputs`. Three threads read small values from three batches through a cache that held two, so they
fetched the same batches again and again. fcf48d3 is the fix; these runs did not include it. A client that is reading resizes no
job, which may be why so few faults met a handoff. That was not tested.

The changes to the checks since 0.2.0 were also read. None was found to hide a fault, but they leave these gaps:

- `crashes()` ignores every quoted traceback, and not only those of the job with a typo. In these runs all three were the typo's.
- The last look for leaked processes excuses any that works in a service's folder, so it would miss a service's own leaked helper.
  Agents and jobs work elsewhere.
- An outage kills only coordinators that saved during it, and demands only one adoption in a run. A job that stops saving
  while no controller runs goes unnoticed if another goes on.
- The simulation's judge watches the first chunk of a copied state, which is all of it at those sizes, but not its parity.
- `log_loop_error` in effect matches only the error's text, since uvloop closes the transport before it reports. It would
  also quieten a write of ours to a closed transport from a protocol's callback. Our only such write, in `Link._transmit`, checks
  first. The line was never logged in these runs, so only its unit test has tried it.

## Earlier figures

This table of the last six runs under "Every run" was in docs/promises.md.

| campaign | faults | in mid-handoff | jobs completed | replies judged | checkpoints adopted | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `--faults 400 --outages 20 110` | 403 | 232 | 39 | 494 | 4 | passed |
| `--faults 300` | 300 | 172 | 34 | 395 | 5 | passed |
| `--faults 300` | 301 | 159 | 31 | 352 | 4 | failed: a controller logged an error of uvloop's on a closed link, and went on |
| `--faults 100 --outages 20` | 100 | 52 | 13 | 149 | 5 | failed: `keeps-running` was not tried |
| `--large --faults 250` | 250 | 132 | 14 | 239 | 2 | passed |
| `--large --faults 250` | 253 | 156 | 13 | 210 | 0 | failed: adoption was not tried |

The next figures were in docs/promises.md too. The campaigns had the old clients, and ran at load averages from 15 to 400.

| campaign | faults | in mid-handoff | of those, after the new epoch was named | jobs checked | wrong answers, stuck jobs or broken checks |
| --- | --- | --- | --- | --- | --- |
| `--seed 1 --faults 400` | 400 | 237 | 185 | 22 | 0 |
| `--seed 2` | 1,001 | 567 | 455 | 60 | 0 |
| `--seed 3 --large --faults 250 --jobs 4` | 251 | 159 | 121 | 4 | 0 |

With large state, 35 faults fell while preparing, 13 while a block travelled within a host and 13 between hosts, 7 in a later
wave, 90 while uploading and 3 while restoring.

On seven separate virtual machines, at eb9868c, the same clients ran through 16 real faults in 570 s: 8 partitions, 2 freezes and
6 power losses that dropped unsynced writes. Two of those struck all three store hosts at once. Another struck every store and
worker host, after which one store host came back with an empty disk. All 189 jobs were right. The audit was clean, with
`keeps-running` not tried, and the longest leak lasted 14.2 s.

`python -m benchmarks.recovery`, at real speed and a load average mostly between 50 and 150, with small state and iterations of about 30 ms of sleep. A job counts as
recovered once its new term has finished an iteration. The stores are replicated unless stated.

| from | until | target | median | worst | trials |
| --- | --- | --- | --- | --- | --- |
| a worker's SIGKILL, 16 workers, embedded stores | recovered | 1 s | 0.22 s | 0.51 s | 30 |
| a worker's SIGKILL, 16 workers | recovered | 1 s | 0.27 s | 0.41 s | 30 |
| a worker's SIGKILL, 120 workers | recovered | 1 s | 0.49 s | 0.71 s | 30 |
| a coordinator's SIGKILL, 16 workers | recovered | 1 s | 0.31 s | 0.71 s | 10 |
| a machine is cut off | recovered, on a spare | 8 s | 5.5 s | 6.4 s | 10 |
| a machine freezes | recovered, on a spare | 8 s | 5.8 s | 6.1 s | 10 |
| the leader is killed | a standby leads | 10 s | 6.0 s | 6.2 s | 10 |
| the leader is paused | a standby leads | 10 s | 6.1 s | 6.6 s | 10 |
| the leader is killed, with a launch's reply lost | the machine is in its successor's ledger | 30 s | 6.1 s | 6.3 s | 10 |
| the leader is killed, with a machine that no ledger knows | it is ended | 30 s | 6.1 s | 6.3 s | 10 |

The running job had no rollback in those 20 takeovers, and its longest iteration in any of them took 0.12 s.

The audit read 15.7 million lines in 44,220 files in 63 s, on one core and in 295 MiB
(`python -m benchmarks.faults_audit HISTORY 30`, on a replay of `desk-faults`).

## The check after the last fix

The two campaigns at 2f488b9 were not run again. Once the slow reading of output that they showed was fixed (fcf48d3), four
fresh seeds ran once each on that code, on separate 8-core machines. The simulation passed 5,000 seeds from 1888518885.

| campaign | faults | in mid-handoff | jobs checked | verdict |
| --- | --- | --- | --- | --- |
| `--seed 26326 --faults 300` | 302 | 170 | 46 | clean |
| `--seed 10571 --faults 300` | 301 | 180 | 30 | clean |
| `--seed 10013 --large --faults 250 --jobs 4 --gap 1.5` | 250 | 157 | 11 | clean |
| `--seed 2387 --large --faults 250 --jobs 4 --gap 1.5` | 253 | 140 | 16 | clean |
