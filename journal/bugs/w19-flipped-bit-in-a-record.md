# One flipped bit in a record changed a job's parameters

Status: fixed

**Found by** an independent tester (a model), in one etcd member's file. A job of 200 iterations completed with 201.

**Cause.** Records had no checksum, a leader read one member, and a missing record read as its defaults.

**Fix.** Each value has a checksum over its key and contents, and every step rewrites the XOR of them all. A leader reads further
copies until it has a whole one, and mends the rest. SQLite keeps a second table, and a malformed file is salvaged from both. An etcd
member whose keys differ from both others' is rebuilt. If every copy of a record is bad, a plot or log is dropped, a job is set aside
by name, and anything else stops the controllers from leading.

**Cost.** SQLite writes every record twice, and a takeover checks the file. Each etcd member hashes its keys every 10 minutes.

**Test.** `tests/store/test_record_checks.py`, `test_a_flipped_bit_in_one_members_file_changes_no_record`, and
`test_a_job_whose_record_is_lost_is_set_aside_by_name_and_the_others_go_on`.

**What failed.** etcd's own hash of its keys cannot be reached through the gateway of 3.4. At first SQLite's first page had no second
source, which another tester showed with one bit. It is alike in every database, so a salvage now puts a new one in its place.

SQLite also takes a damaged frame of its log for the log's end. Merging the log within a second of each commit left that second
open, so each commit is now merged before it is confirmed. The log then holds one commit, which the database has too. That takes
two more syncs. `test_damage_to_the_log_just_after_a_commit_loses_nothing` shows it.
