# Tokens, rights and quotas for a team

The jobs of ordinary users have since been [walled in](isolating-jobs.md).

With one token, anybody could read or delete any job, or set the pool's cap to 1. [Owners by their own word](submitters.md) had ended only the mistakes.
An owner now comes from the token, and that header and `EBBTIDE_USER` are gone.

## Choices

| question | chosen | lost, and why |
| --- | --- | --- |
| What a token is | A name, a serial, and a proof from the master key. The record holds the one serial that counts. | Derived from the name alone: adding a name again revives its token. Random, with a stored hash: a repeat of `add` after a failover could not return it, and a standby could not tell a forgery. With an expiry: revoking is not at once. |
| Where users are kept | The record store | The settings: each change would restart controllers, which disagree meanwhile. |
| A user's token at a standby | 503, for `/metrics` too | 401 stops the client's search for the leader. Accepting it serves a revoked token. |
| Where rights are checked | A route's row states one. The gate checks the role, and the one lookup of jobs checks the job. | In each route: the next one forgets. Only before the route: a name can pass to another job, and `--from` and objects have no job in their paths. |
| A job that one may not see | 404, in the words for a missing one | 403: ids come from submission ids, which it would confirm. Hiding it in the catalogue: ids have 40 bits, so a colliding submission could replace its entry. |
| What is shared | One job with one user, at three levels | Groups, or all of an owner's jobs: more to manage, and can be added later. |
| What a viewer sees | Outlines | Everything: a page on a wall would give away results. Errors and decisions quote the job's own text, so they go too. |
| Request ids | Recorded as `name~key`; the operator's stay bare | One space, with a refusal: two people's scripts both say `nightly`. Bare keys keep the ids of earlier releases. |
| Requests under way | Checked again at each change of rights, and when the lead is in doubt | Checked at each chunk: a wait of 60 s has none. |
| A quota | Guaranteed cores, shared out by the pool's own rule | Machine-minutes: `max_cost` exists, and a budget does not keep one person from filling the pool today. |
| The price | One figure in the records | A setting needs a restart. A history of prices was left out. |

## Quotas and the pass

A pass sees 400 queued jobs beyond those admitted. One owner's long queue would either hide everybody's behind it, or make that window grow without bound.
So the planner first sets aside the jobs that a quota could not admit even if nothing ran. With 600 jobs behind a quota of 8 cores, a pass sees 5 jobs in all.

This is the median pass of `python -m benchmarks.controller_scale allocator`, in one run on a busy host. All 400 jobs, on 1,000 machines, want to triple.
The pass yields after each owner.

| owners with a quota | whole cores | shared cores |
| --- | --- | --- |
| none | 41 ms | 66 ms |
| 31 | 53 ms | 86 ms |
| 200 | 89 ms | 120 ms |

The first version relied on a recovering job's last size to spare it from a lowered quota. A new leader does not know that size, so the fixed size is now a floor.

## The trial

Two users and a viewer followed the manual, through the commands, the Python client and the page. Four threads listed jobs while a token was revoked: once
just before the leader was killed, and once on the successor of a paused leader, which then woke. All 835 requests that began with that token after
the answer got 401, and no list showed a job of an owner who had shared none. Shares, the quota and the price outlasted both failovers.

Of 22 variants of a client file, 12 worked. The other 10 were not valid JSON or had a wrong `format`, and each was refused with its cause.
