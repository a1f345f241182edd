"""`python -m tests.rank.corpus [PYTEST OPTIONS AND PATHS]` moves and rolls back every black-box job of the tests.

Most of those jobs are written by tests of the greenlet runtime. So this module is also a pytest plug-in, which takes
each job from the helper that would have run it, judges it as processes, and ends the test there.
"""

import collections
import inspect
import os
import sys
from pathlib import Path
from types import CodeType

import pytest

from tests.data import test_files_of_all_blocks as on_cluster
from tests.rank.judge import Verdict, judge
from tests.ranks import moves, test_generated

DEFAULT_PATHS = ["tests/rank/whole_jobs.py", "tests/known_issues", "tests/ranks", "tests/data"]
_FAULTS = ("undisturbed", "stopped", "differs")


def conclude(*verdicts: Verdict):
    worst = max(verdicts, key=lambda verdict: (verdict.word in _FAULTS, verdict.word != "right"))
    raise _Judged(worst)


class _Judged(BaseException):
    """Ends a test."""


def _probe(folder, between=None, inherits=""):
    top = folder.parent if folder.name == "job" else folder
    conclude(judge(folder, "probe.py:Probe", moves.BLOCKS, {}, moves.STEPS, top))


def _habit(tmp_path, target, *all_params, preload=""):
    file, _, name = str(test_generated.HERE / target).rpartition(":")
    folder, entry = Path(file).parent, f"{Path(file).name}:{name}"
    conclude(*(judge(folder, entry, 2, params, 6, tmp_path) for params in all_params[:3]))


def _writer(cluster, folder, kind, how, events):
    file, params = Path(inspect.getfile(kind)), {"until": str(folder / "until"), "how": how}
    conclude(judge(file, f"{file.name}:{kind.__name__}", kind.blocks, params, 12, folder))


def _reaches_a_helper(function, seen) -> bool:
    if function in (_probe, _habit, _writer):
        return True
    if function in seen or not function.__module__.startswith("tests."):
        return False
    seen.add(function)
    codes, names = [function.__code__], set()
    for code in codes:
        codes += [constant for constant in code.co_consts if isinstance(constant, CodeType)]
        names.update(code.co_names)
    near = [function.__globals__.get(name) for name in names]
    near += [vars(one).get(name) for one in near if inspect.ismodule(one) for name in names]
    return any(_reaches_a_helper(one, seen) for one in near if inspect.isfunction(one))


def pytest_configure():
    moves.moved, test_generated.differences, on_cluster.run = _probe, _habit, _writer


def pytest_collection_modifyitems(items):
    def is_wanted(item):
        has_own_cluster = {"client", "cluster", "start_cluster"} & set(item.fixturenames)
        return item.path.name == "whole_jobs.py" or (_reaches_a_helper(item.function, set()) and not has_own_cluster)

    items[:] = filter(is_wanted, items)


class _NoCluster:
    def client(self):
        pytest.skip("it drives a cluster itself")


@pytest.hookimpl(tryfirst=True)
def pytest_fixture_setup(fixturedef, request):
    if fixturedef.argname == "shared_cluster":
        fixturedef.cached_result = _NoCluster(), fixturedef.cache_key(request), None
        return fixturedef.cached_result[0]


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem):
    try:
        return (yield)
    except _Judged as judged:
        (verdict,) = judged.args
    pyfuncitem.user_properties.append(("verdict", list(verdict)))
    assert verdict.word not in _FAULTS, verdict
    return True


_counts = collections.Counter()


def pytest_runtest_logreport(report):
    if report.when == "call" and not report.skipped and "PYTEST_XDIST_WORKER" not in os.environ:
        word, details = dict(report.user_properties).get("verdict", ["not reached", report.longreprtext])
        _counts[word] += 1
        print(f" {word}, {report.duration:.0f} s: {report.nodeid[:150]} {' '.join(details.split())[-350:]}", flush=True)


def pytest_terminal_summary(terminalreporter):
    terminalreporter.line(", ".join(f"{count} {word}" for word, count in _counts.most_common()))


if __name__ == "__main__":
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[2])  # some jobs import others
    paths = [] if any(word.startswith("tests") for word in sys.argv[1:]) else DEFAULT_PATHS
    sys.exit(
        pytest.main(
            [
                "-p",
                "tests.rank.corpus",
                "--runxfail",
                "-q",
                "--tb=line",
                "-rN",
                "--show-capture=no",
                *sys.argv[1:],
                *paths,
            ]
        )
    )
