# One caller can keep a controller from serving others

Status: open

**Found by** an independent tester (a model). Each part takes only plain use.

| how it shows | cause | proposed fix |
| --- | --- | --- |
| Two uploads over a slow line held up another user's fetch of 1 MB for over a minute. | `slot` in `routes/transfers.py` has eight turns for all, and each lasts as long as bytes move. | Count turns by caller. |
| With 500 followers and 1,024 open files, the leader cannot open its records, and is deposed every two seconds. | `Acceptor` accepts until no descriptor is left. | Give clients only a share. |
| `down` never ends while a sweep goes on submitting. | `PoolCommands.close` refuses new work only once every job has stopped. | Close first, and open again if the teardown is given up. |

**Test.** Expected to fail, in `tests/known_issues/test_busy_controllers.py`.
