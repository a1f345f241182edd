"""Barriers and short reductions go round MPICH, and must give what it would."""

import pytest

from tests.fabric.harness import Ranks, run_ranks
from tests.fabric.puppets import Puppets

BY_MPICH = {"MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "auto"}  # any such choice, even the default, leaves them to MPICH
SUM = "world.Allreduce(MPI.IN_PLACE, [bytearray({}), MPI.DOUBLE])"


@pytest.mark.parametrize("count", [2, 3, 4, 5, 7, 8, 13, 18])
def test_every_rank_gets_mpichs_bits_on_any_placement(build, count):
    command = [build("short_collectives.c", "-Wl,--no-as-needed", "-lm"), *["threads"] * (count < 6)]
    bits = run_ranks(command, count, environment=BY_MPICH)
    assert run_ranks(command, count) == bits
    assert run_ranks(command, count, machines=3, shuffle_s=0.02) == bits


@pytest.mark.parametrize("what", ["algorithms", "errors", "rounding", "traps"])
def test_what_a_program_sets_while_it_runs_counts_as_under_mpich(build, what):
    command = [build("settings.c", "-Wl,--no-as-needed", "-lm"), what]
    assert run_ranks(command, 5) == run_ranks(command, 5, environment=BY_MPICH)


def test_the_ranks_of_a_job_of_0_6_0_send_bare_operands():
    with Puppets(2, {"EBBTIDE_SHORT_COLLECTIVES": "1"}) as ranks:
        ranks.place([0, 0])
        ranks.tell_all("world.Barrier()")
        ranks.answers()
        before = ranks.ports[0].counters().bytes_sent
        ranks.tell_all(SUM.format(8))
        ranks.answers()
        assert ranks.ports[0].counters().bytes_sent - before == 8


@pytest.mark.parametrize("communicator", ["world", "copy"])
def test_a_member_sends_and_takes_one_message(communicator):
    with Puppets(8) as ranks:
        ranks.place([0] * 8)
        ranks.tell_all("(copy := world.Dup()).Barrier()")
        ranks.answers()
        before = ranks.ports[7].counters()
        ranks.tell_all(f"{communicator}.Barrier(), {SUM.format(8).replace('world', communicator)}")
        ranks.answers()
        after = ranks.ports[7].counters()
        assert after.messages_sent - before.messages_sent == after.messages_taken - before.messages_taken == 2


def test_the_ranks_of_an_earlier_releases_job_send_only_what_its_library_knows(build):
    """Such a job lacks the variable, and some of its ranks may run their next program on this release's library."""
    program, sent = build("short_collectives.c", "-Wl,--no-as-needed", "-lm"), []
    for command, environment in (["env", "-u", "EBBTIDE_SHORT_COLLECTIVES", program], {}), ([program], BY_MPICH):
        with Ranks(command, 8, environment) as ranks:
            ranks.place([0] * 8)
            ranks.finish()
            sent.append([port.counters().messages_sent for port in ranks.ports])
    assert sent[0] == sent[1]


def test_ranks_that_disagree_on_the_count_get_no_answer():
    with Puppets(2) as ranks:
        ranks.place([0, 0])
        ranks.tell(0, SUM.format(8))
        ranks.tell(1, SUM.format(16))
        ranks.wait_until(lambda: all(port.counters().idle_s > 0.2 for port in ranks.ports))
        assert [port.counters().awaited for port in ranks.ports] == [1, 0]
