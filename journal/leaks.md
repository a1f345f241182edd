# Who may keep a machine on

## The problem

Of 20,000 seeds at 8c64057, two broke the 120 s limit for leaks.

| seed | story |
| --- | --- |
| 294016095 | The leader was cut off from the cloud but not from its machines. It released idle ones as their paid minute ended, could not terminate them, and fell silent towards them. They powered off 90 s later, 136 s after the judge last saw them cared for. |
| 294003452 | In a long outage a controller led for 0.38 s. The agent heard it and began its 90 s again, so an idle machine was billed for 148 s. |

We had put the second down to the judge, which looks once a second and missed that leader. That was wrong: the leader did
nothing for the machine, and a row of such leaders does nothing either. Both seeds show one fault. The agent took any word
from a controller, or from a coordinator, as proof that it was wanted *now*. The judge's rule for leaks was not changed.

## Finding the rest

Such seeds come about once in 10,000 at best, which is too seldom to show whether a kind is fixed. So a throwaway script added
faults to each seed's own. All of this is simulation, and each count is one run.

| added to every seed | before | after | |
| --- | --- | --- | --- |
| 40% of faults last 65-150 s, in place of 1.5% | 7 of 20,000 | 0 of 20,000 | |
| The leader loses the cloud for 20-200 s; then up to four outages or faults | 63 of 2,000 | 3 of 2,000 | 26 of 2,000 with only the order to power off |
| No controller for 20-110 s; then the same | 3 of 2,000 | 0 of 2,000 | |
| No controller for 130-260 s, and up to four faults of machines and stores in it | | 1 of 10,000 | |
| 4-12 more faults of four kinds | | 0 of 20,000 | 1 of 8,000 before `Vouching` |
| Split commits, and 4-12 faults of the record store, the cloud and controllers | | 0 of 8,000 | |
| 30% of control messages spoilt, and 2-5 takeovers | | 0 of 10,000 | |

## What changed

**A released machine is told to power off.** The order rides in the batch that calls terminate, so it is as safe as that call.
It goes only with the second call. Sending it with the first would race the cloud in every ordinary release, for nothing. It
names no run of the agent, so it reaches one that restarts, and an orphan once the ledger has listed it. A machine that the
ledger does not know is told nothing: a launch's reply may be on its way.

**Only a leader that lasts renews a machine.** It must have been heard for 3 s. A newcomer gets 8 s to show that, once. In a live
crash loop, with spells of 1.2 s about 14 s apart, an idle machine powered off after 91 s. Before, it was terminated after
110 s, when a spell happened to fall in the last 3 s of a paid minute; so that one trial did not itself break the limit. The price
is that a machine which came up just before its controller died now goes 100 s from its launch, and not 90 s from the death.

**A leader without the cloud renews no idle machine, and lets them go if no job runs.** It had kept machines for a queued job
that could not start. We first withheld renewal from all machines, and 7 of 3,000 seeds then rolled a stalled job back
for nothing, when its leader too went. So machines with seats are always renewed. We did not release idle machines while
other jobs run: the slots that those free may let the queued job start, and nothing can be bought to replace them.

**What a cut link held is not believed.** A partition healed in an outage, and delivered probes which said that the job was well,
31 s after its coordinator had died. A worker now doubts for 2 s whatever follows 15 s of idle silence. Timestamps would be
exact, but need an offset for each coordinator's clock. Doubting in the agent is simpler, but it cannot tell a cut link from a
worker that computes for a minute, and would end that machine.

That rule needs a coordinator to speak every 10 s, and writing it down showed that it did not. A round was probed only when
quiet. So a job with 100 s iterations and a reduction every 0.5 s lost a machine 91 s into an outage, in a live trial with sleep for
compute. It now ran on through the trial's 215 s.

Two needless rollbacks turned up as well:

| seed, with faults added | what happened | fix |
| --- | --- | --- |
| 500001839 | One batch first knew of a machine and put a job on it. Its commit was cut short between the two, and the next leader gave up seats on a machine that it did not know. | Such a machine's record goes first. |
| 510001056 | An agent had reported to a new leader when its old one's last word arrived, late. It hung up on the new one, which gave it up 5 s later. | An open link stays until it closes or falls silent. |

## What still fails with faults added

| kind | why it was left |
| --- | --- |
| A leader without the cloud holds seats of a job that is stalled or recovering, or an idle machine that it has yet to give up. | The judge counts no care from such a leader, and also excuses no rollback, so with seats it cannot be satisfied. The machine ends within 90 s of that leader. Those that we read each had two or three long faults at once. |
| In an outage of over 230 s, a coordinator is frozen for 98 s and thaws. | That iteration counts as a long one, so it is the stated case of a stalled job. |

## The two stated cases

