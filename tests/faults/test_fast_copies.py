"""Machines fail under jobs whose state is large enough for fast copies."""

import os
import re
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from ebbtide.cloud.simulated.messages import KillMachine, Preempt
from ebbtide.lab.audit import audit
from ebbtide.runtime.coordinator.copies import FEWEST_CODED
from tests.audit.conftest import Forgery
from tests.campaign.clients import JobPlan
from tests.campaign.jobs import Diary
from tests.conftest import eventually

ITERATIONS = 600
POOL = {"speed": 5, "cloud": {"boot_s": [1, 3], "slots_per_machine": 2}, "pool": {"spare_machines": 1}}
TALLY = """
import os, sys, time
import numpy as np
from mpi4py import MPI

world, brake = MPI.COMM_WORLD, sys.argv[1]
ballast = np.arange(12 << 20) + world.rank
while line := world.bcast(os.read(0, 4) if world.rank == 0 else None):
    if world.rank == int(line) % world.size:
        with open("total") as old, open("next", "w") as new, open("totals", "a") as lines:
            print(total := int(old.read()) + int(line), file=new)
            print(total, file=lines)
        os.replace("next", "total")
    world.Barrier()
    if world.rank == 0:
        with open("total") as now:
            print(int(now.read()), flush=True)
    time.sleep(0.25 * os.path.exists(brake))
"""


@pytest.fixture
def start_diary(start_scenario):
    def start(iterations):
        plan = JobPlan(Diary, {"blocks": 2, "iterations": iterations}, 2, "fixed", "diary", {"max_workers": 2})
        return start_scenario(plan=plan, **POOL)

    return start


def await_unsaved_copy(scenario):
    """Returns the job's status, once this attempt has made a copy that is later than its checkpoint."""
    before = scenario.status.copied or 0
    return eventually(lambda: (now := scenario.status) and (now.copied or 0) > max(before, now.saved) and now, 90)


def await_new_attempt(scenario, after):
    """Returns the controller's line about the first later attempt that iterates."""
    eventually(lambda: (now := scenario.status).term > after.term and now.state == "running", 90)
    eventually(lambda: scenario.recorded("coordinator", "iteration", term=scenario.status.term), 90)
    return scenario.recorded("controller", "term")[-1]


def assert_diary_is_right(scenario, tmp_path, rollbacks):
    scenario.assert_completes(rollbacks)
    blocks, expected = scenario.status.spec.blocks, [str(iteration) for iteration in range(ITERATIONS)]
    lines = [line for line in scenario.client.logs(scenario.job) if line.rank is not None]
    scenario.client.save_files(scenario.job, tmp_path / "files")
    for rank in range(blocks):
        assert "".join(line.text for line in lines if line.rank == rank).split() == expected
        assert (tmp_path / "files" / f"diary-{rank}.txt").read_text().split() == expected
    eventually(lambda: not any(machine.copies_bytes for machine in scenario.client.machines()))
    scenario.cluster.down()
    assert audit(scenario.cluster.history).complaints == []


