# Jobs roll back under notice or with no fault, or further than promised

Status: open

**Found by** an independent tester (a model). It rests on what the journal admits. We reproduced each row in virtual time.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| A job with long iterations is rolled back although its machine had notice. | [A move takes several iterations](../spot-notices.md), and waits for a replacement first. | Begin it as many iterations ahead as it needs. |
| An agent that is suddenly starved for over 5 s costs its jobs a rollback. | [Its patience grows only with the waits that it has reported](../starved-agents.md). | None is known, but for noticing every real loss later. |
| After three failed restores a job turns from its copy to its checkpoint, and then to the older one. | [The failures are blamed on the checkpoint](../failure-detection.md). | Go back only for damage, and otherwise stop by name. |

Two more are admitted. [On a busy store](../turns-at-the-store.md), saves can be 100 s apart, and slow links pass for a slow store. And [a wave can take a fast copy](../coded-copies.md), which once cost 319 s of work.

**Test.** Expected to fail, in `tests/known_issues/test_rollbacks.py`: each row, the slow links and the wave. The gap between saves has no test of its own, since it costs work only if the copy is lost too.
