"""Virtual time, processes and a network. One seed fixes all of it."""

import heapq
import itertools
import random
from collections import deque


class Kernel:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.now = 0.0
        self.cuts = set()  # (from host, to host): traffic is held, as TCP would hold it
        self.jitter_s = 0.004
        self._events = []
        self._order = itertools.count()
        self._pipes = {}

    def after(self, delay_s, call, *args):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), call, args))

    def run(self, for_s, until=lambda: False):
        """Returns whether `until` came true in time."""
        end = self.now + for_s
        while not until():
            if not self._events or self._events[0][0] > end:
                self.now = end
                return False
            self.now, _, call, args = heapq.heappop(self._events)
            call(*args)
        return True

    def latency(self):
        """Mostly short, and now and then long enough for much else to overtake."""
        return self.random.expovariate(1 / self.jitter_s) * (30 if self.random.random() < 0.02 else 1)

    def stream(self, sender, receiver, call, *args, lane=0):
        """Delivers in order and once, as a link does."""
        pipe = self._pipes.setdefault((sender, receiver, lane), deque())
        pipe.append((call, args))
        if len(pipe) == 1:
            self.after(self.latency(), self._flow, sender, receiver, pipe)

    def _flow(self, sender, receiver, pipe):
        if (sender.host, receiver.host) in self.cuts and receiver.alive:
            self.after(0.25, self._flow, sender, receiver, pipe)
            return
        call, args = pipe.popleft()
        if pipe:
            self.after(self.latency() / 4, self._flow, sender, receiver, pipe)
        receiver.handle(call, *args)


class Process:
    """Handles one event at a time. Paused, it handles them later; killed, never."""

    def __init__(self, kernel, host):
        self.kernel, self.host = kernel, host
        self.alive = True
        self._backlog = None

    @property
    def running(self):
        return self.alive and self._backlog is None

    def after(self, delay_s, call, *args):
        self.kernel.after(delay_s, self.handle, call, *args)

    def handle(self, call, *args):
        if self._backlog is not None:
            self._backlog.append((call, args))
        elif self.alive:
            call(*args)
            self.act()

    def act(self):
        """Carries out what the state machine has asked for."""

    def pause(self):
        if self.running:
            self._backlog = []

    def resume(self):
        backlog, self._backlog = self._backlog or [], None
        for call, args in backlog:
            self.handle(call, *args)

    def kill(self):
        self.alive, self._backlog = False, None
