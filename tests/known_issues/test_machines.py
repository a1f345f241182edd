"""Known issues of the reaper, the watchdog and `down`."""

import asyncio
import math
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from ebbtide.cloud.reaper import BootTimer, FreezeTimer
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.cluster import shutdown
from tests.cloud.test_ec2 import BOOTSTRAP, ec2, opened  # noqa: F401
from tests.cloud.test_reaper import LAUNCHED_AT, first_overdue, shown
from tests.runtime.test_stall_leaks import after_a_silent_step


@pytest.mark.xfail(reason="only EC2's status check sees a frozen machine, and may take over 90 s", strict=True)
def test_a_machine_that_freezes_on_ec2_ends_within_two_minutes():
    freezes = FreezeTimer(Ec2Spec.frozen_s)
    assert any(freezes.overdue(["m"] if at >= 100 else [], at) for at in range(120))


@pytest.mark.xfail(reason="a mark that is listed late cannot be told from a failed boot", strict=True)
def test_a_healthy_machine_is_spared_with_no_controller_though_its_mark_is_listed_45_s_late():
    assert first_overdue(lambda age: shown(age >= 85 + 45) if age >= 0 else []) is None


@pytest.mark.xfail(reason="with no controller and no record of it, `down` knows only what the cloud lists", strict=True)
def test_down_with_no_controller_ends_or_names_an_unrecorded_machine_that_ec2_lists_late(ec2):  # noqa: F811
    async def launch():
        async with opened(ec2.spec()) as provider:
            await provider.launch("t", 1, BOOTSTRAP)

    asyncio.run(launch())
    ec2.errors["DescribeInstances"] += ["lagging"] * 100
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=100))
    assert shutdown.sweep_machines(cluster) != ([], [])


@pytest.mark.xfail(reason="a first long step cannot be told from an endless loop", strict=True)
def test_a_job_whose_steps_grow_from_5_s_to_200_s_keeps_its_machines_with_no_controller():
    assert after_a_silent_step(5, computes_for_s=5 + 200) > 200


@pytest.mark.xfail(reason="an endless loop cannot be told from one more long step", strict=True)
def test_a_job_with_long_steps_that_loops_for_ever_loses_its_machines_within_two_minutes():
    assert after_a_silent_step(100, computes_for_s=math.inf) < 120


@pytest.mark.xfail(reason="a first long sleep cannot be told from a hang", strict=True)
def test_a_job_that_first_sleeps_for_200_s_keeps_its_machines_with_no_controller():
    assert after_a_silent_step(80, computes_for_s=80) > 200


@pytest.mark.xfail(reason="a firewall looks like a lost host", raises=AssertionError, strict=True)
def test_a_reaper_that_has_never_reached_a_controller_waits_for_no_long_boot():
    reaper = BootTimer(boot_s=300, lag_s=15)
    assert any(reaper.overdue(shown(False), age, LAUNCHED_AT + age) for age in range(120))


@pytest.mark.xfail(reason="nothing of ours runs there after SIGKILL", raises=AssertionError, strict=True)
def test_a_slurm_machine_that_is_killed_leaves_no_files_on_its_node(tmp_path):
    code = "import os\nfrom ebbtide.cloud.slurm.scratch import *\nwith scratch_site(): os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"TMPDIR": str(tmp_path)}, check=False)
    assert not os.listdir(tmp_path)
