"""Gives a simulated worker the real rings, and real reads of "another" worker's memory, which is this process's own.

When a worker looks at its rings and when it goes to sleep are drawn from the seed. A wake-up that is lost leaves the
job stuck.
"""

import types

import msgspec
from ebbtide.runtime.worker.shared_memory import SharedMemoryTransport

from ebbtide.base import linux
from ebbtide.protocol import peer


class WithRings:
    """Goes ahead of `tasks.WorkerShell` among a class's bases."""

    def __init__(self, *args):
        super().__init__(*args)
        linux.raise_file_limit()  # a worker that is killed in a simulation keeps its descriptors
        mesh = types.SimpleNamespace(
            places=self.places,
            post=lambda tasks, message: self.send(tasks[0], message),
            send_now=lambda task, data: self.send(task, msgspec.Raw(data)),
        )
        self.transport = SharedMemoryTransport(mesh, self.host)
        self._looking = self._fell_asleep = False
        self.transport.attach(self.core)
        self.core.engine.shared.progress = lambda: self._coin() and self.core.progress(self.transport.poll)
        self.on_message = self._on_message

    def _coin(self):
        return self.kernel.random.random() < 0.5

    def _on_message(self, sender, message):
        if not self.transport.on_message(sender, message):
            self.core.on_message(sender, message)

    def on_link_lost(self, task):
        self.transport.forget(task)
        super().on_link_lost(task)

    def send(self, task, message, lane=0):
        if isinstance(message, peer.Fragment):
            self.transport.send([task], message)
        else:
            super().send(task, message, lane)

    def act(self):
        super().act()
        if self._fell_asleep:  # in this very event; the next one wakes it
            self._fell_asleep = False
        elif not self._looking:
            self._looking = True
            self.after(self.kernel.latency() / 4, self._look)

    def _look(self):
        self.transport.awake()
        if self.transport.poll() or self._coin():
            self._looking = False
        else:  # a message may come between its last look and its request to be woken
            self.after(self.kernel.latency(), self._fall_asleep)

    def _fall_asleep(self):
        self._looking = False
        self._fell_asleep = not self.transport.backlogs and self.transport.may_sleep()
