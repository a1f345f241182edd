"""The local launcher, and `ebbtide check` for programs."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from ebbtide.base import linux
from tests.agent.rig import is_running
from tests.conftest import eventually, globbed, run_command
from tests.launcher.rig import OFTEN, python_spec, run, touching

HERE = Path(__file__).parent


def test_ranks_still_share_their_libraries_memory_after_a_checkpoint():
    assert run(python_spec("jobs.py:Weighed", 3, 1, iterations=2), HERE)[0].result < 0.85


def test_a_job_that_is_saved_without_images_gives_its_undisturbed_answer(stop):
    outcome, _ = run(python_spec("jobs.py:StateOnly", 3, stop=str(stop)), HERE, OFTEN, touching(stop, 1, 1))
    assert outcome == run(python_spec("jobs.py:StateOnly", 3, iterations=outcome.result[0]), HERE)[0]


def test_nothing_outlives_a_caller_that_is_killed(seams, stop, tmp_path):
    code = f"from tests.launcher.rig import *; run(program_spec(['./seams', 'plain'], 2), {str(seams)!r})"
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([sys.executable, "-c", code], cwd=HERE.parents[1], env=environment) as caller:
        eventually(lambda: len(globbed(tmp_path, "*/machines/*/disk/process-*/home-*")) == 2)
        family = list(linux.with_descendants(caller.pid))
        caller.send_signal(signal.SIGKILL)
    eventually(lambda: not any(map(is_running, family)) and not os.listdir(tmp_path))


def check(seams, folder, script, status, options=()):
    shutil.copy(seams / "seams", folder)
    done = run_command("check", "--json", *options, "-n", 2, "--", "sh", "-c", script, cwd=folder, status=status)
    assert os.listdir(folder) == ["seams"]
    return json.loads(done.stdout)


def test_check_passes_a_program_that_moves_and_sets_aside_what_varies_by_itself(seams, tmp_path):
    report = check(seams, tmp_path, "date +%s%N; exec ./seams async_io 150", status=0)
    assert report["summary"].startswith("The program can be moved") and report["moves"]
    assert report["varying"] == [f"line 1 of rank {rank}'s standard output" for rank in range(2)]


def test_check_fails_on_a_file_that_varies_by_itself_unless_that_is_named(seams, tmp_path):
    script = "date +%s%N > time-$PMI_RANK; exec ./seams plain 150"
    assert "name it: --varies time-1" in check(seams, tmp_path, script, 1, ["--varies", "time-0"])["summary"]
    assert check(seams, tmp_path, script, 0, ["--varies", "time-*"])["ok"]


def test_check_names_what_a_move_changes(seams, tmp_path):
    same_pipe = 'a=$(readlink /proc/$$/fd/0); ./seams plain 150; [ "$a" = "$(readlink /proc/$$/fd/0)" ]; echo $?'
    report = check(seams, tmp_path, same_pipe, status=1)
    assert report["differences"][0].endswith("standard output: '1' in place of '0'")
