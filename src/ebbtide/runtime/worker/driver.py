"""The worker's inner loop: it runs the blocks, moves their messages, and waits when there is nothing to do.

Rings and links are polled right here, since a turn of the event loop costs more than a whole message. The loop gets a
turn whenever it has something to do, and otherwise now and then. All waiting is in `_wait`, or asleep in the loop.
"""

import asyncio
import os
from collections.abc import Callable
from time import perf_counter

from ebbtide.runtime.actions import Stream
from ebbtide.runtime.worker.core import Worker
from ebbtide.runtime.worker.neighbours import Neighbours

# How long blocks that can run keep the worker from its sockets. User code leaves the processor's caches cold, so a look
# costs about 0.2 ms, and nothing that it could find is needed while there is work in hand.
UNATTENDED_S = 0.1
POLLED_EVERY_S = 0.0005  # a look at the rings is cheap, and may release a worker that has lent its memory
ON_LINKS_S = 1.0  # for this long after a message has taken a link, more are expected there

# Waking an idle core costs as much as several reductions. So once its blocks have waited a few times in an iteration, a
# worker polls for a while before it sleeps. It offers its core to others between polls, and sleeps if one takes it.
FEW_WAITS, POLL_S, CORE_TAKEN_S = 4, 0.01, 0.0005
# What takes the core may keep it for a whole time slice, even at low priority, whereas a sleeper that is woken gets it
# back at once. So after that the worker does not poll for this many times as long as it lost, within a limit.
SHY_FACTOR, LONGEST_SHY_S = 20, 0.5
LOOPLESS_S = 0.0002  # between two turns of the event loop, in which this process's other threads can run too
RETRY_S = 0.001  # nothing announces that a full ring has room again


class Driver:
    """`act` carries out the core's actions. `computed` is told how long the worker was deaf to its links."""

    def __init__(
        self, core: Worker, neighbours: Neighbours, act: Callable[[], None], computed: Callable[[float], None]
    ) -> None:
        self._core, self._neighbours, self._act, self._computed = core, neighbours, act, computed
        self._loop = asyncio.get_running_loop()
        self.streams: list[Stream] = []
        self._scheduled = self._on_links = False
        self._poll_until = self._on_links_until = self._turn_until = self._shy_until = 0.0
        core.engine.board.attend = self._attend

    def schedule(self) -> None:
        """Called after every event, since it may have given the worker something to do."""
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        core, neighbours, act = self._core, self._neighbours, self._act
        neighbours.awake()
        began = now = perf_counter()
        if neighbours.used_link:
            neighbours.used_link, self._on_links_until = False, now + ON_LINKS_S
        self._on_links, self._turn_until = now < self._on_links_until, now + UNATTENDED_S
        for_s = POLLED_EVERY_S if neighbours.readers else UNATTENDED_S
        while True:
            moved = self._look()
            while self.streams and self._stream():
                moved = True
                self._look()
            if moved:
                act()
            if core.runnable:
                core.compute(for_s)
                moved = True
                act()
            if moved:
                now = perf_counter()
                self._poll_until = now + POLL_S
                if now > self._turn_until or neighbours.needs_loop:
                    break
            elif self._wait():
                act()
            else:
                break
        self._computed(now - began)
        act()
        if moved or core.runnable or self._poll_until or not neighbours.may_sleep():
            self._loop.call_soon(self._turn)
            return
        self._scheduled = False
        if neighbours.backlogs:
            self._loop.call_later(RETRY_S, self.schedule)

    def _attend(self) -> bool:
        """Serves the rings on the greenlet of a block that waits, which saves two switches and much else."""
        now = perf_counter()
        if now > self._turn_until or self.streams:
            return False
        self._poll_until = now + POLL_S
        return self._core.attend(self._poll) and not self._neighbours.needs_loop

    def _look(self) -> bool:
        """Delivers the traffic that has arrived. Returns whether anything moved."""
        neighbours = self._neighbours
        if self._on_links or neighbours.used_link:
            return neighbours.poll() | neighbours.pull()
        return neighbours.poll()

    def _poll(self) -> bool:
        return self._look() or self._wait()

    def _wait(self) -> bool:
        """Polls for a short while, and returns whether there is news. Clears `_poll_until` if it is time to sleep."""
        now, neighbours = perf_counter(), self._neighbours
        if not self._shy_until < now < self._poll_until or self._core.waits < FEW_WAITS:
            self._poll_until = 0.0
            return False
        deadline, readers, on_links = now + LOOPLESS_S, neighbours.readers, self._on_links or neighbours.used_link
        if neighbours.needs_loop:
            deadline = now
        while True:
            os.sched_yield()
            before, now = now, perf_counter()
            if now - before > CORE_TAKEN_S:
                self._poll_until, self._shy_until = 0.0, now + min(SHY_FACTOR * (now - before), LONGEST_SHY_S)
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
