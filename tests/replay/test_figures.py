"""The report's figures, from histories and bills that are small enough to work out on paper."""

import json

import pytest

from ebbtide.cloud.simulated.messages import Statement
from ebbtide.lab.audit.machines import longest_gap
from ebbtide.lab.replay import figures
from ebbtide.lab.replay.figures import TrackedMachines
from ebbtide.lab.replay.injector import InjectedFault
from ebbtide.lab.replay.timeline import read_timelines
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Fault, Job

# Four blocks of 1 s each, and 0.5 s of serial work.
JOB = Job("j", "sweep", 0, 2, 1, 4, iterations=100, blocks=4, block_bytes=0, work_s=[(0, 4)], serial_s=0.5)


class Coordinator:
    def __init__(self, folder, attempt=1, task=9, now=0.0):
        self.path, self.now, self.iteration = folder / f"coordinator-{attempt}{task}.jsonl", now, 0
        self.note("open", job="1", term=attempt, seat=task, machine="head")

    def note(self, event, **facts):
        with self.path.open("a") as file:
            print(json.dumps({"e": event, "t": self.now, **facts}), file=file)

    def epoch(self, number, owners):
        self.number = number
        self.note("epoch", number=number, owners=owners, coordinator=9, machines={o: f"m{o}" for o in owners})

    def iterate(self, *walls_s):
        for wall_s in walls_s:
            self.now += wall_s
            self.note("iteration", iteration=self.iteration, epoch=self.number, wall_s=wall_s)
            self.iteration += 1


def grown(folder, speed=1):
    """It grows from 2 workers to 4. The usual overhead is 0.1 s, and the change adds 0.2 s and then 0.4 s."""
    job = Coordinator(folder)
    job.epoch(0, [0, 0, 1, 1])
    job.iterate(*(wall_s / speed for wall_s in [10] + [2.55, 2.65] * 10))
    job.note("prepare")
    job.iterate(2.8 / speed, 2.5 / speed)
    job.epoch(1, [0, 2, 1, 3])
    job.iterate(1.6 / speed, 2.0 / speed)
    job.note("change", began=21, iteration=23, last=24, from_workers=2, to_workers=4)
    job.iterate(9 / speed)
    return job


@pytest.mark.parametrize("speed", [1, 10])
def test_a_pause_is_the_extra_overhead_from_the_first_work_to_the_last_boundary(tmp_path, speed):
    with grown(tmp_path, speed).path.open("a") as file:
        file.write('{"e": "itera')
    (resize,) = read_timelines(tmp_path)["1"].resizes(Costs(JOB, 0), speed, lambda at: at * speed)
    assert (resize.at_s, resize.iteration, resize.from_workers, resize.to_workers) == (70.9, 23, 2, 4)
    assert resize.pause_s == pytest.approx(0.6)


def test_a_slow_restore_does_not_hide_the_pause_that_follows_it(tmp_path):
    job = Coordinator(tmp_path)
    job.epoch(0, [0, 0, 1, 1])
    job.iterate(10, 2.6, 2.9)
    job.note("change", began=2, iteration=2, last=2, from_workers=2, to_workers=2)
    (resize,) = read_timelines(tmp_path)["1"].resizes(Costs(JOB, 0), 1, lambda at: at)
    assert resize.pause_s == pytest.approx(0.3)


def test_a_fault_that_missed_its_handoff_has_not_fired():
    injected = [InjectedFault(entry, at, at + 0.1, handoff="1") for entry, at in [(0, 61), (1, 63), (2, 75), (2, 80)]]
    faults = [Fault(0, "kill_worker", during="handoff")] * 3
    assert figures.fired(faults, injected, {63, 80}, Statement(0, [], 0, 0)) == {1, 2}


def test_an_outage_lasts_from_one_attempts_last_iteration_to_the_next_ones_first(tmp_path):
    grown(tmp_path)
    second = Coordinator(tmp_path, attempt=2, now=82)
    second.epoch(0, [0, 0, 1, 1])
    second.iterate(3)
    assert read_timelines(tmp_path)["1"].outages() == [(pytest.approx(79.9), 85)]


@pytest.mark.parametrize(("unspent", "fired"), [(5, set()), (4, {0}), (3, {0}), (2, {0, 1}), (0, {0, 1})])
def test_a_failed_boot_has_fired_only_once_a_machine_has_met_it(unspent, fired):
    faults = [Fault(0, "fail_boot", count=2), Fault(5, "fail_boot", count=3)]
    assert (
        figures.fired(faults, [InjectedFault(0, 0, 0), InjectedFault(1, 5, 5)], set(), Statement(0, [], unspent, 0))
        == fired
    )


def test_a_lasting_fault_also_hits_a_job_that_comes_to_its_machine(tmp_path):
    grown(tmp_path)
    served = figures.service_by_machine(read_timelines(tmp_path))
    faults = [Fault(0, "slow_machine", for_s=20, factor=2), Fault(0, "kill_machine")]

    def hits(entry, at):
        return figures.hits(faults, [InjectedFault(entry, at, at, "m3", ["2"])], served, speed=1)

    assert hits(0, 50) == {"1": 1, "2": 1}
    assert hits(0, 40) == hits(1, 67) == {"2": 1}


def test_a_leak_is_time_with_no_leader_and_no_work(tmp_path):
    grown(tmp_path)  # m0 and the coordinator's machine serve from 0 s, and m3 from 67.3 s; all until 79.9 s
    served = figures.service_by_machine(read_timelines(tmp_path))
    tracked = TrackedMachines(longest_silence_s=3)
    for second in [*range(11), *range(90, 101)]:  # between these, no controller answers
        tracked.record_listing(second, ["head", "m0", "m3", "spare"])
    leaks = {
        id: figures.longest_leak({id: (0, 100)}, tracked.intervals, served) for id in ("head", "m0", "m3", "spare", "?")
    }
    assert leaks == pytest.approx({"head": 10.1, "m0": 10.1, "m3": 57.3, "spare": 80, "?": 100})


def test_a_machine_that_a_live_controller_forgets_is_not_tracked():
    tracked = TrackedMachines(longest_silence_s=3)
    for second in range(10):
        tracked.record_listing(second, [] if second == 4 else ["m"])
    assert longest_gap((0, 9), tracked.intervals["m"]) == 2
