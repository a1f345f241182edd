"""Holds a run against the six promises, as it goes. It sees what is recorded, noted and billed, and no core's state."""

import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ebbtide.control.core import records
from ebbtide.job.spec import CheckpointRef, Ending
from ebbtide.protocol.api import ENDED, ScaleStatus, job_id
from ebbtide.scheduler import ledger_records as pool
from ebbtide.store.checkpoint import CheckpointStore
from tests.sim.copies import CopyJudge
from tests.sim.model_ranks import is_consistent
from tests.sim.ring import expected_printout, reference, stored_printout
from tests.sim.tasks import MemoryBlobs, TaskShell, published

MOST_WORKERS_A_CORE = 16
LEAK_S = 120.0
ABANDONED_S = 60.0
HARMLESS_S = 1.2  # a task or machine that is out of action for no longer than this excuses nothing
LINGERS_S = 10.0  # trouble this long before a task was placed may still be what ends it


class Violation(AssertionError):
    pass


def demand(holds, complaint, *details):
    if not holds:
        raise Violation(complaint % details)


@dataclass
class Task:
    term: int  # the number of its attempt
    machine: str
    role: str
    since: float
    vital: bool  # it founded its attempt, or a switch that involves it has begun
    until: float = math.inf
    lost: bool = False
    shares: bool = False  # cores with other jobs
    only_saves: bool = False  # it may run no rank, and so takes no core
    started: bool = False
    in_charge: bool = False
    has_iterated: bool = False
    broken: bool = False
    blocks: list[int] = field(default_factory=list)
    unacknowledged: set[tuple[int, int]] = field(default_factory=set)
    unsaved: set[int] = field(default_factory=set)
    uploads: set[tuple[int, int]] = field(default_factory=set)  # the iteration, and the worker that captured the ranks


@dataclass
class Attempt:
    restore: int | None
    epochs: dict[int, list[int]] = field(default_factory=dict)
    computed: dict[int, tuple[int, set[int]]] = field(default_factory=dict)  # by iteration: the epoch, and the blocks
    settled: set[int] = field(default_factory=set)
    preparing: list[int] = field(default_factory=list)
    iterated_at: float = 0.0
    in_last_round: bool = False
    given_up: set[int] = field(default_factory=set)  # the iterations of such saves


@dataclass
class Job:
    record: records.JobRecord | None = None
    tasks: dict[int, Task] = field(default_factory=dict)
    held: list[int] = field(default_factory=list)
    attempts: dict[int, Attempt] = field(default_factory=dict)
    needs: dict[str, list[str]] = field(default_factory=dict)  # the objects that each checkpoint names
    images: set[str] = field(default_factory=set)  # those of them that only a restore reads
    requests: list[str | None] = field(default_factory=lambda: [None])
    asked: set[str] = field(default_factory=set)
    granted: set[int] = field(default_factory=set)  # the attempts that have been given workers to run on
    damaged: bool = False
    origin: CheckpointRef | None = None


