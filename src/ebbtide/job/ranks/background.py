"""Waits for the work that the job has handed to threads and pools, so that nothing is saved while it is being written.

It waits for work that is queued or under way, and never for a thread that is itself waiting for work.
"""

import logging.handlers
import queue
import sys
import sysconfig
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import cache, partial, wraps
from multiprocessing.pool import ApplyResult
from multiprocessing.process import BaseProcess
from pathlib import Path
from types import FrameType
from typing import Any

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks.context import process

PATIENCE_S = 20.0  # with no task finishing. After 30 s without messages the coordinator would start a new attempt
FINAL_PATIENCE_S = 240.0
DAEMON_PATIENCE_S = 2.0  # for a daemon that takes from no queue, and so is most likely an endless loop
_POLL_S = 0.001
_EBBTIDE, _STDLIB = f"{Path(__file__).parents[2]}/", f"{sysconfig.get_path('stdlib')}/"
_WAITING = {
    f"{_STDLIB}threading.py": ("wait", "_wait_for_tstate_lock", "join"),
    f"{_STDLIB}selectors.py": ("select",),
    f"{_STDLIB}concurrent/futures/thread.py": ("_worker",),
}

_threads: weakref.WeakKeyDictionary[threading.Thread, bool] = weakref.WeakKeyDictionary()  # and if a build started it
_consumers: weakref.WeakSet[threading.Thread] = weakref.WeakSet()  # those of them that take their work from a queue
_tasks: weakref.WeakKeyDictionary[Any, Callable[[Any], bool]] = weakref.WeakKeyDictionary()  # with a test for "pending"
_endless: set[Any] = set()  # the code of the threads that have outlasted a wait


def _caller() -> str:
    """The file of the nearest caller outside the standard library. Empty if no block's code can be running."""
    if process.current.index < 0 and threading.current_thread() not in _threads:
        return ""
    frame: FrameType | None = sys._getframe(2)
    while frame and (file := frame.f_code.co_filename):
        if file != __file__ and (not file.startswith((_STDLIB, "<frozen")) or "-packages/" in file):
            return "" if file.startswith(_EBBTIDE) else file
        frame = frame.f_back
    return ""


def is_building() -> bool:
    return process.current.while_current is not nullcontext


@cache
def watch() -> None:
    """Called before the job's code, in a process whose blocks may be saved."""

    def after(owner: type, name: str, note: Callable[[Any, Any, str], object]) -> None:
        real = getattr(owner, name)

        @wraps(real)
        def noting(self: Any, /, *args: Any, **kwargs: Any) -> Any:
            value = real(self, *args, **kwargs)
            if file := _caller():
                note(self, value, file)
            return value

        setattr(owner, name, noting)

    def note_process(child: BaseProcess, _: None, file: str) -> None:
        if type(child).__name__ == "Process" and not child.daemon and not is_building() and is_users_file(file):
            _tasks[child] = BaseProcess.is_alive

    def note_in_threads(pool: Any, future: Future[Any], _: str) -> None:
        _consumers.update(pool._threads)
        _tasks[future] = lambda one: not one.done() and not one.running()  # one that runs shows in its thread

    def get(self: Any, *args: Any, **kwargs: Any) -> Any:
        if (thread := threading.current_thread()) in _threads:
            _consumers.add(thread)
        return real_get(self, *args, **kwargs)

    def start(thread: threading.Thread) -> None:
        if _caller():
            _threads[thread] = is_building()
        real_start(thread)

    real_get, real_start = queue.Queue.get, threading.Thread.start
    queue.Queue.get = wraps(real_get)(get)  # type: ignore[method-assign]
    threading.Thread.start = wraps(real_start)(start)  # type: ignore[assignment, method-assign]
    after(ThreadPoolExecutor, "submit", note_in_threads)
    after(ProcessPoolExecutor, "submit", lambda _, future, __: _tasks.update({future: lambda one: not one.done()}))
    after(ApplyResult, "__init__", lambda result, *_: _tasks.update({result: lambda one: not one.ready()}))
    after(BaseProcess, "start", note_process)


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _is_idle(top: FrameType) -> bool:
    """Whether the thread waits for work. One that waits for a program or for another task is at work itself."""
    if top.f_code.co_name not in _WAITING.get(top.f_code.co_filename, ()):
        return False
    for frame in _stack(top):
        file = frame.f_code.co_filename
        if file == queue.__file__ and frame.f_code.co_name == "get" and frame.f_locals["self"]._qsize():
            return False
        if file in (f"{_STDLIB}subprocess.py", f"{_STDLIB}concurrent/futures/_base.py"):
            return False
    return True


def _busy_threads(final: bool) -> Iterator[tuple[threading.Thread, Any, bool]]:
    """Each with the job's outermost code in it, and whether it is to be waited for only briefly."""
    frames = sys._current_frames()
    for thread in [one for one in threading.enumerate() if one in _threads]:
        if (top := frames.get(thread.ident or 0)) is None or _is_idle(top):
            continue
        own = [frame.f_code for frame in _stack(top) if is_users_file(frame.f_code.co_filename)]
        code = own[-1] if own else thread
        if thread in _consumers or (final and not thread.daemon):
            yield thread, code, False
        elif not _threads[thread] and (own or not thread.daemon):
            yield thread, code, thread.daemon


def _pending_tasks() -> list[Any]:
    pending = []
    for reference in _tasks.keyrefs():
        if (task := reference()) is not None:
            with suppress(ValueError):  # a process that has been closed
                if _tasks[task](task):
                    pending.append(task)
                    continue
            del _tasks[task]
    return pending


def wait(final: bool = False) -> None:
    """Returns when the job's background work is done. What outlasts the wait is named, and not waited for again."""
    began, count, was_quiet = time.monotonic(), None, not _threads
    while True:
        waited_s, tasks, threads = time.monotonic() - began, _pending_tasks(), []
        for thread, code, briefly in _busy_threads(final):
            if briefly and waited_s > DAEMON_PATIENCE_S:
                _endless.add(code)
            if code not in _endless or (final and not thread.daemon):
                threads.append((thread, code))
        if was_quiet and not tasks and not threads:  # twice, since a thread that was just woken still seems idle
            break
        was_quiet = not tasks and not threads
        if count is not None and len(tasks) + len(threads) < count:
            began = time.monotonic()
        elif waited_s > (FINAL_PATIENCE_S if final else PATIENCE_S):
            _give_up(tasks, threads)
            break
        count = len(tasks) + len(threads)
        time.sleep(_POLL_S)
    _flush_log_buffers()


def _give_up(tasks: list[Any], threads: list[tuple[threading.Thread, Any]]) -> None:
    names = [f"the thread {thread.name}" for thread, _ in threads] + [f"{len(tasks)} task(s) of a pool"] * bool(tasks)
    say = partial(print, file=sys.__stderr__)
    say(f"ebbtide: still at work when the job's files were saved, so their output may be missing: {', '.join(names)}")
    _endless.update(code for _, code in threads)
    for task in tasks:
        del _tasks[task]


def _flush_log_buffers() -> None:
    for reference in reversed(logging._handlerList[:]):  # type: ignore[attr-defined]
        if isinstance(handler := reference(), logging.handlers.MemoryHandler) and handler.flushOnClose:
            with suppress(OSError, ValueError):  # its target has been closed
                handler.flush()
