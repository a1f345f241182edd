"""Chooses the tests of `make test`, and starts real clusters, with boots shortened to a fraction of a second."""

import compileall
import glob
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING, Any, TypeVar

import pytest

if TYPE_CHECKING:
    from ebbtide.client import Client
    from ebbtide.cluster import Cluster

T = TypeVar("T")

# The tests in these folders run state machines, simulations or a few small processes. The others run whole jobs.
QUICK_FOLDERS = {
    "agent",
    "autoscale",
    "control",
    "copies",
    "docs",
    "fabric",
    "load",
    "runtime",
    "scheduler",
    "sim",
    "simulate",
    "transport",
    "workload",
}

# Where `scripts/install-servers` puts etcd and Garage.
os.environ["PATH"] = f"{Path(__file__).parent.parent / '.tools' / 'bin'}{os.pathsep}{os.environ['PATH']}"
# No test may reach a developer's own cluster.
os.environ.pop("EBBTIDE_CLUSTER", None)
# Each script that imports NumPy would otherwise spin for 0.1 s on every core.
os.environ["OPENBLAS_THREAD_TIMEOUT"] = "4"


def pytest_configure() -> None:
    """Compiles the source, as an installation does. Ranks write no bytecode, so each would compile it for itself."""
    compileall.compile_dir(Path(__file__).parent.parent / "src", quiet=2)


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> Generator[None, None, None]:
    """Marks the quick tests before `-m` selects, and orders what it has selected."""
    first_cases = {(item.path, item.originalname): item for item in reversed(items)}
    for item in items:
        if mark := item.get_closest_marker("timeout"):
            assert mark.args[0] + 60 < float(item.config.getini("faulthandler_timeout")), f"{item.name} is ended sooner"
        is_story = item.get_closest_marker("story") and item is first_cases[item.path, item.originalname]
        is_long = item.get_closest_marker("long") or item.get_closest_marker("heavy")
        is_slow = is_long or {"start_cluster", "shared_cluster"} & set(item.fixturenames)
        if is_story or (item.path.parent.name in QUICK_FOLDERS and not is_slow):
            item.add_marker("quick")
    yield
    items[:] = _longest_first(items, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))


def _longest_first(items: list[pytest.Function], processes: int) -> list[pytest.Function]:
    """`--dist worksteal` gives each process an equal stretch of the list. Each stretch begins with some long tests.

    The cases of one test stay together, or all the heaviest clusters would start at once.
    """
    if processes == 1:
        return items
    early = [item for item in items if item.get_closest_marker("long") or item.get_closest_marker("story")]
    others = (item for item in items if item not in early)
    cases = [list(group) for _, group in itertools.groupby(early, lambda item: (item.path, item.originalname))]
    ordered: list[pytest.Function] = []
    for index in range(processes):
        size = (len(items) - len(ordered)) // (processes - index)
        own = list(itertools.chain(*cases[index::processes]))
        ordered += [*own, *itertools.islice(others, max(0, size - len(own)))]
    return [*ordered, *others]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """A test may skip for want of a program on a developer's machine. In CI that would hide it for good."""
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI"):
        report.outcome, report.longrepr = "failed", f"CI must skip nothing: {report.longrepr}"
    return report


@pytest.fixture(scope="session", autouse=True)
def _own_ports() -> None:
    """A stopped service needs its port back, so parallel tests and their commands draw from separate ranges."""
    from ebbtide.base.port_range import PORTS_VARIABLE, USUAL_PORTS

    index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    share = len(USUAL_PORTS) // count
    own = USUAL_PORTS[index % count * share :][:share]
    os.environ[PORTS_VARIABLE] = f"{own[0]}-{own[-1]}"


