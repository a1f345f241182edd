"""See journal/bugs/other-secrets-are-shipped.md."""

import pytest

from tests.known_issues.shown import Shown, expect
from tests.programs import test_run

case, cluster, go, job, start = test_run.case, test_run.cluster, test_run.go, test_run.job, test_run.start


@pytest.mark.xfail(strict=True, raises=Shown, reason="a link stands in for a secret that was not shipped")
@pytest.mark.parametrize("script", ["stat -c %s .env", "touch .env; echo 25"])
def test_a_program_that_never_reads_a_secret_runs_as_it_does_here(start, case, script):
    (case / ".env").write_text("DATABASE_PASSWORD=secret\n")
    out = (process := start(script)).communicate(timeout=test_run.PATIENCE_S)[0]
    expect((process.returncode, out) == (0, b"25\n"), f"it exits with {process.returncode}, and has printed {out}")
