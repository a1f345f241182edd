"""Gives a simulated worker the real rings, and real reads of "another" worker's memory, which is this process's own.

When a worker looks at its rings and when it goes to sleep are drawn from the seed. A wake-up that is lost leaves the
job stuck.
"""

import types

import msgspec

from ebbtide.protocol import peer
from ebbtide.runtime.worker.neighbours import Neighbours


class WithRings:
    """Goes ahead of `seats.WorkerShell` among a class's bases."""

    def __init__(self, *args):
        super().__init__(*args)
        mesh = types.SimpleNamespace(
            places=self.places,
            post=lambda seats, message: self.send(seats[0], message),
            send_now=lambda seat, data: self.send(seat, msgspec.Raw(data)),
        )
        self.neighbours = Neighbours(mesh, self.host)
        self._looking = self._fell_asleep = False
        self.neighbours.attach(self.core)
        self.core.engine.board.attend = lambda: self._coin() and self.core.attend(self.neighbours.poll)
        self.on_message = self._on_message

    def _coin(self):
        return self.kernel.random.random() < 0.5

    def _on_message(self, sender, message):
        if not self.neighbours.on_message(sender, message):
            self.core.on_message(sender, message)

    def on_link_lost(self, seat):
        self.neighbours.forget(seat)
        super().on_link_lost(seat)

    def send(self, seat, message, lane=0):
        if isinstance(message, peer.Fragment):
            self.neighbours.send([seat], message)
        else:
            super().send(seat, message, lane)

    def act(self):
        super().act()
        if self._fell_asleep:  # in this very event; the next one wakes it
            self._fell_asleep = False
        elif not self._looking:
            self._looking = True
            self.after(self.kernel.latency() / 4, self._look)

    def _look(self):
        self.neighbours.awake()
        if self.neighbours.poll() or self._coin():
            self._looking = False
        else:  # a message may come between its last look and its request to be woken
            self.after(self.kernel.latency(), self._fall_asleep)

    def _fall_asleep(self):
        self._looking = False
        self._fell_asleep = not self.neighbours.backlogs and self.neighbours.may_sleep()
