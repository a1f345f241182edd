"""Saved and live output are joined with no silent gap or repeat."""

import random
from contextlib import nullcontext
from itertools import takewhile
from unittest import mock

import msgspec
import pytest

from ebbtide.client.errors import ClientError, UnreachableError
from ebbtide.client.logs import LogReader
from ebbtide.client.splicer import GAP_S, Splicer
from ebbtide.job.printed import STDOUT, Printout
from ebbtide.protocol import api
from ebbtide.protocol.data import SavedPrintouts
from ebbtide.runtime.transcript import Transcript
from ebbtide.store.checkpoint import SHELF_EXTENTS, CheckpointStore, Draft
from ebbtide.store.printed import read_printed, spool
from tests.control.world import World


def printed(offset, data, attempt=1):
    return Printout(0, STDOUT, offset, data, offset, attempt, 1)


def texts(lines):
    return [line.text for line in lines]


def test_a_rollback_is_marked_before_lines_come_again():
    splicer = Splicer()
    splicer.hold([printed(0, b"a\nb\n")])
    assert texts([*splicer.release(0, False), *splicer.saved(printed(0, b"a\n"))]) == ["a\nb\n"]
    splicer.hold([printed(2, b"b\n", attempt=2), printed(4, b"late\n")])
    mark, line = texts(splicer.release(1, False))
    assert mark.startswith("rollback") and line == "b\n"


def test_live_output_waits_for_a_gap_to_be_saved_and_says_so_once():
    splicer = Splicer()
    splicer.hold([printed(2, b"b\n")])
    (notice,) = [line.text for now in (0, GAP_S, 9 * GAP_S) for line in splicer.release(now, False)]
    assert "waits for a checkpoint" in notice
    assert texts([*splicer.saved(printed(0, b"a\n")), *splicer.release(9 * GAP_S, False)]) == ["a\n", "b\n"]


def test_live_output_of_a_job_that_cannot_save_does_not_wait_for_ever():
    splicer = Splicer()
    splicer.can_save = False
    splicer.hold([printed(1, b"b\n"), printed(9, b"z\n")])
    assert texts(splicer.release(0, False)) == []
    assert texts([*splicer.saved(printed(0, b"a")), *splicer.release(1, False)]) == ["ab\n"]
    assert texts(splicer.release(1 + GAP_S, False)) == ["6 bytes of rank 0's output are missing here\n", "z\n"]


@pytest.mark.parametrize("has_leader", [False, True])
def test_a_log_waits_for_a_new_leader_but_not_for_the_store(has_leader):
    page = api.Logs([api.LogLine.of(printed(0, b"a\n"))], 1, False, "")
    answers = [page, UnreachableError("no answer"), "the job's status", SavedPrintouts(None, [], [], [], None)]
    transport = mock.Mock(has_leader=lambda: has_leader)
    transport.with_patience.return_value = transport
    transport.request.side_effect = [one if isinstance(one, Exception) else msgspec.json.encode(one) for one in answers]
    with pytest.raises(ClientError, match="just now") if has_leader else nullcontext():
        assert texts(LogReader(transport, mock.Mock(id="job", state="running"), False, False)) == ["a\n"]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_log_waits_for_an_ended_jobs_last_lines_but_does_not_follow_it_once_it_is_resumed(is_resumed):
    first = api.Logs([api.LogLine.of(printed(0, b"a\n"))], 1, False)
    last = api.Logs([api.LogLine.of(printed(0, b"a\n", attempt=2) if is_resumed else printed(2, b"b\n"))], 2, True)
    world = World()
    status = msgspec.structs.replace(world.status(world.start()), id="job", state="failed")
    answers = {
        "job": msgspec.structs.replace(status, state="running") if is_resumed else status,
        "logs?after=0": first,
        "logs?after=1": last,
        "printed?unsaved=0": (nothing := SavedPrintouts(None, [], [], [], None)),
        "printed?unsaved=1": nothing,
    }
    transport = mock.Mock(request=lambda _, path, *__: msgspec.json.encode(answers[path.split("/")[-1].split("&")[0]]))
    transport.with_patience.return_value = transport
    assert "".join(texts(LogReader(transport, status, False, False))) == ("a\n" if is_resumed else "a\nb\n")


