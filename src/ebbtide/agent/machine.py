"""What an agent decides, with no I/O and no clock: events and `now` go in, and actions come out.

A machine runs three kinds of process, each named here by a number that is never used twice:

    base        has imported the runtime, and forks templates
    template    one for each job: has fetched the job's files but run none of them, and forks the job's tasks
    task        a worker, which starts ranks, or a coordinator

The death of one of them does not end any other. A process announces itself before it does anything that could matter
to a job. So one that ends unannounced has never run, and its task may be tried again. No task ever runs twice.
"""

import math
from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from ebbtide.agent.lease import Lease
from ebbtide.job.process.position import Position
from ebbtide.launcher.cores.table import WORKERS_PER_CORE
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.protocol.control import HEARTBEAT_S, Blame, LaunchSpec, Orders, TaskOrder, TaskStatus
from ebbtide.protocol.peer import Served
from ebbtide.store.blobs import S3Spec
from ebbtide.transport.identity import Identity

MAX_TRIES = 3  # one death may be bad luck, but three in a row are a fault of the code or the machine
REMEMBERED_TASKS = 4096  # that have run and been dismissed, in case a late order names one again
GATHER_S = 0.05  # ports are reported together, since each report makes the controller restate the job's whole directive
SUSPECT_SHARE = 0.1  # of `stall_s`: a task that has spent this long on one hook leaves its stack in the log
ASK_EVERY_S = 5.0  # while the lease runs low, or a worker has been in one hook for this long
FETCH_SILENT_S = 300.0  # a template that has ended no call to the store for this long is not waiting for the store
FROZEN_AFTER_S = 3 * HEARTBEAT_S  # a longer gap between ticks means that the agent itself was not running


@dataclass(frozen=True)
class Ending:
    """How a process ended."""

    why: str
    blame: Blame = "kill"
    place: str = ""  # if the job's code was running: " in block 2, iteration 3", and then the lines of its stack
    short_of_memory_at: int | None = None  # if the kernel killed it for memory: the most bytes that it had held


@dataclass(frozen=True)
class ProcessLimit:
    """The most processes that the agent can watch at once, and what sets that limit."""

    most: float = math.inf
    cause: str = ""


@dataclass(frozen=True)
class StartBase:
    """Start the process that forks templates."""

    process: int


@dataclass(frozen=True)
class StartTemplate:
    """Have the base fork a job's template."""

    process: int
    base: int
    job: str
    launch: LaunchSpec


@dataclass(frozen=True)
class StartTask:
    """Have a job's template fork a task."""

    process: int
    template: int
    order: TaskOrder


@dataclass(frozen=True)
class Kill:
    """End a process. Answered by `gone`."""

    process: int
    with_stack: bool = False  # the task seems stuck, so it should first record where it is


@dataclass(frozen=True)
class ForgetJob:
    """Delete a job's files from the machine."""

    job: str


@dataclass(frozen=True)
class KeepCopies:
    """Keep the fast copies of exactly these jobs."""

    jobs: list[str]
    identities: dict[str, Identity]  # of those that may have no keeper yet


@dataclass(frozen=True)
class DropOlderCopies:
    """The controller has recorded this copy of the job."""

    job: str
    recorded: tuple[int, int]


@dataclass(frozen=True)
class AskCoordinator:
    """Ask when a job last made progress, since its workers here may be too busy to hear. Answered by `answered`."""

    job: str
    launch: LaunchSpec
    address: str
    term: int
    task: int
    pids: tuple[int, ...]  # of its workers that have long been in a hook: the question says whether any computes


@dataclass(frozen=True)
class WarnCoordinator:
    """Tell a job that the cloud will end this machine. No controller need be there to pass that on."""

    launch: LaunchSpec
    address: str
    term: int
    task: int
    tasks_here: list[int]
    left_s: float


@dataclass(frozen=True)
class Enlist:
    """The machine is able to run tasks: tell the cloud, and dial the controllers."""


@dataclass(frozen=True)
class Note:
    """Write a line in the history. It comes before the action that it describes."""

    event: str
    facts: dict[str, object]


@dataclass(frozen=True)
class PowerOff:
    """End the agent, and with it the machine."""

    why: str
    failed: bool = False


_NO_LIMIT = ProcessLimit()
_RAN_BEFORE = Ending("it has run before", "machine")

Action = (
    StartBase
    | StartTemplate
    | StartTask
    | Kill
    | ForgetJob
    | KeepCopies
    | DropOlderCopies
    | AskCoordinator
    | WarnCoordinator
    | Enlist
    | Note
    | PowerOff
)


