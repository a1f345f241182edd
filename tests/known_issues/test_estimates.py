"""Known issues of `ebbtide estimate`, and of the figures that say why a job is late."""

import pytest

from ebbtide.lab.estimate.sacct import read_sacct
from ebbtide.model.lateness import Times, lateness
from ebbtide.model.load import Load
from ebbtide.model.speeds import Speed, Speeds
from tests.known_issues.shown import Shown, expect

HEADING = "JobID|NCPUS|Start|End\n"


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


def row(job, start, end):
    return f"{job}|4|2026-10-25T{start}:00|2026-10-25T{end}:00\n"


@known("only a repeated heading is skipped")
def test_a_job_that_two_joined_outputs_list_is_counted_once():
    jobs, _ = read_sacct(2 * (HEADING + row(1, "08:00", "08:10")), 1.0)
    expect(len(jobs) == 1, "it is billed twice")


@known("each file's first job is moved to the time 0")
def test_the_jobs_of_two_files_keep_their_distance():
    (early,), _ = read_sacct(HEADING + row(1, "08:00", "08:10"), 1.0)
    (late,), _ = read_sacct(HEADING + row(2, "09:00", "09:10"), 1.0)
    expect(late.start_s - early.start_s == 3600, "they seem to run at once")


@known("sacct prints local times")
def test_a_job_that_ran_while_the_clocks_went_back_does_not_refuse_the_others():
    try:
        read_sacct(HEADING + row(1, "01:45", "01:55") + row(2, "02:50", "02:10"), 1.0)
    except ValueError as error:
        raise Shown(error) from None


@known("the parts are not held to their sum")
def test_a_late_job_is_not_told_that_one_cause_has_cost_more_than_its_whole_delay():
    load = Load(iterations=100, baseline_s=1700, wall_s=1960, lost_s=1550)
    said = lateness(load, Times(1960, 0, 0), 1.1, ended=True, can_speed_up=False)
    expect("1550" not in said, said)


@known("it takes the arithmetic mean of the machines' times, and the benchmark the harmonic one")
def test_a_job_on_uneven_machines_is_held_to_their_mean_speed():
    speeds = Speeds({"fast": Speed(0.0, 0.0, 1), "slow": Speed(0.2, 0.2, 1)})
    _, luck = speeds.slowness(["fast", "slow"])
    expect((1 / luck).mean() == pytest.approx(1), "its estimate is too high")
