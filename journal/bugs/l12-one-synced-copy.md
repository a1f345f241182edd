# Garage could confirm an object with one copy synced, and a damaged archive copy stayed damaged

Status: fixed

**Found by** reasoning; the journal admitted both.

**Cause.** Two nodes synced their databases, but nothing showed that those two had taken the write. A read never wrote.

**Fix.** If the third node has not synced, each of the two first finds the whole object in its own database. A first copy of an
archived job or a page that cannot be read is written again from the second.

**Cost.** One more round between the launchers for each write while a node is down. The launcher now reads Garage 2's rows.

**Test.** `test_a_write_is_refused_if_one_of_the_two_nodes_that_synced_it_lacks_it`, which stages the missed write, and
`test_a_lost_copy_is_written_again_when_it_is_read`.

**Later.** Damage to a second copy, or to a checkpoint's objects, was still not seen. The leader now [scrubs the store](../scrubbing.md).