@dataclass(eq=False)
class _Process:
    number: int
    owner: "_Task | _Job | None"  # None for a base
    parent: "_Process | None"
    ready: bool = False  # a base or a template can fork
    pid: int = 0
    stopped_since: float | None = None
    killed: Ending | None = None  # why the agent has killed it
    hook: tuple[str, int] | None = None  # the hook and iteration in which a task was last seen running the job's code
    hook_s: float = 0.0  # how long it has been seen running that hook
    block: int = -1
    block_s: float = 0.0  # the part of that since it turned to this block
    unpaused_s: float = 0.0  # as in its last `Position`
    store_failures: int = 0  # in a row
    store_trouble: str = ""
    store_called_at: float = -math.inf
    awaits_store: bool = False  # as of the last tick: to fetch the job's files, or within the job's code


@dataclass(eq=False)
class _Job:
    launch: LaunchSpec
    wanted_at: float
    template: _Process | None = None
    retry_at: float = 0.0
    failed_templates: int = 0  # in a row


@dataclass(eq=False)
class _Task:
    order: TaskOrder
    ordered: bool = True
    process: _Process | None = field(default=None, repr=False)
    tries: int = 0
    pid: int = 0
    port: int = 0
    ended: Ending | None = None
    coordinator: tuple[str, int] | None = None  # a worker's: its address and number