class Judge:
    def __init__(self, world):
        self.world, self.kernel = world, world.kernel
        self.jobs = defaultdict(Job)
        self._troubles = defaultdict(list)  # (from, until), by machine or by (job, task)
        self._tokens = set()
        self._releasing = set()
        self._cared_at = {}
        self._unled = []  # the seconds in which no controller led
        self._keys = set()
        self._fates = {}
        self._preempted = self._torn_down = False
        self.blobs = MemoryBlobs()  # a way in that no fault closes
        self.blobs.objects = world.ground.blobs.objects
        self.copies = CopyJudge(self, demand)

    def was_away(self, machine, since):
        """Whether the machine has been released, has ended, or has been out of action since then."""
        is_gone = machine in self._releasing or machine not in self.world.cloud.running_machines()
        return is_gone or any(end >= since for _, end in self._troubles[machine])

    def excuse(self, who, for_s=math.inf):
        """A fault has put a machine, or a (job, task), out of action."""
        self._troubles[who].append((self.kernel.now, self.kernel.now + for_s))

    def hear(self, source, event, facts):
        if isinstance(source, TaskShell):
            order = source.order
            job = self.jobs[order.job]
            demand(order.task in job.tasks, "task %s of %s runs, and was never recorded", order.task, order.job)
            self._hear_task(job, job.attempts[order.term], job.tasks[order.task], source, event, facts)
        else:
            self._hear_other(source, event, facts)

    def recorded(self, writes):
        for key, value in sorted(writes.items()):  # "jobs/" comes before "seats/"
            folder, _, name = key.rpartition("/")
            if value is None:
                continue
            if folder == "jobs":
                self._job_recorded(name, self.jobs[name], records.decode(key, value, records.JobRecord))
            elif folder == "seats":
                self._tasks_recorded(self.jobs[name], records.decode(key, value, records.TasksRecord))
            elif key.startswith(pool.LAUNCHES):
                self._tokens.add(name)
            elif key.startswith(pool.MACHINES):
                going = pool.decode(key, value, pool.Machine).state in (pool.State.RELEASING, pool.State.GONE)
                demand(going or name not in self._releasing, "the release of %s was undone", name)
                if going:
                    self._releasing.add(name)
        held = [job.tasks[number] for job in self.jobs.values() for number in job.held]
        for machine in {task.machine for task in held}:
            self._check_room(machine, "has on record", [task for task in held if task.machine == machine])
        for task in held:
            demand(task.lost or task.machine not in self._releasing, "%s is released with a live task", task.machine)

    def shown(self, name, record, acknowledged=None):
        """A controller would give this status to a client, without waiting for a commit.

        `acknowledged` has the records as they were before the commit that is under way, of which nobody has been told.
        """
        stored = self.jobs[name].record if acknowledged is None else acknowledged[name]
        facts = [one and (one.state, one.term, one.saved, one.pinned) for one in (record, stored)]
        demand(facts[0] == facts[1], "%s is shown as %s, and recorded as %s", name, *facts)

    def announcements(self):
        """The job, attempt and iteration of each checkpoint that the store announces, and whether it is final."""
        found = (re.match(r"jobs/(\w+)/offers/(\d+)/(\d+)-[01]([01])", key) for key in self.blobs.objects)
        return [(match[1], int(match[2]), int(match[3]), match[4] == "1") for match in found if match]

    def deciding(self, leader_term, batch):
        """A leader ends no attempt without the checkpoints that were announced before it took over."""
        for event, facts in batch.notes:
            if event == "assignment" and not facts["only_saves"]:
                self.jobs[facts["job"]].granted.add(facts["term"])
            if event == "term" and facts["state"] != "queued":
                attempt, kept = facts["term"] - 1, facts["restore"].iteration if facts["restore"] else 0
            elif event == "ended":
                attempt, kept = facts["term"], leader_term.core.jobs[facts["job"]].work.saved_iteration
            else:
                continue
            name = facts["job"]
            ending = leader_term.core.jobs[name].record.failed_ending  # which is kept beside the last checkpoint
            announced = leader_term.announced_before - {ending and (name, ending.term, ending.iteration, True)}
            if not self.jobs[name].damaged and (name, attempt) not in leader_term.failed_searches:
                lost = [at for *of, at, _ in announced if of == [name, attempt] and at > kept]
                demand(not lost, "attempt %d of %s ends at %d, and had announced %s", attempt, name, kept, lost)

    def deleted(self, keys):
        for name, job in self.jobs.items():
            for ref in job.record.checkpoints if job.record else ():
                lost = set(keys) - (job.images if job.record.checkpoints[-1].final else set())  # it never runs again
                demand(job.damaged or lost.isdisjoint(job.needs[ref.key]), "%s loses checkpoint %s", name, ref)

    def look_for_leaks(self):
        """Called every second."""
        world, now = self.world, self.kernel.now
        leader = world.records.holder
        led = leader and leader.running and (leader.host, "cloud") not in self.kernel.cuts
        self._unled += [] if leader and leader.running else [now]
        for id in world.cloud.running_machines():
            agent, token = world.cloud.agents.get(id), world.cloud.inventory.machines[id].token
            known = pool.MACHINES + id in world.records.data or pool.LAUNCHES + token in world.records.data
            if (led and known) or (agent and self._serves(agent)):
                self._cared_at[id] = now
            elif not world.cloud.running or not world.reaper.running or (agent and not agent.running):
                self._cared_at[id] += 1.0  # those who could end it are out of action
            demand(now - self._cared_at[id] <= LEAK_S, "%s has leaked for %g s", id, LEAK_S)

    def conclude(self):
        for name, spec in self.world.client.jobs.items():
            job = self.jobs[name]
            if job.record.state == "cancelled":
                demand("cancel" in job.asked, "%s was cancelled unasked", name)
                continue
            checkpoints, final, right = (
                CheckpointStore(self.blobs, name),
                job.record.checkpoints[-1],
                reference(**spec.params),
            )
            is_at_end = final.ending == Ending(0) if spec.program else final.iteration == spec.params["iterations"]
            demand(final.final and is_at_end, "%s ended at %s", name, final)
            result, outputs = published(checkpoints, final, job.record.kept_output)
            demand(result == right.result, "%s has the wrong result", name)
            since = job.origin.iteration if job.origin else -1
            emitted = [output for output in right.outputs if output[0] >= since]
            demand(outputs == ([] if spec.program else emitted), "%s published the wrong output", name)
            demand(stored_printout(checkpoints, final) == expected_printout(emitted), "%s has the wrong log", name)
        demand(self.jobs.keys() == self.world.client.jobs.keys(), "the jobs are not those submitted")

    def _check_room(self, machine, verb, tasks):
        """A worker has a whole core to itself, or shares one of the others with a bounded number."""
        shares = Counter(task.shares for task in tasks if task.role == "worker" and not task.only_saves)
        fits = shares[False] + shares[True] / MOST_WORKERS_A_CORE <= self.world.slots
        demand(fits, "%s %s %d workers with whole cores and %d that share", machine, verb, shares[False], shares[True])

    def _serves(self, agent):
        """Whether the agent has a part in an attempt that iterates, or saves, or is in a first or last round."""
        attempts = {(task.order.job, task.order.term) for task in agent.tasks if self._has_a_part(task.order)}
        for order in [task.order for task in self.world.tasks() if (task.order.job, task.order.term) in attempts]:
            task, attempt = self.jobs[order.job].tasks[order.task], self.jobs[order.job].attempts[order.term]
            moving = self.kernel.now - attempt.iterated_at < 5 or not task.has_iterated or attempt.in_last_round
            if task.in_charge and not task.broken and (moving or self._saves_its_last(order)):
                return True
        return False

    def _saves_its_last(self, order):
        """Whether the attempt has stopped iterating, and the store is taking its work at this very time."""
        return self.kernel.now - self.world.ground.sent_at.get((order.job, order.term), 0.0) < 5

    def _has_a_part(self, order):
        """A worker that has handed off its blocks has none, though it lives until a controller dismisses it."""
        task, attempt = self.jobs[order.job].tasks[order.task], self.jobs[order.job].attempts[order.term]
        return task.blocks or task.unacknowledged or task.unsaved or task.in_charge or not attempt.epochs

    def _powering_off(self, agent):
        """A long time with no leader excuses the loss of the attempts that have stood still, and of no others."""
        if sum(self.kernel.now - at < LEAK_S for at in self._unled) < ABANDONED_S:
            return
        here = [(name, n) for name, job in self.jobs.items() for n in job.held if job.tasks[n].machine == agent.host]
        since, jobs = self.kernel.now - ABANDONED_S, self.jobs
        still = [(name, n) for name, n in here if jobs[name].attempts[jobs[name].tasks[n].term].iterated_at < since]
        for who in [agent.host] if still == here else still:
            self.excuse(who)

    def _hear_task(self, job, attempt, task, source, event, facts):
        order, iteration = source.order, facts.get("iteration")
        match event:
            case "computed":
                epoch, blocks = attempt.computed.setdefault(iteration, (facts["epoch"], set()))
                demand(epoch == facts["epoch"], "iteration %d runs under two epochs", iteration)
                demand(blocks.isdisjoint(task.blocks), "a block is computed twice in iteration %d", iteration)
                blocks.update(task.blocks)
            case "iteration":
                count = len(attempt.computed[iteration][1])
                demand(count == len(attempt.epochs[0]), "iteration %d ends with %d blocks done", iteration, count)
                attempt.iterated_at, task.has_iterated = self.kernel.now, True
            case "offer":
                attempt.in_last_round = False
            case "epoch":
                demand(facts["number"] not in attempt.epochs, "epoch %d is named twice", facts["number"])
                begins = -1 if attempt.restore is None else attempt.restore
                demand(attempt.epochs or facts["first"] == begins, "an attempt does not begin where it was recorded to")
                attempt.epochs[facts["number"]], task.in_charge = facts["owners"], True
                for number in attempt.preparing:
                    job.tasks[number].vital = True
            case "enter":
                demand(not task.only_saves, "task %d takes ranks, and has no core", order.task)
                named = [block for block, owner in enumerate(attempt.epochs[facts["epoch"]]) if owner == order.task]
                demand(facts["blocks"] == named, "task %d has its own idea of epoch %d", order.task, facts["epoch"])
                task.blocks = named
            case "prepare":
                attempt.preparing = facts["seats"]
            case "declined":
                attempt.preparing = []
            case "settled":
                demand(
                    facts["assignment"] not in attempt.settled, "assignment %d is settled twice", facts["assignment"]
                )
                attempt.settled.add(facts["assignment"])
                task.in_charge = True
            case "broken":
                task.broken = True
            case "succeeded":
                task.in_charge = False
            case "gave":
                task.unacknowledged.update((iteration, block) for block in facts["blocks"])
            case "acknowledged":
                task.unacknowledged.remove((iteration, facts["block"]))
            case "copied" | "finishing":
                task.unsaved.add(iteration)
                spec = self.world.client.jobs[order.job]
                attempt.in_last_round = event == "finishing" if spec.program else iteration == spec.params["iterations"]
            case "storing_ranks":
                task.uploads.add((iteration, facts["owner"]))
            case "ranks_taken" | "ranks_stored":
                for number, other in job.tasks.items():
                    if other.term == order.term and number != facts.get("seat"):
                        other.uploads.discard((iteration, facts["owner"]))
            case "gave_up_save":
                attempt.given_up.add(iteration)
            case "part":
                job.tasks[facts["seat"]].unsaved.remove(iteration)
            case "started":
                demand(not task.started and task.machine == source.host, "task %d is started twice", order.task)
                running = [self.jobs[other.order.job].tasks[other.order.task] for other in source.agent.tasks]
                self._check_room(source.host, "runs", running)
                task.started = True
            case "dismissed":
                given_up = task.lost or order.task not in job.held or self._troubled(order.job, order.task, task)
                demand(given_up, "task %d of %s is ended while it is on record", order.task, order.job)

    def _hear_other(self, source, event, facts):
        match event:
            case "launch":
                demand(facts["token"] in self._tokens, "launch %s is called before it is recorded", facts["token"])
            case "terminate" if source is not self.world.reaper:
                demand(self._releasing.issuperset(facts["machines"]), "%s: terminated, and not on record", facts)
            case "requested":
                self._cared_at[facts["machine"]] = self.kernel.now
            case "powering off":
                told = facts["why"].startswith("released")
                demand(not told or source.host in self._releasing, "%s: told to power off, unrecorded", source.host)
                self._powering_off(source)
            case "preempted":
                self._preempted = True
            case "assignment" if facts["only_saves"]:
                record = self.jobs[facts["job"]].record
                saved = record.checkpoints[-1].iteration if record.checkpoints else -1
                demand(record.copy and record.copy.ref.iteration > saved, "%s has no copy to save", facts["job"])
            case "assignment":
                size, least = len(facts["workers"]), self.jobs[facts["job"]].record.limits.min_workers
                kept = self._preempted or size >= min(facts["before"], facts["wanted"])
                demand(size >= least and kept, "%s is made smaller than it wants to be", facts["job"])
                self.world.marks["a job that shares cores is moved"] += bool(facts["before"] and facts["need"])
            case "need":
                self.world.marks["a job begins to share" if facts["need"] else "a job returns to whole cores"] += 1
            case "asking" if facts["verb"] in ("cancel", "suspend", "resume", "change_limits"):
                self.jobs[facts["args"][0]].asked.add(facts["verb"])
            case "asking" if facts["verb"] == "tear_down":
                self._torn_down = True
            case "adopted":
                self.world.marks["a checkpoint is adopted"] += 1
            case "request" if not facts["action"].startswith("drain"):
                demand(facts["key"] not in self._keys, "%s takes effect twice", facts["key"])
                self._keys.add(facts["key"])
            case "answered":
                self._answered(facts["key"], facts["verb"], facts["answer"])

    def _answered(self, key, verb, answer):
        if isinstance(answer, Exception) or verb == "drain":
            return
        data = self.world.records.data
        stored = f"keys/{key}" in data or (job_id(key) in self.jobs and self.jobs[job_id(key)].record)
        demand(stored, "%s is confirmed, and not on record", key)
        if isinstance(answer, ScaleStatus) and answer.state != "queued":
            demand(self._fates.setdefault(key, answer.state) == answer.state, "%s has two fates", key)

    def _job_recorded(self, name, job, new):
        old, job.record = job.record, new
        begins = new.restore_copy.ref if new.restore_copy else new.restore
        job.attempts.setdefault(new.term, Attempt(begins and begins.iteration))
        if new.state == "failed" and not ("bug" in job.asked and "a bug" in new.error):
            demand("typo" in job.asked and "a typo" in new.error, "%s failed: %s", name, new.error)
            demand((new.checkpoints or [job.origin])[-1].stopped, "a typo has cost %s its last iterations", name)
        if new.request != job.requests[-1]:
            demand(new.request not in job.requests, "%s takes effect twice", new.request)
            job.requests.append(new.request)
        if old is None:
            return
        resumed = old.state in ("cancelled", "failed") and new.term > old.term and "resume" in job.asked
        if resumed:
            self.world.marks[f"a {old.state} job goes on"] += 1
        demand(
            resumed or old.state not in ENDED or new.state == old.state, "%s had ended, and is now %s", name, new.state
        )
        demand(new.term >= old.term and (new.saved or 0) >= (old.saved or 0), "%s is wound back", name)
        for ref in new.checkpoints:
            if ref.key not in job.needs:
                never_ran = not any(task.term > ref.term for task in job.tasks.values())
                may = ref.term == old.term or (ref.term == old.unsearched and never_ran)
                demand(may, "attempt %d of %s saves in attempt %d", ref.term, name, old.term)
                self._check_saved(name, job, ref)
        lost_copy = self.copies.job_recorded(name, job, old, new)
        if new.term > old.term:
            restored = new.restore and new.restore.iteration
            saved = job.origin.iteration if job.origin and new.saved is None else new.saved
            demand(job.damaged or restored == saved, "%s saved %s, and restores %s", name, saved, restored)
        else:
            return
        tasks = [(number, task) for number, task in job.tasks.items() if task.term == old.term and task.vital]
        excused = (
            lost_copy
            or self._has_saved_or_yielded(name, job, old, new)
            or any(self._troubled(name, number, task) for number, task in tasks)
        )
        # Damage excuses only the attempt that found it: one that began from a checkpoint which is now given up.
        excused |= job.damaged and old.restore in old.checkpoints and old.restore not in new.checkpoints
        stopped = self._torn_down or not job.asked.isdisjoint(("suspend", "change_limits", "resume"))
        suspended = stopped and new.rollbacks == old.rollbacks and new.setbacks <= old.setbacks
        demand(excused or suspended or resumed, "attempt %d of %s ends, and no fault excuses it", old.term, name)

    def _has_saved_or_yielded(self, name, job, old, new):
        """An attempt that only saves may also end if faults have taken a part of the copy."""
        if not (old.only_saves and (copy := old.restore_copy)):
            return False
        has_saved = new.checkpoints and new.checkpoints[-1].iteration >= copy.ref.iteration
        return has_saved or new.term in job.granted or self.copies._may_be_lost(name, copy)

    def _check_saved(self, name, job, ref):
        job.needs[ref.key] = [ref.key]
        if job.damaged and ref.key not in self.blobs.objects:
            return  # an attempt that knew nothing of the damage may sweep what its successors save again
        manifest, params = CheckpointStore(self.blobs, name).manifest(ref), self.world.client.jobs[name].params
        for extent in manifest.extents:
            objects = [extent.key + (".0" if extent.span else ""), *(f"{key}.0" for key, _ in extent.streams)]
            job.needs[ref.key] += objects
            job.images.update(objects if extent.kind == "image" else ())
        demand(job.damaged or all(key in self.blobs.objects for key in job.needs[ref.key]), "%s is not whole", ref)
        if params.get("model") != "program":
            right = reference(**params | {"iterations": ref.iteration})
            demand(manifest.digest == right.digest, "%s has wrong bits", ref)
        if not job.damaged and any(extent.kind == "image" for extent in manifest.extents):
            is_cut = is_consistent(CheckpointStore(self.blobs, name), manifest, params["blocks"])
            demand(is_cut, "%s is no consistent cut", ref)

    def _tasks_recorded(self, job, new):
        record, now = job.record, self.kernel.now
        founding = all(task.term != record.term for task in job.tasks.values())
        for number, stored in new.seats.items():
            demand(number in job.held or number not in job.tasks, "task %d is used again", number)
            task = job.tasks.setdefault(number, Task(record.term, stored.machine, stored.role, now, founding))
            demand(task.term == record.term, "task %d outlives its attempt", number)
            task.only_saves = record.only_saves
            task.lost, task.shares = stored.lost is not None, new.need is not None
        for number in set(job.held).difference(new.seats):
            task = job.tasks[number]
            task.until = now
            if task.term == record.term and record.state not in ENDED:
                named = number in next(reversed(job.attempts[task.term].epochs.values()), ())
                uploads = {iteration for iteration, _ in task.uploads} - job.attempts[task.term].given_up
                needed = named or task.blocks or task.unacknowledged or task.unsaved or uploads or task.in_charge
                demand(not needed, "task %d is freed too soon: %s", number, task)
        job.held = list(new.seats)

    def _troubled(self, name, number, task):
        spans = [*self._troubles[task.machine], *self._troubles[name, number]]
        since = task.since - LINGERS_S
        return sum(end - start for start, end in spans if start <= task.until and end >= since) > HARMLESS_S
