"""`ebbtide run` does not wait in silence."""

import subprocess
import sys


def test_a_run_that_stays_queued_says_why(start_cluster, tmp_path):
    cluster = start_cluster(cloud={"boot_s": [600, 600]})
    script = "import ebbtide.cli.run as run, ebbtide.cli.main as main; run.EXPLAIN_WAIT_S = 0.5; main.main()"
    command = [sys.executable, "-c", script, "run", "-C", cluster.directory, "-n", "2", "--", "true"]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        try:
            assert any("is queued: it needs 2 slots" in line for line in run.stderr)
        finally:
            run.kill()
