# A file went wrong when all blocks had come across it, and one then changed it

Status: fixed

**Found by** two independent testers (models).

| how it showed | cause | fix |
| --- | --- | --- |
| On two workers, each `setup` wrote a file, and a step removed it. After a shrink it was back, and it was fetched. | A removal was remembered only for shipped, built and copied files. | So is that of a file which `setup` wrote whole and closed. It covers each version that is still as `setup` left it. Every step comes after every `setup`, so no clock is needed. |
| One block appended to a file that the others had only opened or read. After a growth, `tell` and its size began again. | The block got only the name, as if all appended. | If the job's code asks for positions or sizes, the file goes with its only writer, and the others keep an empty one that they miss. |
| `setup` made a file unless it existed, and `result` read it. One growth failed the job for good. | A block that had only found the file was none of its users. | It is one, until the file is next written. |
| Each build wrote a heading, and one block filled the file. After a growth and a shrink, the fetch gave the heading the name. | What a rebuild wrote over a departed block's file counted as a hook's work. So did any version that was set aside. | Both count as a build's. |
| A folder was renamed away, its block moved, and it was renamed back. Its files were lost. | They kept their times, so another worker's removal covered them. | The next file of a removed name counts as newer than the removal. |

**Tried.** Three things were dropped. A copy of the log for its writer would double its lines if another block began to append later.
Forgetting a file's writing as soon as its block left lost lines of a log that others still had open. Counting every `stat` during `setup`
counted Ebbtide's own too, so that every block used every file. The existing tests caught the last two.

**Cost.** Such a log travels at each move of its writer. A file that `setup` has found is copied along with each finder.

**Test.** `tests/data/test_one_block_changes_a_file.py`. Files that several blocks' steps use are [another matter](files-between-workers.md).
