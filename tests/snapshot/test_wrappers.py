"""A script that wraps a solver is moved with it, also where there are no namespaces."""

import shutil

import pytest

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
