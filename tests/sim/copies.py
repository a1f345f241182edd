"""Fast copies in virtual time: the real `Keeper`, the faults that strike it, and the judge's rules about copies."""

from collections import defaultdict
from copy import copy as shallow_copy
from types import SimpleNamespace

from ebbtide.copies.keeper import ranges_of
from ebbtide.job import values
from ebbtide.protocol.api import ENDED
from ebbtide.runtime.worker.copies import read_kept
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.store.checkpoint import CheckpointStore
from tests.sim import ring
from tests.sim.model_ranks import is_cut, memory_of
from tests.sim.tasks import deliver

DAMAGES = ("flipped", "torn", "stale", "missing")
REBUILT = "an attempt begins from a copy that has several machines to spare"
MADE, RESTORED, LOST, SAVED_LATE = (
    "a copy is recorded",
    "an attempt begins from a copy that is later than the saved checkpoint",
    "an attempt finds its copy lost",
    "a checkpoint is recorded after a later copy",
)


def damage(keeper, name, how):
    """Spoils what a keeper holds of one rank."""
    slots, tail = keeper._held[name]
    data = ranges_of(keeper.pages, slots)[0] if len(slots) else memoryview(tail := bytearray(tail))
    keeper._held[name] = slots, tail
    if how == "flipped":
        data[20] ^= 1
    elif how == "torn":
        data[20:] = bytes(len(data) - 20)
    elif how == "stale" and (others := [other for other in keeper._held if other != name]):
        other = max(others, key=lambda other: other[1] == name[1])
        keeper._held[name], keeper._held[other] = keeper._held[other], keeper._held[name]
    else:
        del keeper._held[name]


def snapshot_of(keeper):
    fields = {
        name: shallow_copy(value)
        for name, value in vars(keeper).items()
        if name not in ("room", "_lock", "_memory", "pages")
    }
    return fields, bytes(keeper.pages[: len(keeper._has_memory) * PAGE_BYTES])


class CopyJudge:
    """A copy is recorded only if it is whole and right, and a rollback goes to it unless too many holders fail."""

    def __init__(self, judge, demand):
        self._judge, self._world, self._demand = judge, judge.world, demand
        self._recorded = {}  # by the key of each copy: when, and its ranks
        self.spoiled = defaultdict(set)  # by job and stamp, the machines on which a fault has damaged the copy

    def job_recorded(self, name, job, old, new):
        """Returns whether the loss of a copy excuses the end of an attempt."""
        demand, marks = self._demand, self._world.marks
        had, has = (record.copy if record.copy and record.copy.holders else None for record in (old, new))
        saved = new.checkpoints[-1].iteration if new.checkpoints else -1
        if has:
            demand(has.ref.iteration >= saved, "%s keeps a copy from before its checkpoint", name)
            marks[SAVED_LATE] += old.checkpoints[-1:] != new.checkpoints[-1:] and has.ref.iteration > saved
        if has and has != had:
            demand(has.ref.term == old.term, "attempt %d of %s copies in attempt %d", has.ref.term, name, old.term)
            demand(not had or has.ref.iteration > had.ref.iteration, "the copy of %s is wound back", name)
            self._check_whole(name, job, has)
            marks[MADE] += 1
        if is_lost := new.lost_copies > old.lost_copies:
            demand(job.damaged or self._may_be_lost(name, had), "%s loses %s, which a sound machine had", name, had)
            marks[LOST] += 1
        elif had and not has:
            stopped = new.state in (*ENDED, "suspended", "queued") or (new.term > old.term and "resume" in job.asked)
            demand(saved >= had.ref.iteration or stopped or job.damaged, "%s drops its copy for no reason", name)
        if new.term > old.term and new.state not in ENDED:
            demand(new.restore_copy == has, "%s has the copy %s, and restores %s", name, has, new.restore_copy)
            marks[RESTORED] += bool(has) and has.ref.iteration > saved
            marks[REBUILT] += bool(has) and has.spares > 1
        return is_lost

    def _check_whole(self, name, job, copy):
        demand, params, given = self._demand, self._world.client.jobs[name].params, self._world.ground.given
        if job.damaged and copy.ref.key not in self._judge.blobs.objects:
            return  # as in `Judge._check_saved`
        kept = CheckpointStore(self._judge.blobs, name).manifest(copy.ref).kept
        demand([rank.rank for rank in kept] == list(range(params["blocks"])), "%s lacks a rank", copy)
        demand({rank.stamp for rank in kept} == {(copy.ref.term, copy.ref.iteration)}, "%s is a mix", copy)
        for rank in kept:
            holders = {machine for machine in copy.holders if (name, machine, rank.stamp, rank.rank) in given}
            spares = len(holders & {*rank.holders}) - rank.data_shards
            demand(spares >= max(copy.spares, 1), "rank %d of %s is on too few machines", rank.rank, copy)
        first_at = min(given[name, machine, rank.stamp, rank.rank][0] for rank in kept for machine in rank.holders)
        self._recorded[copy.ref.key] = first_at, kept

        def get(machine, _, wanted, pages):
            return deliver(given[name, machine, wanted.stamp, wanted.rank][1], pages)

        def read(rank, holders):
            return read_kept(SimpleNamespace(get=get), dict.fromkeys(holders, ""), rank)

        copies = [read(rank, rank.holders[: rank.data_shards]) for rank in kept]
        demand(copies == [read(rank, rank.holders[-rank.data_shards :]) for rank in kept], "%s has bad shards", copy)
        memories = [memory_of(one.saved.image) for one in copies if one.saved]
        demand(not memories or is_cut(memories), "%s is no consistent cut", copy)
        if params["model"] != "program":
            states = [values.dump_state(ring.state_of(memory.x, 0)) for memory in memories]
            digest = values.digest(map(values.checksum, states or [[one.state] for one in copies]))
            right = ring.reference(**params | {"iterations": copy.ref.iteration})
            demand(digest == right.digest, "%s has wrong bits", copy)

    def _may_be_lost(self, name, copy):
        since, kept = self._recorded[copy.ref.key]

        def has_failed(machine):
            was_cut_off = (name, machine, kept[0].stamp) in self._world.ground.unanswered
            return was_cut_off or machine in self.spoiled[name, kept[0].stamp] or self._judge.was_away(machine, since)

        return any(len(rank.holders) - sum(map(has_failed, rank.holders)) < rank.data_shards for rank in kept)
