import os
import subprocess

import pytest

from ebbtide.launcher.time_slices import set_slice, slice_for


def test_a_slice_outlasts_a_spell_of_work_but_stays_short_for_a_rank_that_waits_often():
    assert slice_for(0.003, is_pinned=True) == pytest.approx(0.024)
    assert slice_for(0.0001, is_pinned=True) == 0
    assert (slice_for(0.15, is_pinned=True), slice_for(0.15, is_pinned=False)) == (0.1, 0.02)


def test_a_rank_keeps_its_policy_and_niceness():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as rank:
        os.sched_setscheduler(rank.pid, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, rank.pid, 19)
        set_slice(rank.pid, 0.05)
        assert (os.sched_getscheduler(rank.pid), os.getpriority(os.PRIO_PROCESS, rank.pid)) == (os.SCHED_BATCH, 19)
