"""MPI programs under the local launcher: what passes between a rank and its worker, and how programs end."""

import signal

import pytest

from ebbtide.job.api import JobError
from tests.launcher.rig import OFTEN, SEAMS, build, program_spec, run, steps_of, touching, under_mpiexec

RANKS = 3


def script(text):
    return ["sh", "-c", text]


@pytest.mark.parametrize(
    "habits",
    ["late,sleeps,waits,both_streams,long_write", "blocked,threads,async_io", "file_lock,renamed", "forks"],
)
def test_a_disturbed_program_gives_what_it_gives_under_mpiexec(seams, stop, habits):
    outcome, _ = run(program_spec(["./seams", habits], RANKS), seams, OFTEN, touching(stop))
    assert outcome == under_mpiexec(["./seams", habits, steps_of(outcome)], RANKS, seams)


def test_rank_0_reads_each_byte_of_its_input_once(seams, stop):
    outcome, _ = run(program_spec(["./seams", "input"], RANKS, stdin="deck"), seams, OFTEN, touching(stop))
    redirected = f"[ $PMI_RANK = 0 ] && exec <deck || exec </dev/null; exec ./seams input {steps_of(outcome)}"
    assert outcome == under_mpiexec(script(redirected), RANKS, seams)


def test_a_script_runs_programs_in_turn_and_one_is_moved_beneath_it(seams, stop):
    spec = program_spec(script("./seams plain 3; echo $PMI_RANK of $PMI_SIZE; ./seams plain; true"), RANKS)
    outcome, _ = run(spec, seams, OFTEN, touching(stop))
    first, second = (under_mpiexec(["./seams", "plain", steps], RANKS, seams) for steps in ("3", steps_of(outcome)))
    between = {(rank, 1): b"%d of %d\n" % (rank, RANKS) for rank in range(RANKS)}
    assert outcome.printed == {key: first.printed[key] + line + second.printed[key] for key, line in between.items()}


@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
def test_a_program_built_against_the_systems_mpi_moves(seams, stop, tmp_path, compiler):
    (folder := tmp_path / "built").mkdir()
    build(SEAMS, folder / "seams", compiler)
    outcome, _ = run(program_spec(["./seams", "late,plain"], RANKS), folder, OFTEN, touching(stop))
    assert outcome == under_mpiexec(["./seams", "plain", steps_of(outcome)], RANKS, seams)


def test_a_program_that_cannot_be_saved_runs_on_and_the_cause_is_named(seams, stop):
    def on_progress(summary):
        if summary.refusals:
            stop.touch()

    outcome, summary = run(program_spec(["./seams", "unsavable"], RANKS), seams, OFTEN, on_progress)
    assert outcome == under_mpiexec(["./seams", "plain", steps_of(outcome)], RANKS, seams)
    assert any("inotify" in cause for cause in summary.refusals)


@pytest.mark.parametrize(
    ("command", "status", "cause"),
    [
        ("exec ./seams abort 3", 7, "rank 1 called MPI_Abort"),
        ("exec ./seams exit 3", 5, "rank 1 exited with status 5, without calling MPI_Finalize"),
        ("exec ./seams crash 3", signal.SIGSEGV, "rank 1 was killed by SIGSEGV"),
        ("exec ./seams statuses 3", 1 | 6, "rank 1"),
        ("./seams abort 3; sleep 1000", 7, "rank 1 called MPI_Abort"),
        ("./seams crash 3; exit $?", 128 + signal.SIGSEGV, "rank 1 exited"),
        ("./seams exit 3; sleep 1000", 5, "rank 1 exited with status 5"),
    ],
)
def test_a_program_ends_with_the_status_of_mpiexec_and_keeps_its_output(seams, command, status, cause):
    outcome, summary = run(program_spec(script(command), RANKS), seams)
    assert outcome.status == status and cause in summary.saved.ending.cause
    assert all(b"after 3 steps" in outcome.printed[rank, 1] for rank in range(RANKS))


def test_a_command_that_uses_no_mpi_runs_once_for_each_rank_and_its_background_output_is_awaited(seams):
    outcome, _ = run(program_spec(script("(sleep 0.3; printf $OMPI_COMM_WORLD_RANK) &"), RANKS), seams)
    assert outcome == (0, None, {(rank, 1): b"%d" % rank for rank in range(RANKS)}, {})


@pytest.mark.parametrize(
    ("command", "cause"),
    [
        (["env", "-i", "./seams", "plain", "1"], "separate one-rank program"),
        (["./deck"], "./deck cannot be started: Permission denied"),
        (["no-such-solver"], "no-such-solver cannot be started: it is not on the machine's PATH"),
    ],
)
def test_a_program_that_cannot_run_as_one_job_fails_by_name(seams, command, cause):
    with pytest.raises(JobError, match=cause):
        run(program_spec(command, RANKS), seams)


def test_a_rank_that_ends_before_it_joins_ends_the_job(seams):
    outcome, summary = run(program_spec(script("[ $PMI_RANK = 2 ] && exit 4; ./seams plain 3"), RANKS), seams)
    assert outcome.status == 4 and "rank 2" in summary.saved.ending.cause
