# With several types of machine, jobs wait though machines are in stock

Status: open

**Found by** an independent tester (a model). Each part was shown on real processes, and again in virtual time. The template for AWS has two sizes, so the first and third need no setting of one's own.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| With a full queue and the largest type out, nothing runs, or on-demand machines are bought while small spot ones are in stock. | `Chooser._suitable` drops each offer that would waste more of the quota than there is to spare. | A preference orders offers, and never removes one. |
| One job that waits for its own processor, or a large machine, keeps all others from getting any, even under notice. | `markets.wish_of` makes one wish for all, and its refusal passes for the whole cloud's. | Keep wishes and refusals for each class of job. |
| Beside small machines, a job that fits the cap is `too-large` for good, and preempts nothing. | `Sizes` counts each held machine at its own size, and nothing replaces it. | Admit against the largest size, and replace what is in the way. |
| A job with threads buys machines that cannot hold it, and releases them, without end. | The chooser counts slots, and admission whole workers. | Count an offer by the workers that fit on it. |
| If a round of refusals takes over 60 s, later offers and on-demand are never reached. | `_forget_old` forgets each refusal after `RETRY_S`. | A round ends when all have been tried. |
| At the quota a warned machine's idle cores stay closed. If every machine is warned as it boots, they are replaced without end. | `Ledger.warned` drains it for good, and its offer still comes before on-demand. | Treat it as a last resort, and leave it only for one with no warning. |

The seeded simulation should also check that no job waits for long while an offer that would serve it is in stock.

**Test.** Expected to fail, in `tests/known_issues/test_offers.py`.
