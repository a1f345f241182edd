# etcd's versions, and defragmenting

## What can be had

conda-forge's newest etcd is 3.4.16, Debian 12 has 3.4.23 and Debian 13 has 3.5.16. Upstream's changelogs give 3.4.22 and
3.5.6 as the minimum for production. The corruption when a snapshot meets a defragmentation is fixed in 3.4.38, 3.5.23 and
3.6.5, so none of the three has that fix, and upgrading alone would not do.

The installer takes the host's own apt candidate if it is newer than conda-forge's, with package lists of its own so that
it needs no root. Refusing 3.4.16 would leave a host without apt with no replicated mode, so that version runs with a
warning. 3.5.0 to 3.5.5 are refused. Of our flags, 3.7 dropped only `--experimental-peer-skip-client-san-verification`;
its plain name exists from 3.6.0. This was read from the source at those tags; 3.6 and 3.7 have not been run.

conda-forge's Garage reports a commit in place of a version, so such a build is judged by a command that version 2 added.

## Avoiding the overlap

| option | why not |
| --- | --- |
| Online, just after a linearizable read has shown the member to be current. | A host that is paused in the middle wakes far behind, and gets a snapshot while it still defragments. |
| Online, on the leader only. | The same pause deposes it. |
| Never, and let bbolt reuse its free pages. | The quota counts the file's size, so a store that had reached it would never take a write again. |

So a member is defragmented while stopped, by `etcdctl defrag --data-dir`. It announces that it is leaving and then looks
whether both others serve, so two never leave together. The file must have been half empty for two compactions, or the
swing between compactions could restart members again and again.

Commits of one small record every 20 ms for 14 s, after 20 MB of writes to one key, on a busy machine (load about 20):

| | worst commit in each of three rounds | median |
| --- | --- | --- |
| online, as released, etcd 3.4.16 | 0.01, 0.04, 0.02 s | 5 ms |
| stopped in turn, etcd 3.4.23 | 0.03, 0.03, 0.07 s | 5 to 6 ms |

The price is margin: for a second or two, only two members run. And with one member down, the others are not defragmented.

## Old data

A replicated cluster made by 0.2.0 on etcd 3.4.16 was killed with one job completed, two suspended and one running. It
opened on 3.4.23 with the same result and outputs, was then restarted member by member onto 3.5.16 while a job ran, and all
three unfinished jobs ended with the digest of `ebbtide.run`. The etcd tests were also run on 3.5.16. One new test had
judged by the size of the file on disk, and timed out there although the members had been defragmented; it now asks etcd.
