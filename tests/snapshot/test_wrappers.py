"""A script that wraps a solver is moved with it, also where there are no namespaces."""

import os
import shutil

import pytest

from tests.launcher.rig import OFTEN, SEAMS, build, program_spec, run, steps_of, touching, under_mpiexec
from tests.snapshot.hosts import HOSTS
from tests.snapshot.test_python import disturbed

WRAPPER = r"""#!/bin/SHELL -e
here=$(dirname "$(readlink -f "$0")") parent=$PPID
trap 'echo ended' EXIT
solve() { until [ -e "$GATE" ]; do sleep 0.01; done; echo solved; return 3; }
solve > log & solver=$!
sleep 600 & monitor=$!
true & gone=$!
wait $gone
echo ready
while kill -0 $solver 2> /dev/null && [ ! -e "$GATE" ]; do
    ! kill -0 $gone 2> /dev/null || echo it is back
    sh -Cc ': > "$TMPDIR/$$"'
done
[ "$(ps -o ppid= -p $monitor)" -eq $$ ] || echo ps has lost it
pgrep -P $$ -x sleep | grep -qx $monitor || echo pgrep has lost it
wait $solver || echo status $?
timeout 60 cat log | tee copy
kill $monitor
wait $monitor 2> /dev/null || echo status $?
mkdir -p "$here/out/deep" && cd "$here/out/deep" && echo "$0" "$(pwd -P)"
read -r own _ _ above _ < /proc/$$/stat
[ "$own $above" = "$$ $parent" ]
"""


@pytest.mark.parametrize("shell", ["bash", "dash"])
def test_a_wrapper_that_watches_its_children_cannot_tell_that_it_is_moved(host, public, shell):
    assert shutil.which("pgrep")
    (public / shell).write_text(WRAPPER.replace("SHELL", shell))
    start = ["/bin/sh", "-c", f'install {public / shell} run.sh; exec "$PWD/run.sh"']
    expected = "status 3\nsolved\nstatus 143\n/ebbtide-rank/job/run.sh /ebbtide-rank/job/out/deep\nended"
    assert host.run(disturbed, start, shell, 12) == expected


def wrapped(steps=""):
    return ["bash", "-c", f'set -o pipefail; timeout 900 ./seams plain {steps} | tee "log.$PMI_RANK"; echo status $?']


async def run_wrapped(folder, scratch):
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    os.environ["SEAMS_STOP"] = str(stop := scratch / "stop")
    return run(program_spec(wrapped(), 2), folder, OFTEN, touching(stop, 2, 1))[0]


def test_without_namespaces_a_wrapped_mpi_program_gives_what_it_gives_under_mpiexec(tmp_path):
    (folder := tmp_path / "code").mkdir()
    build(SEAMS, folder / "seams")
    found = HOSTS["root_in_docker"].run(run_wrapped, folder, tmp_path)
    assert found.files and found == under_mpiexec(wrapped(steps_of(found)), 2, folder)