@pytest.fixture(scope="session", autouse=True)
def _own_temporary_folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Tests kill supervisors, and run jobs that leave temporary files. Its path is short, since sockets lie in it."""
    tmp_path_factory.getbasetemp()
    with (
        tempfile.TemporaryDirectory(prefix="", ignore_cleanup_errors=True) as folder,
        pytest.MonkeyPatch.context() as patch,
    ):
        os.chmod(folder, 0o1777)
        patch.setenv("TMPDIR", folder)
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        patch.setattr(tempfile, "tempdir", folder)
        yield


def quick_cluster(folder: Path, **settings: Any) -> "Cluster":
    """Starts a cluster under `folder`. `settings` are keys of a cluster file, as in `cloud={"quota": 2}`."""
    from ebbtide.base.tomlfile import from_table
    from ebbtide.cluster import ClusterConfig, up

    cloud = {"slots_per_machine": 4, "boot_s": [0.1, 0.3], **settings.pop("cloud", {})}
    settings["tuning"] = {"save_share": 0.008 * settings.get("speed", 1), **settings.get("tuning", {})}  # saves soon
    table = {"directory": str(folder / "cluster"), "history": str(folder / "history"), "cloud": cloud, **settings}
    return up(from_table(table, ClusterConfig))


def eventually(look: Callable[[], T], timeout_s: float = 40.0) -> T:
    """The first true value that `look` returns."""
    deadline = time.monotonic() + timeout_s
    while not (found := look()):
        assert time.monotonic() < deadline, f"still {found!r} after {timeout_s:g} s"
        time.sleep(0.05)
    return found


def worker_pid(client: "Client", job: str) -> int | None:
    """That of a member, if there is one. The loss of a worker that is still leaving costs no rollback."""
    workers = [task for task in client.seats(job) if task.role == "worker"]
    return min(workers, key=lambda task: task.state != "member").pid


def found_under(folder: Path, pattern: str) -> list[Path]:
    """The paths whose last parts match. Unlike `rglob`, this does not fail on a folder that is deleted meanwhile."""
    paths = (Path(parent, name) for parent, folders, files in os.walk(folder) for name in [*folders, *files])
    return [path for path in paths if path.match(pattern)]


def globbed(folder: Path, pattern: str) -> list[Path]:
    """Like `folder.glob(pattern)`, which fails on a folder that is deleted meanwhile."""
    return [folder / name for name in glob.glob(pattern, root_dir=folder, include_hidden=True)]


def copy_of(module: ModuleType, folder: Path) -> str:
    """For a job whose constructor writes files. `submit` builds it where it lies, and other tests ship that folder."""
    (home := folder / "project").mkdir(exist_ok=True)
    return shutil.copy(module.__file__, home)


def run_command(*words: object, cwd: Path, status: int | None = 0) -> subprocess.CompletedProcess[str]:
    """Runs `ebbtide WORDS` as a user would, and insists on its exit status."""
    command = [sys.executable, "-m", "ebbtide", *map(str, words)]
    done = subprocess.run(command, cwd=cwd, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=280)
    assert status in (None, done.returncode), f"exit {done.returncode}\n{done.stdout}\n{done.stderr}"
    return done


def _delete_checkpoints(folder: Path) -> None:
    """They take 100 MB or more for each cluster. The logs stay."""
    for store in [folder / "cluster" / "checkpoints", *globbed(folder, "cluster/services/garage-*/data")]:
        shutil.rmtree(store, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., "Cluster"]]:
    """Starts clusters as `quick_cluster` does. After the test, each must go down leaving nothing."""
    import contextlib

    def start(**settings: Any) -> "Cluster":
        folder = tmp_path_factory.mktemp("cluster")
        clusters.callback(_delete_checkpoints, folder)
        return clusters.enter_context(quick_cluster(folder, **settings))

    with contextlib.ExitStack() as clusters:
        yield start


@pytest.fixture
def cluster(start_cluster: Callable[..., "Cluster"]) -> "Cluster":
    """One test's own cluster, which it may damage."""
    return start_cluster()


@pytest.fixture
def client(cluster: "Cluster") -> Iterator["Client"]:
    with cluster.client() as connected:
        yield connected


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["Cluster"]:
    """One cluster for all the tests of a module, which leave its services alone."""
    with quick_cluster(folder := tmp_path_factory.mktemp("cluster")) as started:
        yield started
    _delete_checkpoints(folder)
