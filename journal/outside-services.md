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

## As built for 0.6.0: stores

The **record store** holds the controller's state, and decides which controller leads. The **checkpoint store** holds code,
libraries, checkpoints, output and ended jobs. Both confirm a write only once it is on disk.

Both are marked as the cluster's own. A store that is not mounted, half copied or another cluster's counts as down, so jobs wait for
it and lose nothing. If a copy has brought the mark first, each job waits for its own checkpoint, until `ebbtide resume JOB` gives that up.
Commands warn for as long as a job that runs or waits lacks its code, its checkpoint or its libraries.
A job that ed243df4 or b21e84fa ran beyond its last save may also have notes of outside files, which nothing lists. So in a copied store it waits until you run that command, once the copy is complete.
Several clusters may share a checkpoint folder or bucket. Every record has a checksum and a second copy, and
one damaged copy is mended when a leader starts.

| | embedded | replicated |
| --- | --- | --- |
| records | SQLite, on a local disk; NFS and the like are refused | three members of etcd |
| checkpoints | a folder that every machine can reach | 3 to 64 nodes of Garage 2, with three copies of each object, or any S3 service |
| survives | crashes, pauses, power loss | those, one lost host, and one disk that is emptied or rolled back |

Use etcd 3.4 from 3.4.22, or 3.5 from 3.5.6, with its `etcdctl`. Versions 3.4.16 to 3.4.21 run with a warning, and earlier ones in
either series are refused. 3.6 and later, which need `etcdutl`, are untested and run with a warning, though etcd's makers now support only those.
This release is tested with Garage 2.2.0 and etcd 3.4.23, both as members and as [an etcd of your own](../docs/deploying.md#stores). Only an earlier release was tested with 3.5.16, as members.

Each member runs under a launcher, which keeps a member with an old or empty disk from voting until it has caught up.
**Never start `etcd` or `garage` on these folders yourself.** To run the stores without `configure`, plan them, copy each folder
to its host, and start the launchers:

```python
from pathlib import Path
from ebbtide.store.servers.plan import plan_stores

stores = plan_stores(Path("stores"), ["store-a", "store-b", "store-c"], first_port=7400)
print(stores.records.endpoints, stores.blobs.endpoints)
```

```sh
python -m ebbtide.store.servers.etcd etcd-0/settings.json
python -m ebbtide.store.servers.garage garage-0/settings.json
```

| In a member's `settings.json` | Default | Meaning |
| --- | --- | --- |
| `data` | `data` | Its disk. Put it on another volume, so that a missing mount is not taken for a new cluster. |
| `listen`, `programs` | its host's address; `$EBBTIDE_SERVERS` or `PATH` | The address to bind, and the folder of its programs. |
| `election_s`, `keep_history_s` | 1, 60 | etcd's election timeout, and its interval between compactions. |
| `defragment_above_bytes`, `quota_bytes` | 64 MiB, 8 GiB | etcd's limits on free space and on size. A member is defragmented only while the other two serve. |
| `rpc_timeout_s` | 5 | How long Garage waits for a silent node, before the launcher cuts that off. |
