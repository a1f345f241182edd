"""The worker's inner loop: it runs the blocks, moves their messages, and waits when there is nothing to do.

Rings and links are polled right here, since a turn of the event loop costs more than a whole message. The loop gets a
turn whenever it has something to do, and otherwise now and then. All waiting is in `_wait`, or asleep in the loop.
"""

import asyncio
import math
import os
from collections.abc import Callable
from time import perf_counter, thread_time

from ebbtide.launcher.cores.turns import Turns
from ebbtide.runtime.actions import Stream
from ebbtide.runtime.worker.core import State, Worker
from ebbtide.runtime.worker.shared_memory import SharedMemoryTransport
from ebbtide.runtime.worker.usage import Queueing

# A worker with runnable blocks serves its sockets only this often. User code leaves the processor's caches cold, so a
# turn of the event loop costs about 0.2 ms, and nothing that it could find is urgent.
LOOP_EVERY_S = 0.1
# Polling the rings is cheaper. It is done most often while other workers may be waiting for this one.
POLLED_EVERY_S, POLLED_FOR_PEERS_S = 0.005, 0.0005
ON_LINKS_S = 1.0  # for this long after a message has taken a link, more are expected there

CORE_TAKEN_S = 0.0005  # a polling worker yields its core, and another process has taken it if this much time has passed
SWITCHED_S = 0.00003  # a round of polling that takes longer has let another process run
LOOPLESS_S = 0.0002  # between two turns of the event loop, in which this process's other threads can run too
RETRY_S = 0.001  # nothing announces that a full ring has room again

# Opening a link takes about ten turns of the event loop, which would each wait for a hook. So after a hook this long,
# the next waits for such links: for this share of that hook's time, and never for longer than the limit.
LONG_HOOK_S, CONNECTING_SHARE, MOST_CONNECTING_S = 1.0, 0.05, 2.0

# Busy-waiting is limited by a token bucket: so many seconds for each second of computing, up to a limit.
EARNED, MOST_SAVED_S = 4.0, 2.0
# With an empty bucket a worker still polls briefly, once its blocks have waited a few times in an iteration.
FEW_WAITS, BRIEF_S = 4, 0.01
# A process that takes a polling worker's core may keep it for a whole time slice, whereas a sleeper that is woken gets
# its core back at once. So a worker that has lost this much time, with older losses fading, does not poll for a while.
CONTENDED_S, FADING_S, ABSTAIN_S = 0.01, 0.05, 0.25


class Polling:
    """Decides how long a waiting worker polls before it sleeps. See journal/polling-and-sleeping.md.

    Waking an idle core costs as much as several reductions. On a virtual machine it costs far more: the hypervisor
    tends to put a woken core beside the one that woke it, where the job's code then runs slower. So a worker that
    computes polls through its waits, as an MPI rank does. It sleeps instead if its steps sleep, or if other processes
    want its core.
    """

    def __init__(self) -> None:
        self._saved_s = self._lost_s = self._lost_at = self._abstain_until = 0.0

    def account(self, wall_s: float, cpu_s: float, polled_s: float) -> None:
        """Fills the bucket for a period in which the worker was awake. Time off the core counts against it."""
        computed_s, off_core_s = cpu_s - polled_s, wall_s - cpu_s
        self._saved_s = min(max(self._saved_s + EARNED * (computed_s - off_core_s) - polled_s, 0.0), MOST_SAVED_S)

    def core_taken(self, now: float, for_s: float) -> None:
        self._lost_s = self._lost_s * math.exp((self._lost_at - now) / FADING_S) + for_s
        self._lost_at = now
        if self._lost_s > CONTENDED_S:
            self._abstain_until = now + ABSTAIN_S

    def goes_on(self, now: float, waited_s: float, waits: int) -> bool:
        """Whether to poll on, this long into a wait, and after this many waits in the iteration."""
        if now < self._abstain_until:
            return False
        return waited_s < self._saved_s or (waits >= FEW_WAITS and waited_s < BRIEF_S)


