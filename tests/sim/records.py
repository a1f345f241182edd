"""A model of the record store: the contract of `ebbtide.store.records`, with its delays at their worst."""

from tests.sim.kernel import Process

LEASE_S = 6.0
CHECK_S = 0.5
DEPOSED_WITHIN_S = 2.0  # a leader may learn this much too late that its lease ran out


class RecordStore(Process):
    """Paused, it is down. A commit whose sender dies or is deposed meanwhile has an outcome that nobody learns."""

    def __init__(self, world):
        super().__init__(world.kernel, "records")
        self.world = world
        self.data = {}
        self.number = 0
        self.holder = None  # the leader term that has the lease
        self.delay_s = 0.0  # of each commit, at most
        self._renewed_at = 0.0
        self.kernel.after(0, self._check)

    def commit(self, leader_term, writes):
        self.after(self.kernel.random.random() * self.delay_s, self._apply, leader_term, writes)

    def _apply(self, leader_term, writes):
        if leader_term is not self.holder:
            self.kernel.stream(self, leader_term, leader_term.end)
            return
        for key, value in writes.items():
            if value is None:
                self.data.pop(key, None)
            else:
                self.data[key] = value
        self.world.judge.recorded(writes)
        self.kernel.stream(self, leader_term, leader_term.committed)

    def _in_touch(self, process):
        cuts = self.kernel.cuts
        cut = (process.host, self.host) in cuts or (self.host, process.host) in cuts
        return process.running and self.running and not cut

    def _check(self):
        now, draw = self.kernel.now, self.kernel.random
        self.kernel.after(CHECK_S, self._check)
        if self.holder and self._in_touch(self.holder):
            self._renewed_at = now
        elif self.holder and now - self._renewed_at > LEASE_S:
            self.holder.after(draw.uniform(0, DEPOSED_WITHIN_S), self.holder.end)
            self.holder = None
        if self.holder is None:
            standbys = [one for one in self.world.controllers if one.leader_term is None and self._in_touch(one)]
            if standbys:
                self.number, self._renewed_at = self.number + 1, now
                self.holder = draw.choice(standbys).lead(self.number, dict(self.data))
