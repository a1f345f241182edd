"""The worker's inner loop: it runs the blocks, moves their messages, and waits when there is nothing to do.

Rings and links are polled right here, since a turn of the event loop costs more than a whole message. The loop gets a
turn whenever it has something to do, and otherwise now and then. All waiting is in `_wait`, or asleep in the loop.
"""

import asyncio
import os
from collections.abc import Callable
from time import perf_counter, thread_time

from ebbtide.runtime.actions import Stream
from ebbtide.runtime.worker.core import State, Worker
from ebbtide.runtime.worker.neighbours import Neighbours
from ebbtide.runtime.worker.polling import Polling
from ebbtide.runtime.worker.queueing import Queueing
from ebbtide.runtime.worker.turns import Turns

# How long blocks that can run keep the worker from its sockets. User code leaves the processor's caches cold, so a look
# costs about 0.2 ms, and nothing that it could find is needed while there is work in hand.
UNATTENDED_S = 0.1
# A look at the rings is cheaper. It is made most often if it may release another worker, such as one that lends memory.
POLLED_EVERY_S, POLLED_IN_DEMAND_S = 0.005, 0.0005
ON_LINKS_S = 1.0  # for this long after a message has taken a link, more are expected there

CORE_TAKEN_S = 0.0005  # a polling worker offers its core to others, and one has taken it if this much time has passed
SWITCHED_S = 0.00003  # a round of polling that takes longer has let another process run
LOOPLESS_S = 0.0002  # between two turns of the event loop, in which this process's other threads can run too
RETRY_S = 0.001  # nothing announces that a full ring has room again


class Driver:
    """`act` carries out the core's actions. `computed` is told how long the worker was deaf to its links."""

    def __init__(
        self,
        core: Worker,
        neighbours: Neighbours,
        turns: Turns,
        queueing: Queueing,
        act: Callable[[], None],
        computed: Callable[[float], None],
    ) -> None:
        self._core, self._neighbours, self._act, self._computed = core, neighbours, act, computed
        self._turns, self._queueing, self._loop = turns, queueing, asyncio.get_running_loop()
        self.streams: list[Stream] = []
        self._polling = Polling()
        self._scheduled = self._on_links = self._polls = False
        self._moved_at = self._polled_s = self._on_links_until = self._turn_until = 0.0
        core.engine.board.attend = self._attend

    def schedule(self) -> None:
        """Called after every event, since it may have given the worker something to do."""
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        core, neighbours, turns, act = self._core, self._neighbours, self._turns, self._act
        neighbours.awake()
        began = now = perf_counter()
        began_cpu_s, self._polled_s = thread_time(), 0.0
        if neighbours.used_link:
            neighbours.used_link, self._on_links_until = False, now + ON_LINKS_S
        self._on_links, self._turn_until = now < self._on_links_until, now + UNATTENDED_S
        while True:
            moved = self._look()
            while self.streams and self._stream():
                moved = True
                self._look()
            if moved:
                act()
            if not core.runnable:
                if not turns.keeps(perf_counter()):
                    turns.rest(perf_counter())
            elif core.traffic.due_reads or turns.take(perf_counter()):
                for_s = POLLED_IN_DEMAND_S if core.engine.in_demand else POLLED_EVERY_S
                self._queueing.start()
                core.compute(for_s if neighbours.readers or not turns.whole else UNATTENDED_S)
                self._queueing.stop()
                moved = True
                act()
            if moved:
                now = self._moved_at = perf_counter()
                if now > self._turn_until or neighbours.needs_loop:
                    break
            elif self._wait():
                act()
            else:
                break
        self._computed(now - began)
        self._polling.account(perf_counter() - began, thread_time() - began_cpu_s, self._polled_s)
        act()
        queued = core.runnable and turns.queued_since and not core.traffic.due_reads
        if moved or (core.runnable and not queued) or self._polls or not neighbours.may_sleep():
            self._loop.call_soon(self._turn)
            return
        if not queued:
            turns.rest(perf_counter(), member=core.state not in (State.IDLE, State.ENDED))
        self._scheduled = False
        if neighbours.backlogs:
            self._loop.call_later(RETRY_S, self.schedule)

    def _attend(self) -> bool:
        """Serves the rings on the greenlet of a block that waits, which saves two switches and much else."""
        now = perf_counter()
        if now > self._turn_until or self.streams:
            return False
        self._moved_at = now
        ready = self._core.attend(self._poll)
        return ready and self._turns.goes_on(perf_counter()) and not self._neighbours.needs_loop

    def _look(self) -> bool:
        """Delivers the traffic that has arrived. Returns whether anything moved."""
        neighbours = self._neighbours
        if self._on_links or neighbours.used_link:
            return neighbours.poll() | neighbours.pull()
        return neighbours.poll()

    def _poll(self) -> bool:
        return self._look() or self._wait()

    def _wait(self) -> bool:
        """Polls for a short while, and returns whether there is news. Clears `_polls` if it is time to sleep."""
        now, neighbours = perf_counter(), self._neighbours
        self._polls = self._turns.keeps(now) and self._polling.goes_on(now, now - self._moved_at, self._core.waits)
        if not self._polls:
            return False
        deadline, readers, on_links = now + LOOPLESS_S, neighbours.readers, self._on_links or neighbours.used_link
        if neighbours.needs_loop:
            deadline = now
        while True:
            os.sched_yield()
            before, now = now, perf_counter()
            self._polled_s += now - before
            if now - before > SWITCHED_S:
                self._queueing.yielded(now - before)
            if now - before > CORE_TAKEN_S:
                self._polling.core_taken(now, now - before)
            if neighbours.table.is_full():
                return True
            for reader in readers:
                if reader.words[0] != reader.seen:
                    return True
            if on_links and neighbours.pull():
                return True
            if now > deadline:
                return False

    def _stream(self) -> bool:
        """Sends one more fragment of each stream whose road has room. Returns whether any had."""
        moved = False
        for stream in self.streams[:]:
            if self._neighbours.has_room(stream.seat):
                moved = True
                if fragment := next(stream.fragments, None):
                    self._neighbours.send([stream.seat], fragment)
                else:
                    self.streams.remove(stream)
        return moved
