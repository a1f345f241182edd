"""The thread that traces one rank for its whole life.

Each rank has a thread of its own, so that a long restore or a slow disk holds up no other rank, and no event loop. The
thread only ever waits for its tracees. If it ends, or the worker does, the kernel kills them.
"""

import os
import signal
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar

from ebbtide.base.folders import remove_tree
from ebbtide.snapshot import calls, file_calls, interrupted, plain, procfs, vdso, x86_64
from ebbtide.snapshot.clocks import Offsets
from ebbtide.snapshot.errors import RankGone, Unsavable
from ebbtide.snapshot.ptrace import AT_SYSCALL, BIRTHS, Event, Task
from ebbtide.snapshot.setup import Ending
from ebbtide.snapshot.table import Clone, Refusal, is_usual_clone
from ebbtide.snapshot.tree import Tree

_T = TypeVar("_T")
MOST_CPU_CLOCK_STOPS_PER_S = 2000  # each costs about 25 us
FREEZE_WITHIN_S = 10.0


class Tracer:
    """`begin` makes the rank's processes, in the new thread. If it fails, `begun` says so once they are all gone."""

    def __init__(self, tree: Tree, begin: Callable[[], None], on_process_end: Callable[[int, int], None]) -> None:
        self.tree, self._on_process_end = tree, on_process_end
        self.begun: Future[None] = promise()
        self.ended: Future[Ending] = promise()
        self.gone: Future[None] = promise()
        self._orders: deque[tuple[Callable[[], Any], Future[Any]]] = deque()
        self._freezing = False
        self._unannounced: set[int] = set()  # new tasks that were seen before their parents told of them
        self._vdso_at: dict[int, int] = {}
        self._frozen_at = time.monotonic()
        self._has_untraced_cpu_clock = False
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

    def freeze(self) -> None:
        """The caller must `wake` the tree now and then, since a thread may never stop."""
        tree, deadline = self.tree, time.monotonic() + FREEZE_WITHIN_S
        self._freezing = True
        for task in tree.tasks.values():
            if not task.held and not task.vforked:
                with suppress(ProcessLookupError):
                    task.interrupt()
        while late := [task for task in tree.tasks.values() if not task.held]:
            if tree.killed:
                raise RankGone("the rank was killed")
            tid, status = tree.stops.next()
            self._handle(tid, status)
            if tid == tree.init.tid and (refusal := self._why_late(late, time.monotonic() > deadline)):
                self.thaw()
                raise refusal
        self._untrace_polled_cpu_clocks()

    def _untrace_polled_cpu_clocks(self) -> None:
        """A restored process that polls `clock()` would run several times slower, so it is made to add its own past.

        That turns its other clocks into system calls, so it is not done for all. No thread may be within the vdso.
        """
        tree, since, self._frozen_at = self.tree, self._frozen_at, time.monotonic()
        most = MOST_CPU_CLOCK_STOPS_PER_S * (self._frozen_at - since)
        for task in () if any(task.suspended for task in tree.tasks.values()) else tree.tasks.values():
            tree.earlier_cpu_ns.setdefault(task.pid, 0)
            if tree.cpu_clock_stops[task.tid] > most:
                self._untrace_cpu_clock(task)
        tree.cpu_clock_stops.clear()

    def _untrace_cpu_clock(self, task: Task) -> None:
        tree, self._has_untraced_cpu_clock = self.tree, True
        vdso.shift_clocks(task, tree.offsets if tree.plain else Offsets(), tree.earlier_cpu_ns[task.pid])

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
        try:
            if tree.stops.vital and not tree.settled:
                tree.init.mask()
            for task in tree.tasks.values():
                if task.held or not self.begun.done():
                    task.mask()
        except ProcessLookupError:
            tree.kill()
        if isinstance(error, ProcessLookupError):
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

    def _why_late(self, late: list[Task], too_late: bool) -> Unsavable | None:
        for task in late:
            with suppress(OSError):
                state = task.status()["State"]
                others = [other for other in self.tree.tasks.values() if other.pid == task.tid and other.held]
                if state.startswith("Z") and others and others[0].mask():  # which fails if they are all ending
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
            elif task := tree.tasks.get(tid) or self._on_first_sight(tid):
                self._on_stop(task, status >> 16, status >> 8 & 255)
        except ProcessLookupError:
            pass  # it has been killed, and its end follows
        except Exception as error:  # a call must not run if the tracer could not see to it
            with suppress(ProcessLookupError):
                Task(tid, tree.stops).mask()
                tree.fail(error)

    def _on_end(self, tid: int, status: int) -> None:
        tree, code = self.tree, os.waitstatus_to_exitcode(status)
        for known in tree.old_ids, tree.earlier_cpu_ns, self._vdso_at:
            known.pop(tid, None)
        tree.redirected.discard(tid)
        if (task := tree.tasks.pop(tid, None)) and task.pid == tid and self.begun.done():
            for thread in [other for other in tree.tasks.values() if other.pid == tid]:
                self._forget(thread.tid)  # it was killed within its exec
            self._on_process_end(tid, code)
        if tid == tree.main and not self.ended.done():
            self.ended.set_result(Ending(code, tree.error))
        if tid == tree.stops.vital:
            tree.stops.killed = True

    def _forget(self, tid: int) -> None:
        self.tree.tasks.pop(tid, None)
        self.tree.old_ids.pop(tid, None)
        self.tree.stops.living.discard(tid)
        self._unannounced.discard(tid)

    def _on_first_sight(self, tid: int) -> Task | None:
        self._unannounced.add(tid)
        if tid in self.tree.old_ids.values():
            return None  # it stays stopped until its parent tells of it
        task = Task(tid, self.tree.stops)
        task.pid = int(task.status()["Tgid"])
        return self.tree.add(task)

    def _on_stop(self, task: Task, event: int, number: int) -> None:
        tree, deliver = self.tree, 0
        task.suspended = event == Event.STOP and number != signal.SIGTRAP
        if self._has_untraced_cpu_clock and task.pid not in tree.earlier_cpu_ns:  # so this is a child's first stop
            tree.earlier_cpu_ns[task.pid] = 0
            if not _shares_memory(task):  # it has a copy of its parent's vdso, with its parent's past
                self._untrace_cpu_clock(task)
        if event == Event.SECCOMP:
            calls.on_call(tree, task)
        elif number == AT_SYSCALL and task.at_return:
            registers = task.registers()
            while task.at_return:
                task.at_return.pop()(registers)
            task.set_registers(registers)
        elif number == AT_SYSCALL:
            interrupted.on_entry(task, tree.offsets)
        elif event in BIRTHS:
            self._on_birth(task, event)
        elif event == Event.EXEC:
            self._on_exec(task)
        elif event == Event.STOP:
            interrupted.on_stop(task, tree.offsets)
            if self._freezing and not task.vforked:
                return self._hold(task)
        else:
            interrupted.on_stop(task, tree.offsets, deliver := number)
            if tree.old_ids:
                plain.on_signal(tree, task)
        if self._freezing and not task.vforked:
            task.interrupt()
        task.resume(deliver)

    def _hold(self, task: Task) -> None:
        """A thread within the vdso must first leave it, since the vdso's code differs from kernel to kernel."""
        if task.pid not in self._vdso_at:
            self._vdso_at[task.pid] = vdso.address(task.tid)
        code = range(self._vdso_at[task.pid], self._vdso_at[task.pid] + len(vdso.code()))
        if task.suspended or task.registers().ip not in code:
            task.held = True
        else:
            task.leave(code)

    def _on_birth(self, parent: Task, event: int) -> None:
        tree, tid = self.tree, parent.event_message()
        flags, exit_signal = _clone_options(parent)
        seen = tid in self._unannounced
        self._unannounced.discard(tid)
        if tid in tree.old_ids.values():
            return plain.undo_birth(parent, Task(tid, tree.stops), seen, bool(flags & Clone.THREAD))
        if not tree.plain:
            with suppress(FileNotFoundError, ProcessLookupError):  # a thread that has ended already
                tree.last_id = int(procfs.fields(f"/proc/{tid}/status")["NSpid"].split()[-1]) or tree.last_id
        if not seen:
            child = Task(tid, tree.stops)
            child.pid = parent.pid if flags & Clone.THREAD else tid
            if os.path.exists(f"/proc/{tid}"):  # it may have been killed, and waited for, before it first stopped
                tree.add(child)
        if born := tree.tasks.get(tid):
            unusual = None if is_usual_clone(flags, exit_signal) else ("", Refusal.CLONE_FLAGS)
            born.refusal = born.refusal or parent.refusal or unusual
            born.vforked = event == Event.VFORK and not born.has_executed
            if born.vforked and born.held:
                born.held = False
                with suppress(ProcessLookupError):
                    born.resume()

    def _on_exec(self, task: Task) -> None:
        tree = self.tree
        if (former := task.event_message()) != task.tid:  # another thread called exec, and took the main one's id
            self._forget(former)
        self._vdso_at.pop(task.pid, None)
        task.vforked, task.has_executed, task.held, task.at_return, task.unfinished = False, True, False, [], None
        if tree.setup.after_exec:
            tree.setup.after_exec(task.pid)
        if tree.rewrites_paths:
            task.run_to_syscall()
            plain.on_exec(tree, task)


def _clone_options(task: Task) -> tuple[int, int]:
    """The flags and the exit signal of the call that the task is in, as a parent or as a newborn child."""
    registers = task.registers()
    name, first = x86_64.CALL_NAMES[registers.number], registers.arguments[0]
    if name == "clone3":
        flags, _, _, _, exit_signal = task.read_words(first, 5)
        return flags, exit_signal
    return (first & ~255, first & 255) if name == "clone" else (0, signal.SIGCHLD)


def _shares_memory(child: Task) -> bool:
    return x86_64.CALL_NAMES[child.registers().number] == "vfork" or bool(_clone_options(child)[0] & Clone.VM)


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