At first neither was closed, and none of these designs was built. [The next section](#narrowing-them) has what was done later.

| for a frozen machine | why not |
| --- | --- |
| Machines renew a tag, and the reaper ends those that stop. | A machine that is throttled, or cut off from the cloud's API, looks the same while its job runs. |
| The reaper dials each agent. | The partition that hides the controllers is likely to hide the reaper, which runs beside them. |
| A job's other machines report it as they power off. | They speak for one job, and it may serve another. A job on one machine has no witness. |
| A watchdog on the machine. | It would catch a hung agent, but stops with a frozen machine. |
| The reaper reads the cloud's own health check. | This one is safe, since only the hypervisor can tell frozen from cut off. But the simulated cloud would just report its own injected fault, and we cannot try EC2's or learn whether it is quick enough. |

A stalled job cannot be told from a slow one before its iteration is overdue: a worker that holds the interpreter answers no
probe, and nor does a frozen one. A shorter wait would end healthy jobs whose load swings. Steps are meant to take under 5 s.

## Narrowing them

**A frozen machine.** We built the last design of that table, the only one that cannot end a machine at work. The objection
was that the simulated cloud would report its own injected fault. It does not: a host reads its machines' process states, so
the contract test freezes one behind the cloud's back. A machine counts only if every process is stopped, since workers go on
without their agent. On EC2 it is a failed instance check with a passing system check, tried only against a stub. The reaper waits
100 s, so a pause that a job could have outlived costs nothing.

In one live run at real speed, with the controller killed, a frozen machine was ended after 103 s and its job's other machine
powered off after 109 s. A third machine, cut off but at work on another job, was still on at 140 s.

**A rebooted machine** needs no judgement from outside, since it knows that it has rebooted. On EC2 the user data leaves a per-boot
script that powers off. A simulated machine cannot reboot.

**A stalled job.** The wait was three times the last iteration. What matters is how long the job is normally *silent*: a solver
with 100 s iterations and a reduction every second is plainly stalled after 20 s of silence. So the watchdog also keeps the term's
longest silence, in its own ticks, which leave out a pause of the coordinator. With a made-up clock, both of those cases now end
within 120 s, where they took 300 s. The price is that a job whose first silence of over 110 s falls in an outage loses its
machines, as one with short iterations always did.

| not built | why |
| --- | --- |
| Judge by CPU time. | A worker in an endless loop uses a core, and one that waits for a device or a child uses none. |
| Take the shorter of the last two iterations. | It ends a job whose iterations go 1 s, 100 s, 115 s. |
| End a machine whose agent alone is stopped. | Its workers may be computing and saving. |

## A test that failed by itself

`test_seats_outlive_their_template_and_the_base…` once signalled a process that was gone. On ten loaded cores it did so in 55 runs
of 400. The go-between that forks a seat bears its template's name and exits just after the seat is reported, and the test took
it for a second template. It now demands exactly one template and one base among the agent's own children, and passed 1,000
runs of 1,000.

## As built for 0.6.0: how machines end

A machine stops being billed within 2 minutes of becoming useless, even with no controller.

| A machine that | is ended by | after |
| --- | --- | --- |
| is released | the leader; or itself, if the cloud's call fails | 0 to 10 s |
| never came up | the reaper, unless the leader is sooner | the longest `boot_s` (at least 90 s) and 15 to 18 s |
| has not come up, with no leader for 100 s | the reaper | 105 to 108 s from its launch |
| is frozen, by the cloud's report | the reaper | 100 to 107 s; on Slurm, up to `list_every_s` sooner; on EC2, 30 to 37 s from the report |
| came up, and hears from no leader | itself | 100 s from its launch |
| hears from no leader, and serves no job that makes progress | itself | 90 s |
| is in that state, and its agent hangs | its watchdog | 102 s |
| is empty, while the leader cannot reach the cloud | itself, on the leader's word | 15 to 90 s |

With no controller, a job that seems to hang loses its machines, and later resumes from its newest checkpoint. That takes at least 110 s,
and one of these:

- The iteration has lasted three times as long as the last.
- No rank has finished a step or a call for three times as long as ever before.
- It has not used the processor either. If it has come through such a sleep of over 90 s before, it gets three times that.

A job that is storing its end counts as making progress for 5 minutes.

If the reaper's process is killed, a copy of it goes on until the service is started again.

These cases take longer, if no controller runs:

- A job whose steps take over 40 s and that hangs in a busy loop, or one that sleeps for over 90 s in its steps and hangs. Its `stall_s` still holds.
- A machine that never came up, if the reaper's host is lost too.
- A machine that freezes on EC2, where its watchdog freezes with it. The reaper ends it 30 s after EC2's status check has noticed.

Several long faults at once, with the controller cut off from the cloud,
[can also keep a machine on](leaks.md#what-still-fails-with-faults-added).