class TaskManager:
    """Keeps one machine's processes in line with the controller's newest orders."""

    def __init__(
        self,
        incarnation: str,
        slots: int,
        timeouts: Timeouts,
        now: float,
        age_s: float = 0.0,
        limit: ProcessLimit = _NO_LIMIT,
        memory_bytes: int = 0,
    ) -> None:
        """`age_s` is how long ago the machine was launched."""
        self._incarnation, self._slots, self._timeouts, self._limit = incarnation, slots, timeouts, limit
        self._slot_bytes = memory_bytes // slots
        self._asked_at = self._warned_at = -math.inf
        self.ends_at: float | None = None  # once the cloud has given notice
        self._newest = (-1, -1)  # (leader, serial)
        self._processes: dict[int, _Process] = {}
        self._started = 0
        self._base: _Process | None = None
        self._base_deaths = 0
        self._enlisted = False
        self._jobs: dict[str, _Job] = {}
        self._keeps: list[str] = []
        self._recorded: dict[str, tuple[int, int]] = {}
        self._tasks: dict[tuple[str, int], _Task] = {}
        self._retired: dict[tuple[str, int], None] = {}  # oldest first
        self._ticked_at = self._gathering_since = now
        self._lease = Lease(timeouts, now, age_s)
        self._actions: list[Action] = []
        self.newer_store: S3Spec | None = None  # the checkpoint store's settings, once they differ from a job's
        self.changed = False  # a report to the controller is due

    def tasks(self) -> list[TaskStatus]:
        return [self._status(task) for task in self._tasks.values()]

    def _status(self, task: _Task) -> TaskStatus:
        known, job = (task.order.job, task.order.task, task.port, task.pid), self._jobs.get(task.order.job)
        if task.ended:
            return TaskStatus(*known, task.ended.why, task.ended.blame)
        if (process := task.process or (job.template if job and not _usable(job.template) else None)) is None:
            return TaskStatus(*known)
        loading = process.awaits_store and not task.port
        return TaskStatus(*known, None, "machine", loading, process.store_failures, process.store_trouble)

    def reported(self) -> None:
        self.changed = False

    def launch_specs(self) -> list[str]:
        return list(self._jobs)

    def pid(self, number: int) -> int:
        return self._processes[number].pid

    def pid_of_task(self, job: str, number: int) -> int:
        """0 unless the task runs here. Any thread may call this."""
        task = self._tasks.get((job, number))
        return task.pid if task and not task.ended else 0

    def apply_orders(self, orders: Orders, now: float) -> list[Action]:
        """Starts the tasks that are ordered and kills the others. Orders from an older controller are ignored."""
        stamp = (orders.leader, orders.serial)
        if orders.released and stamp >= self._newest:
            return [PowerOff("released by the controller")]
        if orders.incarnation != self._incarnation or stamp < self._newest:
            return []
        self._lease.heard(now, orders.leader, orders.renews)
        if stamp == self._newest and not orders.launch_specs:
            return []
        self._newest, self.changed = stamp, True  # the controller waits for an answer to new orders
        self._gathering_since = now
        if orders.store and (self.newer_store or any(job.launch.blobs != orders.store for job in self._jobs.values())):
            self.newer_store = orders.store
        for name, launch in orders.launch_specs.items():
            self._jobs.setdefault(name, _Job(launch, now))
        if orders.keeps != self._keeps or orders.identities:
            self._keeps = orders.keeps
            self._actions.append(KeepCopies(orders.keeps, orders.identities))
        self._actions += (DropOlderCopies(*news) for news in sorted(orders.recorded.items() - self._recorded.items()))
        self._recorded = orders.recorded
        wanted = {(order.job, order.task): order for order in orders.tasks}
        for key, task in list(self._tasks.items()):
            if key not in wanted:
                self._dismiss(task, now)
        for key, order in wanted.items():
            if key not in self._tasks:
                self._tasks[key] = _Task(order, ended=_RAN_BEFORE if key in self._retired else None)
            self._tasks[key].ordered = True
        return self._advance(now)

    def serving(self, now: float) -> None:
        """A task's job is making progress."""
        self._lease.renew(now)

    def answered(self, question: AskCoordinator, asked_at: float, served: Served) -> None:
        """A job's progress keeps only the machines that it needs, and not one whose workers have handed off.

        The answer counts from the asking, so one that a cut link has held up renews the lease no further.
        """
        if any((question.job, number) in self._tasks for number in served.tasks):
            self._lease.renew_as_of(asked_at - max(served.ago_s, 0.0))

    def preempted(self, now: float, left_s: float) -> None:
        self.ends_at, self.changed = now + left_s, True

    def coordinated(self, number: int, address: str, coordinator: int) -> None:
        if isinstance(task := self._processes[number].owner, _Task):
            task.coordinator = address, coordinator

    def store_called(self, number: int, trouble: str | None, now: float) -> None:
        process = self._processes[number]
        process.store_failures = process.store_failures + 1 if trouble else 0
        process.store_trouble, process.store_called_at = trouble or "", now

    def announced(self, number: int, pid: int, port: int, now: float) -> list[Action]:
        """`port` is 0 for a process that does not listen yet."""
        process = self._processes[number]
        process.pid = pid
        if isinstance(process.owner, _Job):
            process.store_called_at = now  # its first call begins now
        if isinstance(task := process.owner, _Task):
            task.pid, order = pid, task.order
            self._note("seat_started", job=order.job, term=order.term, seat=order.task, role=order.role, pid=pid)
            if port:
                self.listening(number, port, now)
        return self._advance(now)

    def listening(self, number: int, port: int, now: float) -> None:
        task = self._processes[number].owner
        assert isinstance(task, _Task)
        task.port, job = port, task.order.job
        # If the last one hangs, the next heartbeat reports the others.
        more = any(other.process and not other.port and name == job for (name, _), other in self._tasks.items())
        if not more or now - self._gathering_since >= GATHER_S:
            self._gathering_since, self.changed = now, True

    def ready(self, number: int, now: float) -> list[Action]:
        process = self._processes[number]
        process.ready = True
        if isinstance(job := process.owner, _Job):
            job.failed_templates = 0
        if process is self._base:
            self._base_deaths = 0
            if not self._enlisted:
                self._enlisted = True
                self._actions.append(Enlist())
        return self._advance(now)

    def stopped(self, number: int, stopped: bool, now: float) -> None:
        self._processes[number].stopped_since = now if stopped else None

    def gone(self, number: int, ending: Ending, now: float) -> list[Action]:
        process = self._processes.pop(number)
        if not process.pid and not process.killed and process.parent is not None:
            self._kill(process.parent, "it failed to fork")  # or it is dead already, and not yet reaped
        match process.owner:
            case _Task() as task:
                self._task_gone(task, process, ending)
            case _Job() as job if job.template is process:
                job.template = None
                if not process.ready:
                    job.retry_at = now + HEARTBEAT_S / 2  # the fault is the machine's; wait, so as not to spin
                    self._template_failed(job, ending.why)
            case None:
                self._base_gone(ending.why)
        return self._advance(now)

    def tick(self, now: float, positions: Mapping[int, Position] = {}) -> list[Action]:
        """Call at the start, and then every `HEARTBEAT_S`, with the positions of the workers whose ranks compute."""
        if now - self._ticked_at > FROZEN_AFTER_S:
            self._after_freeze(now)
        else:
            for number, position in positions.items():
                self._watch_for_stall(self._processes[number], position, now - self._ticked_at)
        self._ticked_at = now
        if now >= self._lease.ends_at:
            return [PowerOff("no controller has been heard and no live job served")]
        self._ask_coordinators(now, positions)
        self._warn_coordinators(now)
        for process in self._processes.values():
            if isinstance(process.owner, _Job):
                process.awaits_store = now - process.store_called_at < FETCH_SILENT_S
            else:
                process.awaits_store = process.number in positions and positions[process.number].waits
            if process.stopped_since is not None and now - process.stopped_since >= self._timeouts.stopped_s:
                self._kill(process, f"it stayed stopped for {self._timeouts.stopped_s:g} s", "kill")
        in_use = {name for name, _ in self._tasks}
        for name, job in list(self._jobs.items()):
            if name in in_use:
                job.wanted_at = now
            elif now - job.wanted_at >= self._timeouts.linger_s:
                self._forget(name)
        return self._advance(now)

    @property
    def lease_left_s(self) -> float:
        """As of the last tick."""
        return self._lease.ends_at - self._ticked_at

    def fail_tasks(self, why: str) -> None:
        """The agent is about to exit, and every task will end with it."""
        for task in self._tasks.values():
            task.ended = task.ended or Ending(why, "machine")

    def _ask_coordinators(self, now: float, positions: Container[int]) -> None:
        if now - self._asked_at < ASK_EVERY_S:
            return
        long_in_hook: dict[tuple[str, int, tuple[str, int]], list[int]] = {}
        for task in self._tasks.values():
            if (process := task.process) and task.ordered and task.coordinator:
                pids = long_in_hook.setdefault((task.order.job, task.order.term, task.coordinator), [])
                if process.number in positions and process.hook_s >= ASK_EVERY_S:
                    pids.append(process.pid)
        for (job, term, (address, number)), pids in long_in_hook.items():
            if pids or self._lease.runs_low(now):
                self._asked_at = now
                self._actions.append(AskCoordinator(job, self._jobs[job].launch, address, term, number, tuple(pids)))

    def _warn_coordinators(self, now: float) -> None:
        """The warning is repeated, since it may be lost, or the job may get another coordinator."""
        if self.ends_at is None or now - self._warned_at < ASK_EVERY_S:
            return
        self._warned_at = now
        here: dict[tuple[str, int, tuple[str, int]], list[int]] = {}
        for task in self._tasks.values():
            if task.process and task.ordered and task.coordinator:
                here.setdefault((task.order.job, task.order.term, task.coordinator), []).append(task.order.task)
        for (job, term, (address, number)), tasks in here.items():
            launch = self._jobs[job].launch
            self._actions.append(WarnCoordinator(launch, address, term, number, tasks, self.ends_at - now))

    def _template_failed(self, job: _Job, why: str) -> None:
        """Tasks that would wait for ever are ended, so that their job can go on elsewhere."""
        job.failed_templates += 1
        if job.failed_templates >= MAX_TRIES:
            for (name, _), task in self._tasks.items():
                if self._jobs.get(name) is job and task.process is None and task.ended is None:
                    task.ended, self.changed = Ending(f"the machine cannot start the job: {why}", "machine"), True

    def _after_freeze(self, now: float) -> None:
        """The agent itself was not running, so that time counts against neither the lease nor any process."""
        self._lease.thawed(now)
        for process in self._processes.values():
            if process.stopped_since is not None:
                process.stopped_since = now

    def _advance(self, now: float) -> list[Action]:
        if self._base is None and self._base_deaths < MAX_TRIES:
            self._base = self._new_process(None, None)
            self._actions.append(StartBase(self._base.number))
        if base := _usable(self._base):
            for name, job in self._jobs.items():
                if job.template is None and now >= job.retry_at and not self._is_full:
                    job.template = self._new_process(job, base)
                    self._actions.append(StartTemplate(job.template.number, base.number, name, job.launch))
        self._start_tasks()
        actions, self._actions = self._actions, []
        return actions

    @property
    def _is_full(self) -> bool:
        return len(self._processes) >= self._limit.most

    def _start_tasks(self) -> None:
        # A killed worker holds its memory until it is gone, so on a full machine its replacement waits for that.
        workers = [task for task in self._tasks.values() if task.order.role == "worker"]
        wanted = sum(task.ordered and task.ended is None for task in workers)
        room = min(max(wanted, self._slots), self._slots * WORKERS_PER_CORE)
        free = room - sum(task.process is not None for task in workers)
        waiting = [task for task in self._tasks.values() if task.process is None and task.ended is None]
        # Coordinators first, since they have most to do.
        for task in sorted(waiting, key=lambda task: task.order.role == "worker"):
            job = self._jobs.get(task.order.job)
            template = _usable(job.template) if job else None
            takes_slot = task.order.role == "worker"
            if self._is_full:
                if not any(process.killed for process in self._processes.values()):  # its end would make room
                    why = f"the machine has no room for another process within {self._limit.cause}"
                    task.ended, self.changed = Ending(why, "machine"), True
            elif template and (free > 0 or not takes_slot):
                free -= takes_slot
                task.process, task.tries = self._new_process(task, template), task.tries + 1
                self._actions.append(StartTask(task.process.number, template.number, task.order))

    def _dismiss(self, task: _Task, now: float) -> None:
        task.ordered = False
        if job := self._jobs.get(task.order.job):
            job.wanted_at = now
        if task.process is None:
            self._retire(task)
        else:
            self._kill(task.process, "dismissed by the controller")

    def _retire(self, task: _Task) -> None:
        key = (task.order.job, task.order.task)
        del self._tasks[key]
        if task.tries:
            self._retired[key] = None
            if len(self._retired) > REMEMBERED_TASKS:
                del self._retired[next(iter(self._retired))]

    def _task_gone(self, task: _Task, process: _Process, ending: Ending) -> None:
        task.process, self.changed = None, True
        has_neighbours = any(name != task.order.job and other.pid for (name, _), other in self._tasks.items())
        if has_neighbours and ending.short_of_memory_at is not None and ending.short_of_memory_at < self._slot_bytes:
            ending = Ending(f"{ending.why}, though it had kept within its share", "kill")
        if process.pid:
            # A crash keeps its own cause, even if its broken links have had the task dismissed meanwhile.
            cause = process.killed if process.killed and ending.blame != "job" else ending
            task.ended = Ending(cause.why + ending.place if cause.blame == "job" else cause.why, cause.blame)
            self._note("seat_ended", job=task.order.job, seat=task.order.task, why=task.ended.why)
        elif task.tries >= MAX_TRIES:
            task.ended = Ending(f"the machine could not start it in {MAX_TRIES} tries: {ending.why}", "machine")
        if not task.ordered:
            self._retire(task)

    def _base_gone(self, why: str) -> None:
        self._base = None
        self._base_deaths += 1
        if self._base_deaths >= MAX_TRIES:
            self._actions.append(PowerOff(f"the runtime does not start: {why}", failed=True))

    def _watch_for_stall(self, process: _Process, position: Position, passed_s: float) -> None:
        """Only time in the job's own code counts, so the worker that is ended is the one for which the others wait.

        Each block counts by itself, since a recovery may have given the worker many more than the job's owner meant.
        """
        hook = (position.activity, position.block if position.activity == "cache" else position.iteration)
        passed_s *= not position.waits
        if position.unpaused_s:  # a wait for a core is no stall, and most begin and end between two ticks
            passed_s = min(passed_s, position.unpaused_s - (process.unpaused_s or position.unpaused_s))
            process.unpaused_s = position.unpaused_s
        process.hook_s = process.hook_s + passed_s if hook == process.hook else 0.0
        process.block_s = process.block_s + passed_s if (hook, position.block) == (process.hook, process.block) else 0.0
        process.hook, process.block = hook, position.block
        if process.block_s >= (stall_s := self._stall_s(process)):
            self._kill(process, f"stalled for {stall_s:g} s (the job's stall_s)", "job")

    def _stall_s(self, process: _Process) -> float:
        return self._jobs[process.owner.order.job].launch.spec.stall_s if isinstance(process.owner, _Task) else math.inf

    def _forget(self, name: str) -> None:
        job, self.changed = self._jobs.pop(name), True
        if job.template is not None:
            self._kill(job.template, "its job has left")
        self._actions.append(ForgetJob(name))

    def _new_process(self, owner: _Task | _Job | None, parent: _Process | None) -> _Process:
        self._started += 1
        process = self._processes[self._started] = _Process(self._started, owner, parent)
        return process

    def _kill(self, process: _Process, why: str, blame: Blame = "machine") -> None:
        if process.number in self._processes and not process.killed:
            process.killed = Ending(why, blame)
            # A stall that began late in its iteration is noticed by the coordinator first, and the task is dismissed.
            self._actions.append(
                Kill(process.number, with_stack=process.hook_s >= SUSPECT_SHARE * self._stall_s(process))
            )

    def _note(self, event: str, **facts: object) -> None:
        self._actions.append(Note(event, facts))


def _usable(process: _Process | None) -> _Process | None:
    return process if process and process.ready and not process.killed else None