def test_a_job_that_fails_saves_its_copy_and_keeps_every_line(start_diary, tmp_path):
    scenario = start_diary(iterations=10**6)  # it runs off the end of its array
    before, client, job = await_unsaved_copy(scenario), scenario.client, scenario.job
    (tmp_path / "brake").unlink()

    def assert_fails_with_every_line():
        assert "IndexError" in client.wait(job, 120).error
        lines = client.logs(job, saved=True)
        assert "".join(line.text for line in lines if line.rank == 0).split() == list(
            map(str, range((9 << 20) // 10_007))
        )

    assert_fails_with_every_line()
    saved = scenario.status.saved
    assert saved == scenario.recorded("controller", "copy")[-1]["iteration"] >= before.copied
    words = [np.arange(9 << 20, dtype=np.uint64) + block for block in range(2)]
    for at in range(0, saved * 10_007, 10_007):
        total = sum(int(own[at]) % 1009 for own in words)
        for own in words:
            own[at + 10_007] += total
    assert all(np.array_equal(client.state(job, block)["words"], words[block]) for block in range(2))
    client.resume(job)
    assert_fails_with_every_line()
    assert scenario.recorded("controller", "term")[-1]["restore"]["iteration"] == saved
    assert scenario.status.rollbacks == 0
    scenario.cluster.down()
    assert audit(scenario.cluster.history).complaints == []


def test_a_job_that_is_suspended_while_it_recovers_saves_its_copy_and_its_follower_misses_nothing(start_diary):
    scenario = start_diary(ITERATIONS)
    client, job, pool = scenario.client, scenario.job, ThreadPoolExecutor()
    followed = pool.submit(list, client.logs(job, follow=True))
    before = await_unsaved_copy(scenario)
    os.kill(scenario.members("coordinator")[0].pid, signal.SIGKILL)
    client.suspend(job)
    eventually(lambda: scenario.status.state == "suspended", 90)
    assert scenario.status.saved >= before.copied
    client.resume(job)
    scenario.assert_completes(1)
    lines = [line.text for line in followed.result(60) if line.rank == 0 or line.text.startswith("rollback")]
    first, *again = (list(map(int, part.split())) for part in re.split("rollback.*", "".join(lines)))
    (rest,) = again or [[ITERATIONS]]
    assert before.copied <= rest[0] <= len(first) and first == list(range(len(first)))
    assert not again or rest == list(range(rest[0], ITERATIONS))
    scenario.cluster.down()
    assert audit(scenario.cluster.history).complaints == []


def test_a_job_that_stops_unsaved_keeps_the_lines_that_only_its_copies_hold(start_diary):
    scenario = start_diary(iterations=10**6)
    before = await_unsaved_copy(scenario)
    scenario.client.teardown(0, save=False)
    eventually(lambda: scenario.status.state == "suspended")
    ref = scenario.client._get(f"/v1/jobs/{scenario.job}/printed?unsaved=1", dict)["ref"]
    assert ref["iteration"] >= before.copied > scenario.status.saved
    numbers = "".join(line.text for line in scenario.client.logs(scenario.job) if line.rank == 0).split()
    assert numbers == list(map(str, range(len(numbers)))) and len(numbers) >= ref["iteration"]


def test_a_job_on_one_machine_outlives_it_and_then_the_loss_of_every_copy(start_diary, tmp_path):
    scenario = start_diary(ITERATIONS)
    before = await_unsaved_copy(scenario)
    assert len(before.machines) == 1
    assert scenario.injector.task("kill_machine", scenario.job, scenario.members()[0])
    assert await_new_attempt(scenario, before)["restore_copy"]["ref"]["iteration"] >= before.copied
    before = await_unsaved_copy(scenario)
    for machine in sorted(scenario.recorded("controller", "copy")[-1]["holders"], key=before.machines.__contains__):
        assert scenario.injector.strike(KillMachine(machine))
    attempt = await_new_attempt(scenario, before)
    assert attempt["restore_copy"] is None and attempt["restore"]["iteration"] >= before.saved
    assert_diary_is_right(scenario, tmp_path, rollbacks=2)
    (forged := tmp_path / "forged").mkdir()
    history = Forgery(scenario.cluster.history, forged)
    for fault in history.all("cloud", "fault"):
        fault["machine"] = "another"
    assert "with no fault to explain it" in " ".join(audit(history.write()).complaints)


def test_a_coded_copy_outlasts_two_machines_killed_amid_the_next_and_two_amid_its_rebuild(start_scenario, tmp_path):
    sizes = {"min_workers": FEWEST_CODED, "max_workers": FEWEST_CODED}
    plan = JobPlan(Diary, {"blocks": FEWEST_CODED, "iterations": ITERATIONS}, FEWEST_CODED, "fixed", "diary", sizes)
    cloud = {"boot_s": [1, 3], "slots_per_machine": 1, "quota": 2 * FEWEST_CODED}
    scenario = start_scenario(plan=plan, **POOL | {"cloud": cloud})
    await_unsaved_copy(scenario)
    copy = eventually(lambda: (last := scenario.recorded("controller", "copy")[-1])["spares"] == 4 and last, 90)

    def kill_after(event, machines):
        """Returns the job's status from just before."""
        seen = len(scenario.recorded("worker", event))
        status = eventually(lambda: len(scenario.recorded("worker", event)) > seen and scenario.status, 90)
        assert all(scenario.injector.strike(KillMachine(machine)) for machine in machines)
        return status

    kill_after("copied", copy["holders"][:2])
    await_new_attempt(scenario, kill_after("restoring", copy["holders"][2:4]))
    attempts = scenario.recorded("controller", "term")
    assert all(one["restore_copy"]["ref"]["iteration"] >= copy["iteration"] for one in attempts)
    assert_diary_is_right(scenario, tmp_path, rollbacks=scenario.status.rollbacks)  # two kills may count as one


def test_after_a_wave_a_job_on_two_machines_outlasts_both_and_two_more_holders(start_scenario, tmp_path):
    sizes = {"min_workers": 2, "max_workers": 2}
    plan = JobPlan(Diary, {"blocks": 2, "iterations": ITERATIONS}, 2, "fixed", "diary", sizes)
    cloud = {"boot_s": [1, 3], "slots_per_machine": 1, "quota": 2 * FEWEST_CODED}
    scenario = start_scenario(plan=plan, **POOL | {"cloud": cloud, "pool": {"spare_machines": FEWEST_CODED}})
    own = list(await_unsaved_copy(scenario).machines)

    def spares():
        return [one.id for one in scenario.client.machines() if one.state == "up" and one.id not in own]

    eventually(lambda: len(spares()) >= FEWEST_CODED, 90)
    assert all(scenario.injector.strike(Preempt(machine, 10)) for machine in spares()[:3])
    eventually(lambda: scenario.recorded("controller", "copy")[-1]["spares"] >= 6, 90)
    before = await_unsaved_copy(scenario)
    others = sorted(set(scenario.recorded("controller", "copy")[-1]["holders"]).difference(own))
    assert all(scenario.injector.strike(KillMachine(machine)) for machine in [*own, *others[:2]])
    assert await_new_attempt(scenario, before)["restore_copy"]["ref"]["iteration"] >= before.copied
    assert not scenario.recorded("controller", "copy_lost")
    assert_diary_is_right(scenario, tmp_path, rollbacks=1)


def test_a_job_that_waits_for_a_machine_saves_its_copy_before_the_last_holder_is_drained(start_scenario, tmp_path):
    sizes = {"min_workers": 3, "max_workers": 3}
    plan = JobPlan(Diary, {"blocks": 3, "iterations": ITERATIONS}, 3, "fixed", "diary", sizes)
    scenario = start_scenario(plan=plan, **POOL | {"pool": {}})
    client, before = scenario.client, await_unsaved_copy(scenario)
    lost, drained = before.machines
    client.set_pool(max_machines=1)
    assert scenario.injector.strike(KillMachine(lost))
    eventually(lambda: scenario.status.state == "recovering", 90)
    client.drain(drained)
    eventually(lambda: not any(one.state in ("up", "draining") for one in client.machines()), 90)
    assert scenario.status.saved >= before.copied
    client.set_pool(max_machines=4)
    assert_diary_is_right(scenario, tmp_path, rollbacks=1)


def test_a_program_that_goes_back_to_its_copy_reads_and_writes_each_line_once(start_scenario, tmp_path):
    (folder := tmp_path / "tally").mkdir()
    lines = "".join(f"{number:3}\n" for number in range(ITERATIONS))
    for name, text in {"tally.py": TALLY, "total": "0", "input": lines}.items():
        (folder / name).write_text(text)

    def submit(client, _, brake):
        command = [sys.executable, "tally.py", brake]
        return client.run(command, 3, directory=folder, stdin=folder / "input", policy="fixed").id

    scenario = start_scenario(plan=SimpleNamespace(submit=submit), **POOL)
    before = await_unsaved_copy(scenario)
    eventually(lambda: scenario.status.iteration > before.copied + 1)
    victim = min(before.machines, key=before.machines.get)
    survivors = [task for task in scenario.members() if task.machine != victim]
    assert scenario.injector.task("kill_machine", scenario.job, *set(scenario.members()) - set(survivors))
    attempt = await_new_attempt(scenario, before)
    assert attempt["restore_copy"]["ref"]["iteration"] >= before.copied > before.saved

    def ranks_on_survivor(term):
        entered = scenario.recorded("worker", "enter", term=term, machine=survivors[0].machine)
        return {rank for line in entered for rank in line["blocks"]}

    assert len(ranks_on_survivor(attempt["term"]) & ranks_on_survivor(before.term)) == 2
    (tmp_path / "brake").unlink()
    status, client = scenario.client.wait(scenario.job, 120), scenario.client
    assert (status.state, status.rollbacks) == ("completed", 1), status.error
    totals = [str(number * (number + 1) // 2) for number in range(ITERATIONS)]
    assert "".join(line.text for line in client.logs(scenario.job) if line.rank == 0).split() == totals
    client.save_files(scenario.job, tmp_path / "files")
    assert (tmp_path / "files" / "total").read_text().split() == totals[-1:]
    assert (tmp_path / "files" / "totals").read_text().split() == totals
    scenario.cluster.down()
    assert audit(scenario.cluster.history).complaints == []
    for forge, check in FORGERIES.items():
        (tmp_path / forge.__name__).mkdir()
        forge(history := Forgery(scenario.cluster.history, tmp_path / forge.__name__))
        assert check in [one.name for one in audit(history.write()).checks if one.broken], forge.__name__


def an_attempt_passes_over_its_copy(history):
    history.first("controller", "term")["restore_copy"] = None


def a_worker_restores_another_copy(history):
    history.first("worker", "restoring")["copies"][0][1] -= 1


def a_worker_restores_another_attempts_copy(history):
    history.first("worker", "restoring")["copies"][0][0] += 1


def an_old_attempt_has_a_copy_recorded(history):
    late = history.all("controller", "copy", term=1)[-1]
    history.put_after(history.first("controller", "term"), late | {"iteration": late["iteration"] + 1})


def a_copy_lacks_a_rank(history):
    iteration = history.all("controller", "copy", term=1)[-1]["iteration"]
    history.first("worker", "copied", iteration=iteration)["blocks"] = []


def a_copy_is_on_one_machine(history):
    del history.first("controller", "copy")["holders"][1:]


FORGERIES = {
    an_attempt_passes_over_its_copy: "rollback",
    a_worker_restores_another_copy: "rollback",
    a_worker_restores_another_attempts_copy: "rollback",
    an_old_attempt_has_a_copy_recorded: "saved-forward",
    a_copy_lacks_a_rank: "saved-whole",
    a_copy_is_on_one_machine: "saved-whole",
}
