# After a resumption, blocks overwrote each other's files unstopped

Status: fixed

**Found by** an independent tester (a model). Block 0 wrote a scratch file, the job was suspended and resumed, block 1 overwrote the file, and block 0 read block 1's text. The job completed. Undisturbed, it stops by name.

**Cause.** The notes of who wrote each name lay beside the attempt's tree, and were not saved.

**Fix.** A listing has each name's writers, and a new tree gets its notes from those. Blocks run on while a checkpoint is stored, so reading the present notes would have stopped right jobs after a rollback.
So each note says in which interval of the journal it was made, and one that goes is moved into the journal.
Keeping the notes in the tree, as those of `put` are, needed no such code, but would have doubled the entries of every such job.

**Cost.** Only for a Python job of several blocks with no `--folders`: a save reads two links for each changed name, and a restore makes one for each file. With 5,000 small files, three saves took 1.3 to 1.6 s of CPU time against 1.4 to 1.7, and three restores 1.6 to 1.9 against 1.3 to 1.6, at a load of 67 on 32 cores. A checkpoint of an earlier release names no writers.

**Test.** `test_who_has_written_a_name_outlasts_saves_and_rollbacks` and the next, in `tests/directory/test_folders.py`.
