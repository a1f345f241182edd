# Where the code and its services' documents disagreed

A review set the code beside the documents of EC2, S3, obstore, etcd and SQLite. Nothing here has run on AWS: every figure is from a mock on loopback.

| mismatch | what we did | what lost, and why |
| --- | --- | --- |
| S3 answers `SlowDown` while it scales a prefix. Two such answers for one chunk of a 256 MiB part sent 576 MiB and stored 560, where 288 were needed. | That request alone is repeated, with random pauses of up to 6 s in all. It now sends 304 MiB and stores 288. Any other failed chunk is repeated alone too. | obstore's own retries treat every 503 alike, and Garage's 503 must fail over to the next node at once. |
| EC2 may refuse a whole launch that goes over a quota. The ledger asked for 300 machines 120 times in 600 s, and got none. | The count is halved after such a refusal, and doubled after a grant. It gets from 300 to 1 in nine calls. | Reading the quota needs another service and permission, and others use the same quota. Halving after every refusal would slow the recovery from a real shortage, so a cloud that grants part of a launch has an error of its own. |
| While any zone is disrupted, `DescribeInstances` works only with ids. Terminating began with a search by filter. | If that search fails, machines that this process has seen are ended directly, and others are looked up by id. | Skipping the check would be simpler. But the ledger also takes a machine's id from its agent, so a job could then have another's instance ended. Always asking by id fails a whole call for each purged id. |
| Three codes of shortage counted as an operator's errors, and were retried after up to 60 s. | They count as shortages, which are retried after 5 s. | |
| EC2's reason for ending a booting machine was never read. The job showed "on their way" until the boot's deadline. | The leader asks about booting machines that listings lack. The reason showed after 13 s. | |
| A machine that powers itself off may leave no time in `StateTransitionReason`. | It writes the time and its agent's status in the tag that it may already write. | A new tag would need a change to every user's IAM policy. |
| Only fixed keys worked for a bucket, and every job got them. | `session_token`, or `metadata_url`, with which each host takes its own role's keys and obstore renews them. | A controller that handed out temporary keys would stop all saving an hour after it went down. boto3's chain would load boto3 in every worker, and would let the environment decide where requests go. |
| Some services lack `DeleteObjects`. | After a refusal of that call, each key is deleted by itself. | A setting would have to be found by each user. |
| S3's errors were told apart by their text, in five places. | obstore has no field for them, so one function reads the status and code, and the rest use its answer. obstore is held below 0.13. | |
| SQLite's log is not safe on a network file system. | Refused, by the mount's type. | Its rollback journal would still rest on the server's locks. |
| Before 3.51.3, SQLite can lose a write that races another process's merge of the log. | A successor merges only while it has the database to itself. | Refusing older versions would refuse most Pythons: the one tested has 3.40.1. |
| etcd supports only its two newest series, and Ebbtide is tested with 3.4 and 3.5. | A newer series runs with a warning. The record and snapshot messages in etcd's current source still have the fields that `wal.py` reads. | **Not tried:** no build of 3.6 or 3.7 was to be had. Refusing them would leave only unsupported ones. |

Two more turned up on the way. A boto3 client that finds no credentials when it is made never looks again, so one refusal of the metadata service at a controller's start lasted until
its restart. And `down` listed before it terminated, so it too ended nothing during a disruption.

## Trouble that nobody was told of

- **Denied deletions.** A coordinator ignores a failed sweep, since the next one takes what is left. Reporting each failure through the coordinator would cover only jobs
  that run. So each controller deletes an absent key every 30 s, which needs the permission and leaves no litter. It misses a rule that protects only some objects; `delete` names that one.
- **A dead store member or reaper.** Controllers ask each member's launcher, and already hear from the reaper. Both are counted in checks and not timed, so a paused controller blames nobody.
- **A metadata service that refuses** passed for "no notice". Only a 404 for the notice itself now means that. Draining such a machine was rejected: its replacements would be alike.
- **Another release.** A host says its version as it signs up, and gets no machines. On EC2 the only sign is an agent that is turned away. Its greeting is not authenticated, so it only explains
  a wait, and ends no machine.
- **A cleaner of scratch space** failed a job with `FileNotFoundError` for a shipped file, under both runtimes. Making the folders again would have hidden the loss of what the job had written.
  Looking from the agent, once a second, would lose the race with the job's own error. So a worker looks just before it reports a checkpoint, a finished move or a failure.
  The mark was at first only the folder's first file. But shipped files keep their times, so `find -mtime +30 -delete` took an old input and left the mark, and a program that
  falls back on a default completed with 832 for 1440. Each mark now has the times of its folder's oldest file, and each tree in which ranks work has one too.
  A cleaner that takes single files, and not the oldest first, is not noticed.
