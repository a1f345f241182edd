"""The thread that traces one rank for its whole life.

Each rank has a thread of its own, so that a long restore or a slow disk holds up no other rank, and no event loop. The
thread only ever waits for its tracees. If it ends, or the worker does, the kernel kills them.
"""

import os
import signal
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar

from ebbtide.base.folders import remove_tree
from ebbtide.snapshot import (
    appends,
    calls,
    enclosure,
    file_calls,
    interrupted,
    plain,
    plain_ids,
    processors,
    procfs,
    robust_mutexes,
    vdso,
)
from ebbtide.snapshot.errors import CannotGoOn, RankGone, Unsavable
from ebbtide.snapshot.ptrace import AT_SYSCALL, BIRTHS, Event, Task
from ebbtide.snapshot.setup import Ending
from ebbtide.snapshot.table import Clone, Refusal, is_usual_clone
from ebbtide.snapshot.tree import Tree

_T = TypeVar("_T")
FREEZE_WITHIN_S = 10.0
_BUS_ADRERR = 2


class Tracer:
    """`begin` makes the rank's processes, in the new thread. If it fails, `begun` says so once they are all gone."""

    def __init__(self, tree: Tree, begin: Callable[[], None], on_process_end: Callable[[int, int], None]) -> None:
        self.tree, self._on_process_end = tree, on_process_end
        self.begun: Future[None] = promise()
        self.ended: Future[Ending] = promise()
        self.gone: Future[None] = promise()
        self._orders: deque[tuple[Callable[[], Any], Future[Any]]] = deque()
        self._freezing, self._reading_until = False, 0.0
        self._adopted: set[int] = set()  # whose parents have yet to tell of them
        threading.Thread(target=self._run, args=[begin], name=f"tracer-{tree.setup.number}", daemon=True).start()

    def pids(self) -> list[int]:
        return self.tree.pids()

    def kill(self) -> None:
        self.tree.kill()

    def order(self, action: Callable[[], _T]) -> Future[_T]:
        """Has the thread do something, after all that it was ordered before. The methods below are such actions."""
        self._orders.append((action, future := promise()))
        self.tree.wake()
        if self.gone.done():
            self._fail_orders()
        return future

    def freeze(self, reading_s: float) -> None:
        """The caller must `wake` the tree now and then, since a thread may never stop."""
        tree, deadline = self.tree, time.monotonic() + FREEZE_WITHIN_S
        self._freezing, self._reading_until = True, reading_s and time.monotonic() + reading_s
        self._interrupt_all()
        # The rank itself may kill a task that is held already. That task's end is then awaited.
        while late := [task for task in tree.tasks.values() if not task.held] or self._dying():
            if tree.killed:
                raise RankGone("the rank was killed")
            tid, status = tree.stops.next()
            self._handle(tid, status)
            if tid == tree.init.tid and (refusal := self._why_late(late, time.monotonic() > deadline)):
                self.thaw()
                raise refusal
            if tid == tree.init.tid:
                self._interrupt_all()

    def _interrupt_all(self) -> None:
        for task in self.tree.tasks.values():
            if not task.held and not task.vforked:
                with suppress(ProcessLookupError):
                    task.interrupt()

    def thaw(self) -> None:
        self._freezing = False
        if held := [task for task in self.tree.tasks.values() if task.held]:
            file_calls.tell_maps(self.tree)
        for task in held:
            task.held = False
            with suppress(ProcessLookupError):
                task.resume()

    def check_frozen(self) -> None:
        """Raises `ProcessLookupError` if a task has been killed. Its memory goes only after that shows here."""
        if self.ended.done() or self.tree.killed:
            raise RankGone("the rank has ended")
        for task in self.tree.tasks.values():
            assert task.held, "the rank is not frozen"
            task.mask()

    def _run(self, begin: Callable[[], None]) -> None:
        tree, failure = self.tree, None
        try:
            if tree.setup.cores:
                os.sched_setaffinity(0, tree.setup.cores)
            begin()
            self._freezing = True
            self.begun.set_result(None)
            while tree.tasks and not tree.killed:
                if self._orders:
                    self._obey(*self._orders.popleft())
                else:
                    self._handle(*tree.stops.next())
        except Exception as error:
            failure = self._cause(error)
            tree.fail(failure)
        self._end_everything()
        tree.kept_open.close()
        remove_tree(tree.view.home)
        if not self.ended.done():
            self.ended.set_result(Ending(-signal.SIGKILL, tree.error))
        self.gone.set_result(None)
        if not self.begun.done():
            self.begun.set_exception(failure)
        self._fail_orders()

    def _obey(self, action: Callable[[], Any], future: Future[Any]) -> None:
        try:
            future.set_result(action())
        except Exception as error:
            future.set_exception(self._cause(error))

    def _cause(self, error: Exception) -> Exception:
        """A kill makes whatever was under way fail in some odd way, which must not be taken for the cause."""
        tree = self.tree
        stopped = [task for task in tree.tasks.values() if task.held or not self.begun.done()]
        if tree.stops.vital and not tree.settled:
            stopped.append(tree.init)
        if isinstance(error, ProcessLookupError) or not all(task.is_stopped() for task in stopped):
            tree.kill()
        return tree.error or (RankGone("the rank was killed") if tree.killed else error)

    def _fail_orders(self) -> None:
        with suppress(IndexError):
            while True:
                self._orders.popleft()[1].set_exception(RankGone("the rank has ended"))

    def _end_everything(self) -> None:
        """Process 1 goes last, and disposes of the others. A container may have nothing else that would."""
        stops = self.tree.stops
        stops.killed, last = True, {stops.vital} if self.tree.settled else set()
        for tid in stops.living - last:
            _kill(tid)
        with suppress(ChildProcessError):
            while True:
                if last & stops.living and not any(map(_kill, stops.living - last)):
                    _kill(stops.vital)
                tid, status = stops.next()
                if not os.WIFSTOPPED(status):
                    self._on_end(tid, status)
                elif tid in stops.living - last:
                    _kill(tid)
        self.tree.set_init(None)

    def _dying(self) -> list[Task]:
        return [task for task in self.tree.tasks.values() if not task.is_stopped()]

    def _why_late(self, late: list[Task], too_late: bool) -> Unsavable | None:
        for task in late:
            with suppress(OSError):
                state = task.status()["State"]
                others = [other for other in self.tree.tasks.values() if other.pid == task.tid and other.held]
                if state.startswith("Z") and others and others[0].is_stopped():  # which it is not if all are ending
                    return Unsavable(cause=Refusal.MAIN_THREAD_ENDED)
                if too_late:
                    return Unsavable(f"a thread does not stop, and its state is {state}", Refusal.BUSY)
        return Unsavable("a thread does not stop", Refusal.BUSY) if too_late else None

    def _handle(self, tid: int, status: int) -> None:
        tree = self.tree
        try:
            if not os.WIFSTOPPED(status):
                self._on_end(tid, status)
            elif tid == tree.init.tid:
                tree.init.resume()
                interrupted.interrupt_overdue(tree)
                processors.enforce_limits(tree)
            else:
                self._on_stop(tree.tasks.get(tid) or self._adopt(tid), status >> 16, status >> 8 & 255)
        except ProcessLookupError:
            pass  # it has been killed, and its end follows
        except Exception as error:  # a call must not run if the tracer could not see to it
            if Task(tid, tree.stops).is_stopped():
                tree.fail(_named(tid, error))

    def _on_end(self, tid: int, status: int) -> None:
        tree, code = self.tree, os.waitstatus_to_exitcode(status)
        tree.end_watch(tid)
        if tid in tree.tasks:
            tree.tasks[tid].clear_alarm()
        if (task := tree.tasks.pop(tid, None)) and task.pid == tid and self.begun.done():
            task.process.on_end(task.id)
            for thread in tree.threads(tid):
                self._forget(thread.tid)  # it was killed within its exec
            tree.own_kills.on_end(tid, code, is_rank_ending=tree.killed or self.ended.done())
            self._on_process_end(tid, code)
        if tid == tree.main and not self.ended.done():
            self.ended.set_result(Ending(code, tree.error))
        if tid == tree.stops.vital:
            tree.stops.killed = True

    def _forget(self, tid: int) -> None:
        self.tree.tasks.pop(tid, None)
        self.tree.stops.living.discard(tid)

    def _adopt(self, tid: int) -> Task:
        """At a new task's first stop. Its parent is still in the call that made it, unless it has been killed."""
        tree, task = self.tree, Task(tid, self.tree.stops)
        status, options = task.status(), task.clone_options()
        task.pid, task.vforked = int(status["Tgid"]), bool(options.flags & Clone.VFORK)
        if parent := tree.tasks.get(int(status["PPid"]) if task.pid == tid else task.pid):
            task.refusal, task.process = parent.refusal, parent.process.forked() if task.pid == tid else parent.process
        if not is_usual_clone(options.flags, options.exit_signal):
            task.refusal = task.refusal or ("", Refusal.CLONE_FLAGS)
        tree.add(task, tree.give_next_id(tid) if tree.translates_ids else procfs.inner_id(status))
        self._adopted.add(tid)
        if parent:
            parent.process.earlier_of_ended.pop(task.id, None)
        if task.pid == tid:
            tree.own_kills.on_birth(task, status)
        if tree.translates_ids:
            plain_ids.on_newborn(task)
        elif not tree.plain:
            enclosure.note_new_id(tree, task.id)
        return task

    def _on_stop(self, task: Task, event: int, number: int) -> None:
        tree, deliver = self.tree, 0
        task.writes_to = task.writes_to if task.at_return else None
        task.arguments_under_way = ()
        task.suspended = event == Event.STOP and number != signal.SIGTRAP
        if event == Event.EXEC:  # the memory that held them is gone
            task.leases.clear()
        elif task.shares_writes or not (event == Event.SECCOMP or (number == AT_SYSCALL and task.at_return)):
            appends.withdraw(task)
        if event == Event.SECCOMP:
            calls.on_call(tree, task)
        elif number == AT_SYSCALL and task.at_return:
            registers = task.registers()
            while task.at_return:
                task.at_return.pop()(registers)
            task.writes_to = None
            task.set_registers(registers)
        elif number == AT_SYSCALL:
            if check := task.at_next_call:
                task.at_next_call = None
                check(task.registers())
            interrupted.on_entry(tree, task)
        elif event in BIRTHS:
            self._on_birth(task)
        elif event == Event.EXEC:
            self._on_exec(task)
        elif event == Event.STOP:
            interrupted.on_stop(task, tree.offsets)
            interrupted.heed_timeouts(tree, task)
            if self._freezing and not task.vforked:
                return self._hold(task)
        else:
            interrupted.on_stop(task, tree.offsets, deliver := number)
            tree.own_kills.on_signal(task, number)
            if number == signal.SIGBUS:
                self._on_bus_error(task)
            if tree.translates_ids:
                task.set_signal_info(plain_ids.with_sender(task.signal_info(), tree.inner_id))
                if robust_mutexes.is_fatal(task, number):
                    robust_mutexes.before_end(tree.threads(task.pid))
        if (self._freezing and not task.vforked) or interrupted.is_overdue(tree, task):
            task.interrupt()
        task.resume(deliver)

    def _on_bus_error(self, task: Task) -> None:
        """A store into a mapped file on a full disk makes no call that could fail. It raises this signal."""
        code, address = struct.unpack_from("8xi4xQ", task.signal_info())
        if code == _BUS_ADRERR and (tell := self.tree.setup.on_map_fault):
            for area in procfs.areas(task.tid):
                if area.start <= address < area.end and area.permissions[1::2] == "ws":
                    tell(self.tree.view.from_kernel(area.name))

    def _hold(self, task: Task) -> None:
        """A thread within the vdso must first leave it, since the vdso's code differs from kernel to kernel."""
        if self._reading_until and not task.suspended:
            reading = procfs.read_by(task.tid)
            if reading and reading.isdisjoint(task.process.kept_in_proc) and time.monotonic() < self._reading_until:
                return task.resume()
            task.process.kept_in_proc = reading
        at = task.process.vdso_at = task.process.vdso_at or vdso.address(task.tid)
        code = range(at, at + len(vdso.code()))
        if task.suspended or task.registers().ip not in code:
            task.held = True
        else:
            task.leave(code)

    def _on_birth(self, parent: Task) -> None:
        """The parent waits until its child has been adopted, so that neither runs on unknown to the tracer."""
        tree, tid = self.tree, parent.event_message()
        if tid not in tree.tasks:
            with suppress(FileNotFoundError, ProcessLookupError):  # it may have ended, and even have been waited for
                if int(Task(tid, tree.stops).status()["TracerPid"]):
                    self._handle(tid, tree.stops.next_of(tid))
        is_stillborn = tid not in self._adopted and not parent.clone_options().flags & Clone.THREAD
        self._adopted.discard(tid)
        if is_stillborn and not (tree.killed or self.ended.done()) and tree.own_kills.on_stillbirth(parent.pid):
            self._on_process_end(tid, -signal.SIGKILL)
        if tree.translates_ids:
            if tid not in tree.inner_ids:  # it was killed before it ran
                tree.give_next_id(tid)
            plain_ids.on_birth(tree, parent)

    def _on_exec(self, task: Task) -> None:
        tree = self.tree
        if (former := task.event_message()) != task.tid:  # another thread called exec, and took the main one's id
            self._forget(former)
        task.process.on_exec()
        tree.end_watch(task.pid)
        task.vforked, task.held, task.at_return, task.unfinished = False, False, [], None
        if tree.setup.after_exec:
            tree.setup.after_exec(task.pid)
        if tree.rewrites_paths:
            task.run_to_syscall()
            plain.on_exec(tree, task)


def _named(tid: int, error: Exception) -> Exception:
    """The kernel hides the memory of a program whose file the user may not read, or that has asked for that."""
    try:
        with suppress(FileNotFoundError, ProcessLookupError):
            name = procfs.read(f"/proc/{tid}/comm").strip()
            os.readlink(f"/proc/{tid}/cwd")
    except PermissionError:
        return CannotGoOn(f"{name} cannot be traced: this user may not read its file, or it has forbidden that")
    return error


def _kill(tid: int) -> bool:
    """Whether there was such a task. A thread that calls exec gives up its id unannounced."""
    try:
        os.kill(tid, signal.SIGKILL)
    except ProcessLookupError:
        return False
    return True


def promise() -> Future[Any]:
    """A future that cannot be cancelled, since the tracer goes on whether or not anyone waits."""
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()
    return future
