# Of two workers' versions of a file, the stale one won

Status: fixed

**Found by** an independent tester (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| Each `setup` wrote a list, and one block shortened it. After a shrink that block read the whole list again. | A version that began with the other counted as having grown from it. | Not if a hook wrote the shorter one later. The arriving block then misses the file. |
| One block emptied the file, and the fetch gave only another worker's contents. | An empty version was dropped, since all blocks often open a file that one writes. | An empty version that had held something counts like any other. |
| After `shutil.copy2` or a rename, an earlier file kept the name in a fetch. A file that was renamed away and back was lost. | Versions and removals were ordered by the time of modification, which those calls keep. | The time at which Python gave the name its file counts too. |

**Test.** The tests of `ShortensAList` and `CopiesTheBest` in `tests/data/test_files_of_all_blocks.py`.
