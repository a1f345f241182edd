"""A job that runs for very many periods of the cost report."""

from unittest import mock

import pytest

from ebbtide.control.core.records import TasksRecord, encode
from ebbtide.control.core.tasks import TaskSet
from ebbtide.store.records import MAX_STEP_BYTES

START, HOUR, HOURS = 1_800_000_000, 3600, 240
SPAN_S = 256  # ten days in at most 5,000 spans


def test_a_jobs_record_fits_one_write_however_long_it_runs_and_its_cost_stays_true():
    tasks = TaskSet("job", 1, TasksRecord(), mock.Mock(), mock.Mock(), mock.Mock(), lambda at: (int(at), int(at) + 1))
    tasks.charge_borrowed(START, 0.0)
    tasks.slots = 1.3
    for hour in range(0, HOURS + 1, 6):
        tasks.mark_baseline(START + hour * HOUR, hour * HOUR / 2)
        tasks.charge_borrowed(START + hour * HOUR, 0.0)
    record, end = tasks.record, START + HOURS * HOUR
    assert len(encode(record)) < MAX_STEP_BYTES
    assert sum(record.slot_s.values()) == pytest.approx(1.3 * HOURS * HOUR)
    assert [record.slot_s[at] for at in range(end - HOUR, end)] == pytest.approx([1.3] * HOUR)
    first_day_s = sum(seconds for at, seconds in record.slot_s.items() if at < START + 24 * HOUR)
    assert first_day_s == pytest.approx(1.3 * 24 * HOUR, rel=0.01)
    assert all(
        before_s == pytest.approx((at - START) / 2, abs=SPAN_S / 2) for at, before_s in record.baseline_before.items()
    )


def test_a_joined_span_keeps_each_mark_exactly_and_moves_it_only_back_to_its_start():
    tasks = TaskSet("job", 1, TasksRecord(), mock.Mock(), mock.Mock(), mock.Mock(), lambda at: (int(at), int(at) + 1))
    tasks.charge_borrowed(START, 0.0)
    tasks.slots = 1.3
    marks = {START + hour * HOUR: hour * HOUR / 2 for hour in range(0, HOURS + 1, 6)}
    for at, before_s in marks.items():
        tasks.mark_baseline(at, before_s)
        tasks.charge_borrowed(at, 0.0)
    kept = tasks.record.baseline_before
    assert list(kept.values()) == list(marks.values())
    assert all(at - at % SPAN_S <= kept_at <= at for at, kept_at in zip(marks, kept, strict=True))
    assert max(kept) == max(marks)
