"""What the Slurm provider does beyond the providers' contract, against a real Slurm."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import socket
import tempfile
import time
from pathlib import Path

import pytest

from ebbtide.base.tomlfile import ConfigError, from_table
from ebbtide.cloud.provider import CloudError, NoCapacityError, RejectedError, ThrottledError
from ebbtide.cloud.slurm import guest, provider
from ebbtide.cloud.slurm.allocations import Allocation
from ebbtide.cloud.slurm.commands import OF_A_LAUNCHER
from ebbtide.cloud.slurm.folder import SharedFolder
from ebbtide.cloud.slurm.provider import SlurmProvider
from ebbtide.cloud.slurm.scratch import scratch_site
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.protocol.agent_settings import PREEMPTED_FILE, TROUBLE_FILE, Bootstrap
from tests.cloud.local_slurm import local_slurm
from tests.cloud.test_simulated import AUTHORITY, until
from tests.conftest import globbed

IDLE = ("sleep 600",)  # a `setup` with which a machine runs and never boots


@pytest.fixture
def slurm():
    with local_slurm(nodes=1, cpus=2, most_in_array=4) as started:
        yield started


@pytest.fixture
def bootstrap():
    with socket.create_server(("127.0.0.1", 0)) as controller:
        yield Bootstrap([f"127.0.0.1:{controller.getsockname()[1]}"], AUTHORITY.issue("launch-t"))


async def listing_where(ours, holds):
    async def look():
        listing = await ours.instances()
        return holds(listing) and listing

    return await until(look, 90)


async def test_machines_wait_in_the_queue_with_slurms_reason_and_can_be_withdrawn(slurm, bootstrap, monkeypatch):
    for name, value in {"SQUEUE_PARTITION": "urgent", "SCANCEL_PARTITION": "urgent", "SBATCH_WAIT": "1"}.items():
        monkeypatch.setenv(name, value)  # as in a user's shell
    other = slurm.submit("--exclusive", b"--job-name=ours|\xff\nand more".decode(errors="surrogateescape"))
    await until(lambda: slurm.queue() == {other: "RUNNING"})
    ours = SlurmProvider(slurm.spec(setup=IDLE, partition="hidden"), "ours")
    first, second, third = await ours.launch("t", 3, bootstrap)
    await listing_where(ours, lambda listing: any("(Resources)" in one.queued for one in listing))
    assert await ours.terminate([second.id, third.id, other]) == []
    assert slurm.queue() == {other: "RUNNING", first.id: "PENDING"}
    assert await ours.why_ended([second.id, third.id]) == {}, "a withdrawn request has not failed to boot"

    await until(lambda: time.time() > first.launched_at + 1)
    freed_at = int(time.time())
    slurm.run("scancel", other)
    (started,) = await listing_where(ours, lambda listing: not listing[0].queued)
    assert (started.id, started.token) == (first.id, "t") and started.launched_at >= freed_at


async def test_a_request_that_arrives_after_its_launch_was_repeated_is_never_allocated(slurm, bootstrap, monkeypatch):
    late = slurm.folder / "late"
    slurm.stand_in("sbatch", f'cat > {late}.sh; printf "%s\\n" "$@" > {late}.options; exit 1')
    ours = SlurmProvider(slurm.spec(setup=IDLE), "ours")
    with pytest.raises(CloudError):
        await ours.launch("t", 1, bootstrap)
    slurm.stand_in("sbatch")
    (machine,) = await ours.launch("t", 1, bootstrap)
    options = late.with_suffix(".options").read_text().splitlines()
    twin = slurm.run("sbatch", "--parsable", *options, late.with_suffix(".sh")).strip()
    later = slurm.submit()  # it takes the last CPU, which the twin would have had first
    await until(lambda: slurm.queue() == {machine.id: "RUNNING", twin: "PENDING", later: "RUNNING"})

    monkeypatch.setattr(provider, "HELD_S", 1e6)
    assert [one.id for one in await ours.instances()] == [machine.id]
    monkeypatch.setattr(provider, "HELD_S", -1)
    listing = await listing_where(ours, lambda listing: len(listing) == 2)
    assert {one.id: one.token for one in listing} == {machine.id: "t", twin: ""}, "the ledger ends it as an orphan"
    assert [one.id for one in await ours.launch("t", 1, bootstrap)] == [machine.id]
    assert twin not in slurm.queue()


async def test_two_leaders_that_make_one_launch_at_once_get_the_same_machines(slurm, bootstrap):
    both_have_looked = f'[ "$(grep -c sbatch {slurm.folder}/calls)" = 2 ]'
    slurm.stand_in("sbatch", f'until {both_have_looked}; do sleep 0.05; done; exec "$REAL" "$@"')
    leaders = [SlurmProvider(slurm.spec(setup=IDLE), "ours") for _ in range(2)]
    replies = await asyncio.gather(*(leader.launch("t", 3, bootstrap) for leader in leaders))
    assert {one.id for one in replies[0]} == {one.id for one in replies[1]} == slurm.queue().keys()
    assert len(replies[0]) == 3


async def test_a_dead_slurmctld_is_an_error_and_its_successor_has_the_machines(bootstrap):
    with local_slurm(nodes=1, timeout_s=5) as slurm:
        ours = SlurmProvider(slurm.spec(setup=IDLE), "ours")
        (machine,) = await ours.launch("t-1", 1, bootstrap)
        await until(lambda: slurm.queue() == {machine.id: "RUNNING"})
        slurm.daemons["slurmctld"].terminate()
        slurm.daemons.pop("slurmctld").wait()

        def fresh():
            return SlurmProvider(slurm.spec(), "ours")

        calls = fresh().instances(), fresh().terminate([machine.id]), fresh().launch("t-2", 1, bootstrap)
        for outcome in await asyncio.gather(*calls, fresh().why_ended([machine.id]), return_exceptions=True):
            assert isinstance(outcome, CloudError) and "Unable to contact slurm controller" in str(outcome)
            assert not isinstance(outcome, NoCapacityError | ThrottledError | RejectedError)

        async def answers():
            with contextlib.suppress(CloudError):
                return [await fresh().instances()]

        slurm.start("slurmctld")
        assert [one.id for one in (await until(answers))[0]] == [machine.id]


async def test_an_outage_of_the_directory_of_users_is_an_error_though_squeue_succeeds(slurm, monkeypatch):
    assert slurm.run("squeue", "--noheader", "--user=54321") == ""
    monkeypatch.setattr(os, "getuid", lambda: 54321)
    with pytest.raises(CloudError, match="does not know user 54321"):
        await SlurmProvider(slurm.spec(), "ours").instances()


async def test_a_refusal_gives_slurms_words_and_leaves_nothing_behind(slurm, bootstrap):
    mistyped = slurm.spec(partition="mian")
    assert "invalid partition specified: mian" in await mistyped.warning()
    assert await slurm.spec().warning() is None
    with pytest.raises(RejectedError, match="invalid partition specified: mian"):
        await SlurmProvider(mistyped, "ours").launch("t-1", 1, bootstrap)
    with pytest.raises(NoCapacityError, match=r"(?i)job array"):  # so the ledger asks for fewer
        await SlurmProvider(slurm.spec(), "ours").launch("t-2", 5, bootstrap)
    with pytest.raises(RejectedError, match=r"cannot run /nowhere/squeue.*cloud\.slurm\.programs"):
        await SlurmProvider(slurm.spec(programs="/nowhere"), "ours").launch("t-3", 1, bootstrap)
    assert slurm.queue() == {}


async def test_a_failed_line_of_setup_is_named(slurm, bootstrap):
    ours = SlurmProvider(slurm.spec(setup=("true", "echo 'unclosed")), "ours")
    (machine,) = await ours.launch("t", 1, bootstrap)
    why = (await until(lambda: ours.why_ended([machine.id]), 90))[machine.id]
    assert '''on n0: this command of `cloud.slurm.setup` failed: "echo 'unclosed"''' in why


async def test_two_machines_share_a_node_with_just_their_own_and_get_notice_of_the_limit(slurm, bootstrap, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "not-for-slurm")
    monkeypatch.setenv("PMI_RANK", "3")
    odd, scratch = slurm.folder / "it's 100%j $(touch run) `odd`; é", slurm.folder / "scratch"
    setup = f"mkdir -p {scratch}", f"export TMPDIR={scratch} # a remark"
    ours = SlurmProvider(slurm.spec(folder=str(odd), setup=setup, memory="3G", time="30", notice_s=600), "ours")
    # As if they had run for 25 of their 30 minutes.
    earlier = """awk -F'|' -v OFS='|' '{ if ($3 == "RUNNING") { $5 -= 1500; $6 -= 1500 } print }'"""
    slurm.stand_in("squeue", f'"$REAL" "$@" | {earlier}')
    machines = await ours.launch("t", 2, bootstrap)
    await listing_where(ours, lambda listing: [one.enlisted for one in listing] == [True, True])

    for machine in machines:
        (home,) = globbed(scratch, f"*/machines/{machine.id}")
        settings = json.loads((home / "agent.json").read_text())
        assert (settings["slots"], settings["memory_bytes"]) == (1, 3 << 30)
        await until((home / "disk" / PREEMPTED_FILE).exists)
        assert 180 < float((home / "disk" / PREEMPTED_FILE).read_text()) <= 300
        assert f"machine {machine.id} is at" in (odd / "ours" / "logs" / f"{machine.id}.log").read_text()

        shown = slurm.run("scontrol", "--details", "show", "job", machine.id) + slurm.run("squeue", "--format=%all")
        stored = b"".join(file.read_bytes() for file in globbed(slurm.folder, "state/hash.*/*/*")).decode()
        assert "ebbtide.cloud.slurm.guest" in stored
        for secret in "not-for-slurm", *re.findall(r"[\w+/]{40,}", json.dumps(settings["enlistment"]["identity"])):
            assert secret[1:] not in shown + stored
        names = [variable.partition("=")[0] for variable in environment_of_agent(home)]
        assert "TMPDIR" in names and not list(filter(OF_A_LAUNCHER.fullmatch, names))
    assert (odd / "ours" / "launches" / "t.json").stat().st_mode & 0o077 == 0
    assert not globbed(slurm.folder, "*/ours/run")

    await ours.terminate([machine.id for machine in machines])
    await until(lambda: not slurm.queue(), 90)
    assert os.listdir(scratch) == []


async def test_a_machine_that_cannot_ask_when_it_ends_boots_and_says_so(slurm, bootstrap):
    slurm.stand_in("squeue", 'case "$1" in --jobs=*) echo refused >&2; exit 1;; esac; exec "$REAL" "$@"')
    ours = SlurmProvider(slurm.spec(setup=(f"export TMPDIR={slurm.folder}/tmp",)), "ours")
    await ours.launch("t", 1, bootstrap)
    await listing_where(ours, lambda listing: listing[0].enlisted)
    (trouble,) = await until(lambda: globbed(slurm.folder, f"tmp/*/machines/*/disk/{TROUBLE_FILE}"))
    assert trouble.read_text().endswith("squeue fails on its node: refused")


def environment_of_agent(home):
    for process in globbed(Path("/proc"), "[0-9]*"):
        with contextlib.suppress(OSError):
            if str(home / "agent.json").encode() in (process / "cmdline").read_bytes():
                return (process / "environ").read_text().split("\0")


async def test_a_quiet_hour_takes_two_listings_a_minute_and_so_does_an_outage(monkeypatch, tmp_path):
    clock, asked_at = [0.0], []

    async def squeue(*_):
        asked_at.append(clock[0])
        if clock[0] >= 3600:
            raise CloudError("no answer")
        return []

    monkeypatch.setattr(provider, "list_allocations", squeue)
    monkeypatch.setattr(provider, "time", type("Clock", (), {"monotonic": lambda: clock[0], "time": time.time}))
    ours = SlurmProvider(SlurmSpec(folder=str(tmp_path)), "ours")
    await ours.terminate(["1"])
    for clock[0] in range(3, 7200, 3):  # as often as the ledger and the reaper ask
        replies = await asyncio.gather(ours.instances(), ours.frozen(), return_exceptions=True)
        assert all(isinstance(reply, CloudError) == (asked_at[-1] >= 3600) for reply in replies)
    assert asked_at[:5] == [0, 3, 6, 12, 24] and 240 <= len(asked_at) <= 250


def test_old_files_are_removed_unless_their_machines_are_listed(tmp_path):
    folder = SharedFolder(tmp_path)
    assert folder.marked() is None
    for name in "live", "ended":
        folder.write_launch(name, b"")
        folder.mark(name)
        folder.log_file(name).touch()
    for file in tmp_path.glob("*/*"):
        os.utime(file, (0, time.time() - 86400))
    folder.write_launch("new", b"")
    folder.tidy({"live"}, {"live"})
    assert {file.name for file in tmp_path.glob("*/*")} == {"live.json", "live", "live.log", "ended.log", "new.json"}


def test_a_machine_removes_what_a_killed_one_left_on_its_node_and_spares_a_live_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with scratch_site() as live:
        shutil.copytree(live.directory, f"{live.directory}-killed")
        with scratch_site() as new:
            assert set(tmp_path.iterdir()) == {live.directory, new.directory}
    assert os.listdir(tmp_path) == []


def test_a_machine_has_only_the_cpus_and_memory_of_its_allocation():
    given = {"SLURM_CPUS_ON_NODE": "2"}
    assert (guest.own_cpus(given, {9, 8}), guest.own_cpus(given, set(range(64)))) == ([8, 9], None)
    assert guest.own_memory_bytes({**given, "SLURM_MEM_PER_CPU": "1024"}) == 2 << 30
    whole = guest.own_memory_bytes({"SLURM_CPUS_ON_NODE": str(os.cpu_count()), "SLURM_MEM_PER_NODE": "0"})
    assert guest.own_memory_bytes({"SLURM_CPUS_ON_NODE": "1"}) == pytest.approx(whole / os.cpu_count())


@pytest.mark.parametrize(
    ("limit_s", "chosen_s", "notice_s"), [(60, None, 30), (600, None, 120), (3600, None, 360), (86400, 7200, 7200)]
)
def test_the_notice_grows_with_the_time_limit(limit_s, chosen_s, notice_s):
    assert guest.notice_s(limit_s, chosen_s) == notice_s


@pytest.mark.parametrize(
    ("table", "complaint"),
    [
        ({"partition": "main\n#SBATCH --nodes=9"}, "`partition` is 'main\\n#SBATCH"),
        ({"time": "4h"}, 'as in "04:00:00"'),
        ({"time": "4:00"}, 'as in "04:00:00"'),
        ({"memory": "64"}, 'as in "64G"'),
        ({"memory": "1.5 GB"}, 'as in "64G"'),
        ({"options": ["--gres", "gpu:1"]}, 'as "--name=value"'),
        ({"options": ["-N2"]}, "long form"),
        ({"options": ["--job=mine"]}, "which Ebbtide decides"),
        ({"options": ["--mem=4G"]}, "set the key `memory` instead"),
        ({"setup": ["#SBATCH --qos=high"]}, "go in `options`"),
        ({"folder": "$SCRATCH/ebbtide"}, "begins with / or ~/"),
    ],
)
def test_a_mistake_in_the_table_is_named(table, complaint):
    with pytest.raises(ConfigError, match=re.escape(complaint)):
        from_table(table, SlurmSpec)


async def test_a_node_that_has_failed_a_job_is_left_out_unless_the_request_would_then_wait(bootstrap):
    with local_slurm(nodes=3, cpus=1) as slurm:
        ours = SlurmProvider(slurm.spec(setup=IDLE, options=("--exclude=n1",)), "ours")

        async def node_of(token, last):
            (machine,) = await ours.launch(token, 1, bootstrap, last)
            return machine.id, await until(lambda: slurm.queue("%N")[machine.id], 90)

        failed, node = await node_of("t-1", ())
        await ours.terminate([failed])
        await until(lambda: not slurm.queue(), 90)
        assert (node, (await node_of("t-2", [failed]))[1], (await node_of("t-3", [failed]))[1]) == ("n0", "n2", "n0")


@pytest.mark.parametrize(
    ("state", "said"),
    [
        ("PENDING", "(not yet considered)"),
        ("CONFIGURING", "powers up or prepares n0"),
        ("REQUEUE_HOLD", "(REQUEUE_HOLD)"),
        ("NODE_FAIL", "before its script ran"),
        ("FAILED", "may not see"),
    ],
)
def test_a_request_that_has_not_run_is_explained_by_its_state(tmp_path, state, said):
    one = Allocation("t", "1", state, 0, 0, 0, "n0", "None", str(tmp_path))
    assert said in (
        provider._instance(one, set()).queued or SlurmProvider(SlurmSpec(folder=str(tmp_path)), "d")._why_ended(one)
    )
