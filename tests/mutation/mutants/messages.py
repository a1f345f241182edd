"""Rules that keep messages, collectives and output exact, whatever the job's size."""

from tests.mutation.mutant import CHATTY_SEEDS, SEEDS, mutant

TRAFFIC, NEIGHBOURS = "runtime/worker/traffic.py", "runtime/worker/shared_memory.py"
SHARING = "tests/runtime/test_shared_memory.py::test_"
TABLE, TABLE_TESTS = "runtime/worker/shared_allreduce.py", "tests/runtime/test_shared_allreduce.py::test_"

MUTANTS = [
    mutant(
        "arrival-order",
        "Reductions combine in an order fixed by block number",
        SEEDS,
        ("job/engine/collectives.py", "first.size, keys, operands)", "first.size, tuple(sorted(keys)), operands)"),
    ),
    mutant(
        "turns-mixed",
        "A machine's leader that is one collective ahead is counted apart",
        CHATTY_SEEDS,
        (TRAFFIC, "name = part.group, part.turn", "name = part.group, 0"),
    ),
    mutant(
        "output-twice",
        "Output is published once",
        "tests/runtime/test_ending.py::test_each_output_is_stored_with_one_checkpoint_only",
        ("runtime/worker/copies.py", "one.outputs.clear()", "pass"),
    ),
    mutant(
        "output-dropped",
        "Output that is not yet saved moves with its block",
        SEEDS,
        ("runtime/worker/migration.py", "encode((kept[block].outputs,", "encode(([],"),
    ),
    mutant(
        "lost-wake-up",
        "A worker looks at its rings once more before it sleeps",
        "tests/runtime/test_wake_ups.py::test_a_message_that_comes_after_the_last_look_keeps_a_worker_awake",
        (NEIGHBOURS, "return all(reader.words[0] == reader.seen for reader in self.readers)", "return True"),
    ),
    mutant(
        "ring-overwritten",
        "A ring's memory is used again only after it has been read",
        SHARING + "a_fault_amid_messages_of_every_kind_costs_time_and_not_the_answer",
        ("transport/ring.py", "if words[_TAKEN] == written:", "if True:"),
    ),
    mutant(
        "send-buffer-freed-early",
        "A sender's array stays untouched until the receiver has copied it",
        SHARING + "a_fault_amid_messages_of_every_kind_costs_time_and_not_the_answer",
        (
            TRAFFIC,
            "self._unread[self._large_sent] = pending",
            "self._unread[self._large_sent] = pending; pending.release()",
        ),
    ),
    mutant(
        "ring-across-machines",
        "Workers share memory only within a machine",
        SHARING + "workers_share_memory_only_with_those_of_their_own_machine",
        (NEIGHBOURS, " and self._mesh.places[task].machine == self._machine", ""),
    ),
    mutant(
        "table-mixes-iterations",
        "Rows of two iterations are never combined in the reduction table",
        TABLE_TESTS + "mismatches_and_deadlocks_fail_the_job",
        (TABLE, "(own.iteration - peer.SETUP) << 8 | code", "code"),
    ),
    mutant(
        "table-wakes-nobody",
        "A full reduction table wakes the workers that sleep",
        TABLE_TESTS + "every_sleeper_is_woken_when_the_table_is_full",
        (TABLE, "self._wake(self._to_wake)", "pass"),
    ),
    mutant(
        "table-unseen",
        "A worker looks at the reduction table once more before it sleeps",
        TABLE_TESTS + "a_table_that_fills_after_the_last_look_keeps_a_worker_awake",
        (NEIGHBOURS, "        if self.table.is_full():", "        if False:"),
    ),
]
