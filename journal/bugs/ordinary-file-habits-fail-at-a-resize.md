# Jobs with ordinary ways of using files failed, or lost their elasticity, at a resize

Status: fixed

**Found by** an independent tester (a model), and a generator of file operations.

| what showed | cause | fix |
| --- | --- | --- |
| A constructor failed to make `../out`, or a kept path led to another worker's folder. | Folders above the working directory counted as elsewhere. | They count as the worker's. |
| A constructor missed a shipped file that a step had renamed. | The rebuild ran in the changed folder. | [It is lent the file](removed-files-come-back.md). |
| Hard links parted, and modes of folders and shipped files were lost. | They were not recorded. | They are. |
| A restore failed if a folder had taken a file's name. | It was made before the file was removed. | The order is fixed. |
| A constructor's `os.replace` elsewhere found no source, now and then. | Each new worker's first build passes for block 0's, and two ran at once. | Such a build is tried up to five times, after a random pause. |
| A block's own file counted as shared, and the job started again. | The kernel's reports of files being put in place, or closed as garbage, were put down to the running block. | They are put down to none. |
| A CSV writer or a `tempfile` object from `setup` started the job again. | Neither could be made again. | Both can. |

**Test.** `tests/data/test_ordinary_files.py` and `tests/data/test_drawn_operations.py`.