class Driver:
    """Runs the inner loop as callbacks of the event loop.

    `act` carries out the worker's actions. `computed` is told for how long the worker did not read its links.
    `is_connecting` says whether a link is being opened.
    """

    def __init__(
        self,
        core: Worker,
        transport: SharedMemoryTransport,
        turns: Turns,
        queueing: Queueing,
        act: Callable[[], None],
        computed: Callable[[float], None],
        is_connecting: Callable[[], bool],
    ) -> None:
        self._core, self._transport, self._act, self._computed = core, transport, act, computed
        self._turns, self._queueing, self._loop = turns, queueing, asyncio.get_running_loop()
        self._is_connecting, self._connects_until = is_connecting, 0.0
        self._streams: list[Stream] = []
        self._polling = Polling()
        self._scheduled = self._on_links = self._polls = False
        self._moved_at = self._polled_s = self._on_links_until = self._turn_until = 0.0
        core.engine.shared.progress = self._progress

    def add_stream(self, stream: Stream) -> None:
        self._streams.append(stream)

    def schedule(self) -> None:
        """Called after every event, since it may have given the worker something to do."""
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        if perf_counter() < self._connects_until and self._is_connecting():
            self._loop.call_later(RETRY_S, self._turn)
            return
        core, transport, turns, act = self._core, self._transport, self._turns, self._act
        transport.awake()
        began = now = perf_counter()
        began_cpu_s, self._polled_s = thread_time(), 0.0
        if transport.used_link:
            transport.forget_link_use()
            self._on_links_until = now + ON_LINKS_S
        self._on_links, self._turn_until = now < self._on_links_until, now + LOOP_EVERY_S
        while True:
            moved = self._look()
            while self._streams and self._stream():
                moved = True
                self._look()
            if moved:
                act()
            if not core.runnable:
                if not turns.keeps(perf_counter()):
                    turns.rest(perf_counter())
            elif core.traffic.due_reads or turns.take(perf_counter()):
                for_s = POLLED_FOR_PEERS_S if core.engine.peers_waiting else POLLED_EVERY_S
                self._queueing.start()
                core.compute(for_s if transport.readers or not turns.whole else LOOP_EVERY_S)
                self._queueing.stop()
                moved = True
                act()
            if moved:
                now = self._moved_at = perf_counter()
                if now > self._turn_until or transport.needs_loop:
                    break
            elif self._wait():
                act()
            else:
                break
        self._computed(now - began)
        if now - began > LONG_HOOK_S:
            self._connects_until = now + min(CONNECTING_SHARE * (now - began), MOST_CONNECTING_S)
        self._polling.account(perf_counter() - began, thread_time() - began_cpu_s, self._polled_s)
        act()
        queued = core.runnable and turns.queued_since and not core.traffic.due_reads
        if moved or (core.runnable and not queued) or self._polls or not transport.may_sleep():
            self._loop.call_soon(self._turn)
            return
        if not queued:
            turns.rest(perf_counter(), member=core.state not in (State.IDLE, State.ENDED))
        self._scheduled = False
        if transport.backlogs:
            self._loop.call_later(RETRY_S, self.schedule)

    def _progress(self) -> bool:
        """Polls on the greenlet of a block that waits, which saves two greenlet switches."""
        now = perf_counter()
        if now > self._turn_until or self._streams:
            return False
        self._moved_at = now
        if self._core.progress(self._poll) and self._turns.goes_on(perf_counter()):
            return not self._transport.needs_loop
        # The worker counts as waiting, and may owe its core to another. So no block may run before `Turns.take`.
        self._core.engine.interrupt()
        return False

    def _look(self) -> bool:
        """Delivers the traffic that has arrived. Returns whether anything moved."""
        transport = self._transport
        if self._on_links or transport.used_link:
            return transport.poll() | transport.pull()
        return transport.poll()

    def _poll(self) -> bool:
        return self._look() or self._wait()

    def _wait(self) -> bool:
        """Polls for a short while, and returns whether anything arrived. Clears `_polls` if it is time to sleep."""
        now, transport = perf_counter(), self._transport
        self._polls = self._turns.keeps(now) and self._polling.goes_on(now, now - self._moved_at, self._core.waits)
        if not self._polls:
            return False
        deadline, readers, on_links = now + LOOPLESS_S, transport.readers, self._on_links or transport.used_link
        if transport.needs_loop:
            deadline = now
        while True:
            os.sched_yield()
            before, now = now, perf_counter()
            self._polled_s += now - before
            if now - before > SWITCHED_S:
                self._queueing.yielded(now - before)
            if now - before > CORE_TAKEN_S:
                self._polling.core_taken(now, now - before)
            if transport.table.is_full():
                return True
            for reader in readers:
                if reader.words[0] != reader.seen:
                    return True
            if on_links and transport.pull():
                return True
            if now > deadline:
                return False

    def _stream(self) -> bool:
        """Sends one more fragment of each stream whose ring or link has room. Returns whether any had."""
        moved = False
        for stream in self._streams[:]:
            if self._transport.has_room(stream.task):
                moved = True
                if fragment := next(stream.fragments, None):
                    self._transport.send([stream.task], fragment)
                else:
                    self._streams.remove(stream)
        return moved