def test_a_manifest_stays_small_and_a_follower_reads_only_what_is_new():
    store, transcript, manifest, followed = CheckpointStore(World().blobs, "job"), Transcript(1, 1), None, []
    lines = [b"%d\n" % number for number in range(SHELF_EXTENTS**2 + 40)]
    for iteration, line in enumerate(lines):
        transcript.add(0, STDOUT, line, iteration)
        seen = manifest.printed if manifest else []
        _, manifest = store.commit(Draft(iteration, 1, transcript.cut(), [], manifest, b"", False))
        followed += [one.data for one in read_printed(store, manifest.printed, but=seen)]
    assert followed == [one.data for one in read_printed(store, manifest.printed)] == lines
    assert len(manifest.printed) == 10


@pytest.mark.parametrize(("offset", "again"), [(0, b"1\n2\n3\n4\n"), (7, b"\n3\n4\n")])
@pytest.mark.parametrize("has_seen_each_checkpoint", [True, False])
def test_saved_lines_come_once_and_whole_though_the_job_goes_back_and_prints_them_shorter(
    offset, again, has_seen_each_checkpoint
):
    splicer, lines = Splicer(never_repeats=True), []
    records = [printed(0, b"1 abc\n2"), printed(7, b" def\n3 g"), printed(offset, again, attempt=2)]
    for printout in records:
        lines += splicer.saved(printout, lambda: [one for one in records if one.attempt == 2 or one.end <= offset])
        if has_seen_each_checkpoint:
            splicer.saved_by(printout.attempt)
    assert "".join(line.text for line in lines if line.rank is not None) == "1 abc\n2 def\n3\n4\n"
    assert sum("gone back" in line.text for line in lines) == 1


def test_a_gap_in_saved_output_is_a_loss():
    list((splicer := Splicer()).saved(printed(5, b"a\n")))
    assert splicer.losses == ["5 bytes of rank 0's output"]


@pytest.mark.parametrize("seed", range(5))
def test_spooled_output_is_read_once_and_in_order_whenever_moves_and_checkpoints_come(seed, monkeypatch):
    monkeypatch.setattr("ebbtide.runtime.transcript.SPOOL_BYTES", 500)
    draw, store, manifest = random.Random(seed), CheckpointStore(World().blobs, "job"), None
    workers, owners, lines, storing = [Transcript(1, 1), Transcript(1, 2)], [0, 0, 1], [], []
    for now in range(601):
        worker = workers[owners[rank := draw.randrange(3)]]
        lines.append(worker.add(rank, STDOUT, b"%d\n" % now, now).data)
        storing += [(worker, taken)] if (taken := worker.take_for_spool()) else []
        if storing and draw.random() < 0.4:
            spooler, taken = storing.pop(draw.randrange(len(storing)))
            spooler.on_spooled(taken, spool(store.blobs, f"jobs/job/output/{now}", taken))
        if draw.random() < 0.1:
            packed, owners[rank] = worker.pack(rank), 1 - owners[rank]
            worker.forget(rank)
            workers[owners[rank]].unpack(rank, packed)
        if now % 100 == 0:
            _, manifest = store.commit(Draft(now, 1, workers[0].cut() + workers[1].cut(), [], manifest, b"", False))
    assert [one.data for one in read_printed(store, manifest.printed)] == lines


@pytest.mark.parametrize(("saved", "remarks"), [(b"a\n", 1), (b"a\nb\n", 0)])
def test_a_reader_of_saved_output_is_told_if_an_ended_jobs_last_lines_were_not(saved, remarks):
    splicer = Splicer(never_repeats=True)
    splicer.hold([printed(0, b"a\nb\n")])
    lines = [*splicer.saved(printed(0, saved)), *splicer.release(0, everything=True)]
    assert "".join(line.text for line in lines if line.rank is not None) == "a\nb\n"
    assert sum("not saved" in line.text for line in lines) == remarks
    assert b"".join(line.data for line in takewhile(lambda line: line.rank is not None, lines)) == saved


@pytest.mark.parametrize("never_repeats", [False, True])
def test_a_reader_goes_on_after_what_it_has_had(never_repeats):
    def rest(had, *saved):
        splicer = Splicer(never_repeats, after={(0, STDOUT): had})
        return [text.partition(":")[0] for one in saved for text in texts(splicer.saved(one))]

    first, second = printed(0, b"a\nb\nc"), printed(5, b"d\ne\n", attempt=2)
    assert rest((1, 2), first, second) == ["b\n", "cd\ne\n"]
    assert rest((1, 5), first, second) == ["d\ne\n"]
    assert rest((2, 7), first, second) == ["e\n"]
    assert rest((1, 8), first, second) == ["rollback", "d\ne\n"]  # it had output that was not saved
