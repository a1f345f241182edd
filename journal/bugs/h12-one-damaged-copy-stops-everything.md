# Damage to one copy stopped everything

Status: fixed

**Found by** independent testers (models), and admitted in part.

| what was damaged | cause | fix |
| --- | --- | --- |
| A file that gives EIO | Only a missing object sent a reader to the copy, and tasks retried each request for ever. | Any error does, and the whole read is retried. The API answers 424 for one unreadable object. |
| A page of one Garage database | Garage runs on it, so no start failed. | The launcher checks the file before each start, and sets it aside. |
| A block that all three nodes lack | Each waited for it. | A node waits only for blocks that another has. |
| A plot record | Any record that did not decode ended the controller. | It is [mended or dropped](w19-flipped-bit-in-a-record.md). |

**Cost.** A read in an outage fails twice before it waits. A Garage node reads its whole database at each start.

**Test.** `tests/data/test_one_damaged_object.py`, `test_a_database_with_one_damaged_page_is_set_aside_and_rebuilt`, and
`test_a_block_that_no_node_has_costs_only_its_own_copy_of_one_object`. On a real cluster,
`test_a_copy_on_a_bad_sector_stops_neither_a_result_nor_a_resume` in `tests/faults/test_stored_objects.py`.
Its EIO comes from a preloaded library, since the tester's FUSE mount needs a device that not every host has.
