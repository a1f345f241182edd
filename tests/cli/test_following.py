"""A follower of a drawn job, which saves, copies and rolls back while live lines are lost and the store fails."""

import random
from unittest import mock

import msgspec
import pytest

from ebbtide.client import logs, objects, splicer
from ebbtide.client.errors import ClientError
from ebbtide.job.printed import STDOUT, Printout
from ebbtide.protocol import api
from ebbtide.protocol.data import SavedPrintouts
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.printed import as_pieces
from tests.control.world import World

RANKS, ITERATIONS = 2, 120


class DrawnJob:
    """Stands for the transport and the store. The job moves on before each request."""

    def __init__(self, seed):
        self.draw, self.blobs = random.Random(seed), World().blobs
        self.now, self.iteration, self.attempt = 0.0, 0, 1
        self.starts = {1: 0}  # each attempt's first iteration
        self.saved = self.copy = None, None  # a reference and a manifest
        self.uncut, self.live, self.is_store_down = [], [], False

    def with_patience(self, _):
        return self

    def get(self, *where):
        if self.is_store_down:
            raise ClientError("the store is down")
        return self.blobs.get(*where)

    def request(self, _, path, *__):
        for _ in range(self.draw.randrange(5)):
            if self.iteration < ITERATIONS:
                self.step()
        if "printed?" in path:
            ref, manifest = self.newest if path.endswith("1") else self.saved
            return msgspec.json.encode(SavedPrintouts(ref, manifest.printed if ref else [], [], [], None))
        lines, self.live = list(map(api.LogLine.of, self.live)), []
        names = [ref.key if ref else "" for ref, _ in (self.saved, self.copy)]
        return msgspec.json.encode(api.Logs(lines, 0, self.iteration == ITERATIONS, *names))

    @property
    def newest(self):
        return self.copy if self.copy[0] else self.saved

    def step(self):
        line, luck = b"%03d\n" % self.iteration, self.draw.random()
        printed = [Printout(rank, STDOUT, 4 * self.iteration, line, self.now, self.attempt, 1) for rank in range(RANKS)]
        self.uncut += printed
        self.live += [one for one in printed if self.draw.random() > 0.03]
        self.now, self.iteration = self.now + 4, self.iteration + 1
        self.is_store_down ^= self.draw.random() < 0.1
        if self.iteration == ITERATIONS:
            luck, self.is_store_down = 0, False
        if luck < 0.03:
            self.saved, self.copy = self.commit(), (None, None)
        elif luck < 0.15:
            self.copy = self.commit()
        elif luck < 0.2:
            self.copy = self.copy if luck < 0.185 else (None, None)
            self.attempt, self.uncut = self.attempt + 1, []
            self.starts[self.attempt] = self.iteration = self.newest[0].iteration if self.newest[0] else 0

    def commit(self):
        pieces, self.uncut = as_pieces(self.uncut), []
        draft = Draft(self.iteration, self.attempt, pieces, [], self.newest[1], b"", False)
        return CheckpointStore(self.blobs, "job").commit(draft)


@pytest.mark.parametrize("seed", [*range(41), 217, 488])
def test_a_follower_gets_each_line_once_and_in_order_but_for_what_a_marked_rollback_undid(seed, monkeypatch):
    job = DrawnJob(seed)
    monkeypatch.setattr(objects, "objects_to_read", lambda *_: job)
    monkeypatch.setattr(logs, "time", mock.Mock(monotonic=lambda: job.now))
    monkeypatch.setattr(splicer, "HELD_BYTES", 2000 if seed % 2 else splicer.HELD_BYTES)
    expected, marked = [0] * RANKS, set()
    for line in logs.LogReader(job, mock.Mock(id="job", state="running"), True, False):
        if line.rank is None:
            assert "missing" not in line.text
            marked.update(range(RANKS) if line.text.startswith("rollback") else ())
            continue
        if (iteration := int(line.text)) != expected[line.rank]:
            assert line.rank in marked and job.starts[line.attempt] == iteration < expected[line.rank]
        marked.discard(line.rank)
        expected[line.rank] = iteration + 1
    assert expected == [ITERATIONS] * RANKS
