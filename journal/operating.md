# Operating: slow ranks, alerts and proxies

## Which figure finds the slow rank

| Figure | Why it lost, or won |
| --- | --- |
| The timings that the performance model already gets | A program's are processor time. A rank that sleeps or waits for a file looks like those that wait for it. |
| Time inside MPI's waits | A Python job without collectives waits between steps, outside MPI, so all its blocks would show none. |
| **The time for which a rank was running its step and not in a wait,** shown as its complement | It finds a rank that computes, sleeps or reads, in both kinds of job. Processor time beside it tells those apart. |

Both numbers were already read at each round, so they cost 8 bytes a rank in the worker's message. The coordinator sums them, and sends the controller a table of 20 bytes a rank.
Sent with every report, that would be 40 KB a second for a job of 2,048 ranks. It goes once in 3 s, or once in a second for each 64 ranks, so no job sends over 1.3 KB a second.
The controller keeps the bytes, records nothing, and decodes them only when asked.

## Alerts

A leader's metrics pass to another instance at each takeover. So the rules aggregate over the scrape job: a rule on one instance would restart its wait at each takeover.
`sum(ebbtide_leading) == 0` is silent when every controller is dead, since there is then nothing to sum, so the rule falls back on Prometheus's own `up`.
`promtool test rules` runs each rule through a takeover, with and without its trouble.

## Proxies

The client and the page were read for what a proxy changes, and then run behind nginx 1.22.

| Before | Now |
| --- | --- |
| The client dropped an address's path, and the page's links began at the root. | Both keep the path. |
| A 502 during a controller's restart ended `logs --follow` and `wait`. | It is retried, with the same key. |
| A proxy's own 404 counted as the controller's word that a job was gone. | Only a reply in the controller's format is a refusal. |
| The page would show a JSON parser's complaint about the proxy's error page. | It says that the controller does not answer. |
| Two clusters under one host name would have shared a token in the browser. | The token is kept for each path. |

One path for all controllers, with the proxy choosing, was left out of the manual. The client asks a controller whether it still leads while a long request waits,
and a proxy would send that question to any of them. Following a log needed no change, since it is a series of polls of 4 s and not one stream.

## As built for 0.6.0: finding a slow rank

`ebbtide ranks JOB`, and the job's live page, show how each rank has spent the last few seconds. **The slow rank is the one that waits least,** since the others wait for it.

| Column | Meaning |
| --- | --- |
| CPU | Its processor time outside waits, with its threads' and children's. 100% is one core. |
| Waits for ranks | The part of the time that it waited in MPI, or for the others to end a step. A pause for a shared core counts here too. |
| Waits for a core | The part that its worker waited for a core that it shares with other jobs. |
| Memory | Its own pages, and its message buffers. |

| The slow rank has | Likely cause |
| --- | --- |
| more CPU than the others | It has more work. If all ranks of one machine do, that machine may be slow: `ebbtide drain` it. |
| little CPU, and no waits | It sleeps or waits for files; or its worker's other ranks have the core, so compare their CPU. |
| waits for a core | Its machine is full, and jobs with less slack go first. `ebbtide explain JOB` gives the load there. |

Figures come as iterations end: every 3 s, and for over 192 ranks less often, up to every 32 s. They are not kept once the job stops.

## As built for 0.6.0: health and metrics

`GET /health` answers 200 from any live controller, with `leading` true on the leader, and `warnings` for what the operator
must fix: a full disk, a store that fails or denies deletions, a store member or the reaper that is down, a machine that would miss a
Spot notice, or a job's lost data. `unusable_records` says why it cannot lead, if the records are damaged or another cluster's. With `?machines`, `came_up` tells the reaper, by digests of their ids, which new machines the leader has heard.
`GET /metrics` is Prometheus text; a standby gives only the first two rows below, and its process's figures. It answers 503 to any token but the cluster's own, since it cannot know of a revocation.

[Alerting rules](../docs/operating.md#alerts) come with Ebbtide.

| metric | meaning |
| --- | --- |
| `ebbtide_leading` | Should sum to 1 over the controllers. |
| `ebbtide_warnings`, `ebbtide_store_member_up{member}` | The number of `warnings`, and whether each member of etcd and Garage serves. |
| `ebbtide_jobs{state}`, `ebbtide_machines{state}` | Counts. |
| `ebbtide_jobs_waiting`, `ebbtide_jobs_behind`, `ebbtide_jobs_not_saving` | Jobs that wait to start or grow, have no slack left, or cannot reach the checkpoint store. |
| `ebbtide_jobs_late`, `ebbtide_jobs_ended_late` | Unfinished jobs that are late or will be, and ended jobs that were. A job's `late` field gives the cause. |
| `ebbtide_slots`, `ebbtide_slots_used`, `ebbtide_slots_busy` | The cores of the machines that are up, how many of them jobs need, and how many are measured to be in use. |
| `ebbtide_workers`, `ebbtide_jobs_sharing` | Workers, which can outnumber the cores, and jobs that share cores. |
| `ebbtide_machines_spare`, `ebbtide_machines_max` | Empty machines, and the cap. |
| `ebbtide_least_slack_seconds`, `ebbtide_boot_seconds` | The tightest job, and a cautious figure for a boot. |
| `ebbtide_stored_bytes` | What all jobs have in the checkpoint store. |
| `ebbtide_resizes`, `ebbtide_rollbacks` | Sums over the jobs still on record. |
| `ebbtide_billed_machine_seconds_total`, `ebbtide_machines_launched_total`, `ebbtide_boots_failed_total`, `ebbtide_orphans_total` | The ledger's totals, which survive a takeover. |
| `ebbtide_commit_seconds`, `ebbtide_commit_bytes_total`, `ebbtide_plan_seconds`, `ebbtide_reports_total` | The controller's own work. |
| `ebbtide_errors_total` | Bugs that the controller [recovered from](../docs/architecture.md). The log has the traceback. |

On SIGTERM a leader gives up the lead before it exits, so a standby takes over at once and no job is disturbed.
