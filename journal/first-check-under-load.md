# The first check of ranks as processes, under load

Each part of the new runtime had its own tests. This check asked whether a whole cluster keeps its promises while many clients steer jobs and
its parts fail. No answer, file, saved log line or exit status was wrong. Five other checks broke.

## Method

Twelve clients submitted, scaled, suspended, cancelled, deleted and read jobs, and repeated old requests. Every request and reply was recorded, and
judged afterwards by some 110 checks. The cluster had up to 8 machines of 4 slots, on six cores of one busy host, at speed 4. Meanwhile controllers,
stores, the cloud, machines, agents and workers were killed, paused, cut off and preempted. Times below are real seconds.

| kind of job | what its values depend on |
| --- | --- |
| Python, on greenlets | Its state, an attribute, a global and `random`. |
| Python, on processes | The same. It appends to files, and some jobs read another rank's. |
| An MPI program in C | Its heap, static variables, standard input, a message in flight across a collective, and a file that it updates in place. It also appends, renames and removes, and ends with 0, 3 or `MPI_Abort`. |

Each has a model that uses none of Ebbtide's code. The program's model matched plain `mpiexec` in eight of nine runs. In one run with `MPI_Abort` the
output differed, and the difference was not kept. The checker caught all of nine deliberate changes to a record.

| commit | stores | jobs: greenlets, processes, programs | faults | checks held | broken |
| --- | --- | --- | --- | --- | --- |
| 252ecd51 | embedded | 11, 10, 10 | 25 | 103 | 6, by the checker's own mistakes |
| 9ab0edb1 | replicated | 15, 6, 9 | 51 | 106 | saves; a repeated `cancel` |
| 9ab0edb1 | embedded | 16, 12, 14 | 42 | 110 | |
| e0ae8d1f | embedded | 23, 8, 11 | 22 | 107 | saves |
| e0ae8d1f | replicated | 6, 4, 13 | 33 | 102 | saves; `storage` |
| e0ae8d1f | embedded | 0, 16, 30 | 38 | 109 | |
| 3957b469 | embedded | 8, 5, 7 | 46 | 107 | the load, which held back jobs for lack of disk |
| 3957b469 | replicated | 4, 3, 6 | 52 | 102 | the same; the audit |
| f86a05c1 | embedded | 14, 12, 10 | 46 | 109 | saves |
| 202b817f | embedded | 10, 9, 7 | 47 | 108 | the live log |
| 202b817f | replicated | 12, 12, 13 | 51 | 107 | |

Of the first nine runs' 283 jobs, 265 ran to their end, through 444 resizes and 157 rollbacks. Clients cancelled and deleted the rest. They made 31,934 calls and 6,242 reads.

## What broke

1. **Python jobs on processes save seldom.** With no fault, small ones ran for up to 41 s between saves. The check allows 20 s, and the interval asked for was
   2.5 s. In one run their longest gap was 38 s, against 8 s for the other kinds. The likely cause is the budget of 0.5% of a core, which may stretch the
   interval 30 times. The manual allows that, but a crash loses that much more work. The check's bound was left as it was.
2. **A repeated `cancel` got another answer.** A `resume` had overtaken it, so it was first answered with `running`. The job later ended and was deleted,
   and the repeat got `failed`. `Keys.answer_cancellations` rewrote the kept answer at that later end. That is fixed, and did not recur.
3. **One restarted Garage node slowed the store.** It took 111 s to catch up. Meanwhile `storage` missed a timeout of 4 s fifteen times in a row, and
   another node logged failed quorums. The host's load average was about 120, so overload is likely, but not proved.
4. **The audit blamed a drought for a wait of 40 s.** The job had done its last iteration. It waited some 16 s for its first checkpoint to be stored.
   Then the store was cut off and its machines were killed, and changes of leader put off the rollback for 20 s. So the wait was real, and the verdict false.
   The audit counts the time after a last iteration unless a final checkpoint was offered. It also excuses only an injector's faults, and not those
   in the cloud's own history.
5. **A running program's log had a marked gap** in [its unsaved part](bugs/live-log-has-gaps.md).

The fourth find shows a cost too: on Garage, a short job can end its iterations before its first images are stored. That job had already begun again from
`setup` three times.

## Wrong guesses

The first checker raised three kinds of false alarm. Its model lacked the line that `MPI_Abort` prints. It did not record the mark after which a
follower of the log gets unsaved lines again. And it took the switch to shared mode for a rollback with no cause.

## What is not proved

- A notice of preemption could be judged only eight times, since other faults overlapped the rest. A periodic save can satisfy that check.
- No job had over 12 ranks, and all ran on one host. There was no real network, NFS or Open MPI, and plain mode was not asked for.
- Nothing tried a refused snapshot, a file outside the job's directory, a cluster with no shared folder, a kill of one rank alone, or a store's lost disk.
- Neither the bound of 1.10 nor the size of the bill was judged.
