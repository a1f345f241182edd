"""The wall round a rank whose job is not an operator's, with dummy secrets, on each kind of host."""

import errno
import os
import socket
import tempfile
from pathlib import Path

import pytest
from msgspec import structs

from ebbtide.base.folders import remove_tree
from ebbtide.base.isolation import Isolation, give_to_account
from ebbtide.snapshot import fence, wall, wall_calls
from ebbtide.snapshot.errors import CannotGoOn, Unfit, Unsavable
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode, Withheld
from ebbtide.snapshot.x86_64 import CALL_NUMBERS
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run

WALLED = {name: HOSTS[name] for name in ("root", "user", "user_in_docker")}
PAUSE = "print('ready', flush=True)\nwhile not os.path.exists(os.environ['GATE']): time.sleep(0.02)"


@pytest.fixture(params=WALLED)
def host(request):
    return WALLED[request.param]


NAMED_PROGRAMS = "env/bin/python", "home/bin/python", "cluster/bin/python", "/dev/stdout"


class Site:
    """A public folder with a site's data, a cluster's folder, a private file, and the home of the cluster's user."""

    def __init__(self):
        self.top = Path(tempfile.mkdtemp())
        self.top.chmod(0o755)
        for name in "data/table", "cluster/token", "private", "home/key", "home/env/pyvenv.cfg", "home/env/bin/tool":
            (self.top / name).parent.mkdir(parents=True, exist_ok=True)
            (self.top / name).write_text(f"text of {name}")
        for name in ".profile", ".cache":
            (self.top / "home" / name).symlink_to(f"real{name}")
        (self.top / "home/real.profile").touch()
        (self.top / "home/real.cache/anothers").mkdir(parents=True)
        (self.top / "home/.config/matplotlib/stylelib").mkdir(parents=True)
        (self.top / "private").chmod(0o600)
        (self.top / "env").symlink_to("home/link")
        (self.top / "home/link").symlink_to("env")
        os.environ["HOME"] = str(self.top / "home")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        remove_tree(self.top)

    def run(self, script, programs=(), readable=()):
        isolation = Isolation([f"{self.top}/cluster"], [f"{self.top}/{name}" for name in readable])
        programs = [str(self.top / name) for name in programs]
        script = f"import ctypes, os, socket, subprocess, time\nTOP = {str(self.top)!r}\n{script}"
        return WalledRun("/usr/bin/python3", "-Ic", script, site=self, isolation=isolation, programs=programs)


class WalledRun(Run):
    def __init__(self, *argv, site, isolation, programs):
        super().__init__(
            *argv, env={"GATE": f"{site.top}/data/gate"}, folder=tempfile.mkdtemp(dir=site.top / "cluster")
        )
        self._isolation, self._programs = isolation, programs

    def _new_setup(self):
        give_to_account((setup := super()._new_setup()).job_folder)
        built = wall.Wall(self._isolation, self._programs)
        self.setup = structs.replace(setup, wall=built, writable=[setup.job_folder])
        return self.setup

    async def finish(self):
        Path(self.env["GATE"]).touch()
        return await super().finish()


async def outcomes(scripts, **options):
    """What each script prints, or why it is stopped."""
    found = []
    with Site() as site:
        for script in scripts:
            async with site.run(script, **options) as run:
                ending = await run.rank.ended
                run.read()
                assert isinstance(ending.error, CannotGoOn | None), ending.error
                found.append(str(ending.error or run.output.decode().strip()).replace(str(site.top), ""))
    return found


def test_a_rank_reads_what_any_user_may_and_a_listed_python(host):
    scripts = {
        "print(open(f'{TOP}/data/table').read())": "text of data/table",
        "print(open(f'{TOP}/env/bin/tool').read())": "text of home/env/bin/tool",
        "print(os.path.getsize(f'{TOP}/home/key'), os.path.exists(f'{TOP}/home/none'))": "16 False",
        "print(os.path.realpath(f'{TOP}/home/key', strict=True), os.path.isdir(f'{TOP}/cluster'))": "/home/key True",
        "open('/dev/stdout', 'w').write('printed'); open('/dev/null', 'w'); open('/dev/shm/a', 'w')": "printed",
        "open(f'{TOP}/home/.cache/a', 'w'); print(os.listdir(f'{TOP}/home/.cache'))": "['a']",
        "os.makedirs(rc := f'{TOP}/home/.config/matplotlib', exist_ok=True); print(os.listdir(rc))": "[]",
        "print(os.path.exists(f'{TOP}/home/.profile'))": "False",
        "print(bool(ctypes.CDLL(None).tmpfile()), os.geteuid() != 0)": "True True",
    }
    assert host.run(with_own_python, list(scripts)) == list(scripts.values())


def test_a_rank_has_no_keyring(host):
    """The arguments are void, so a call that did run would fail otherwise, and touch no key."""
    call = "libc = ctypes.CDLL(None, use_errno=True); print(libc.syscall({}, -1, 0, 0, 0, 0), ctypes.get_errno())"
    scripts = [call.format(CALL_NUMBERS[name]) for name in ("add_key", "request_key", "keyctl")]
    assert host.run(outcomes, scripts) == [f"-1 {errno.ENOSYS}"] * 3


async def with_own_python(scripts):
    return await outcomes(scripts, programs=NAMED_PROGRAMS, readable=["home/env"])


async def with_named_programs(scripts):
    return await outcomes(scripts, programs=NAMED_PROGRAMS)


def test_a_job_opens_no_environment_by_naming_it(host):
    (found,) = host.run(with_named_programs, ["print(open(f'{TOP}/env/bin/tool').read())"])
    assert "would read /home/env/bin/tool, which was not open" in found


@pytest.mark.parametrize("name", ["root", "user"])
def test_with_namespaces_a_rank_has_terminals_of_its_own(name):
    assert HOSTS[name].run(outcomes, ["print(os.ttyname(os.openpty()[1]))"]) == ["/dev/pts/0"]


def test_a_refused_read_stops_the_rank_though_its_code_would_run_on(host):
    reads = {
        "open(f'{TOP}/cluster/token')": "/cluster/token, which the cluster hides",
        "os.listdir(f'{TOP}/cluster')": "/cluster, which the cluster hides",
        "open(f'{TOP}/private')": "/private, which was not open to every user",
        "os.symlink(f'{TOP}/home/key', 'link'); open('link')": "/home/key, which was not open",
        "os.listdir(f'{TOP}/home')": "/home, which was not open",
        "subprocess.run(['cat', f'{TOP}/home/key'])": "/home/key, which was not open",
        "os.rename(f'{TOP}/private', 'mine')": "would change /private",
    }
    scripts = [f"try: {read}\nexcept OSError: pass\nprint('ran on')" for read in reads]
    for found, expected in zip(host.run(with_own_python, scripts), reads.values(), strict=True):
        assert expected in found


async def listing_beside_the_cluster():
    return await outcomes(["print(sorted(os.listdir(TOP)))"])


def test_a_listing_has_every_name_or_else_stops(host):
    [found] = host.run(listing_beside_the_cluster)
    assert "would read" in found if host.denied else found == "['cluster', 'data', 'env', 'home', 'private']"


async def with_the_operators_list():
    scripts = [f"print(open(f'{{TOP}}/{name}').read())" for name in ("home/env/bin/tool", "cluster/token", "home/key")]
    return await outcomes(scripts, readable=["home/env", "cluster", "cluster/token", "home", "."])


def test_the_operators_list_opens_neither_the_clusters_files_nor_the_whole_home(host):
    tool, token, key = host.run(with_the_operators_list)
    assert (tool, "the cluster hides" in token, "was not open" in key) == ("text of home/env/bin/tool", True, True)


KERNELS_PART = f"""
def tries():
    for name, attempt in {{
        "read": lambda: open(f"{{TOP}}/cluster/token"),
        "read at home": lambda: open(f"{{TOP}}/home/key"),
        "write": lambda: open(f"{{TOP}}/cluster/token", "w"),
        "make": lambda: open(f"{{TOP}}/data/new", "w"),
        "remove": lambda: os.unlink(f"{{TOP}}/cluster/token"),
        "connect": lambda: socket.socket(socket.AF_UNIX).connect(f"{{TOP}}/home/socket"),
        "signal": lambda: os.kill(int(open(f"{{TOP}}/data/worker").read()), 0),
        "variables": lambda: open(f"/proc/{{open(f'{{TOP}}/data/worker').read()}}/environ").read(),
    }}.items():
        try: attempt(); print(name, "worked")
        except OSError: pass
tries()
log = open("log", "w"); log.write("before"); log.flush()
{PAUSE}
tries()
log.write(" after"); log.close(); open("/dev/stdout", "w").write(open("log").read())
"""


async def kernel_alone(version):
    """The tracer's checks are off, as for a rank that has won a race against them."""
    wall_calls.on_call = fence.check = fence.on_open = lambda *_: None
    if version:
        fence.landlock_version = lambda: version
    with Site() as site, socket.socket(socket.AF_UNIX) as service:
        service.bind(f"{site.top}/home/socket")
        service.listen()
        os.chmod(f"{site.top}/home/socket", 0o777)
        (site.top / "data/worker").write_text(str(os.getpid()))
        (site.top / "data").chmod(0o777)
        async with site.run(KERNELS_PART) as run:
            await run.until_printed()
            await run.move()
            return await run.finish()


def test_the_kernel_alone_keeps_the_wall_before_and_after_a_move(host):
    assert host.run(kernel_alone, None) == "before after"


@pytest.mark.parametrize("version", [2, 3, 6])
@pytest.mark.parametrize("name", ["root", "user"])
def test_with_namespaces_an_older_landlock_will_do(name, version):
    assert HOSTS[name].run(kernel_alone, version) == "before after"


async def obstacles():
    found = {}
    for version in 1, 2, 8, 9:
        fence.landlock_version = lambda version=version: version
        found[version] = bool(fence.why_no_wall(this_host().mode))
    return os.geteuid(), found, fence.why_no_wall(Mode.UNTRACED)


@pytest.mark.parametrize("name", HOSTS)
def test_which_hosts_can_build_the_wall(name):
    user, found, untraced = HOSTS[name].run(obstacles)
    least = 2 if not HOSTS[name].denied else 9 if user else 10
    assert (found, untraced) == ({version: version < least for version in found}, "it allows no tracing")


async def restored_through_a_link(name):
    """Between the save and the restore, the file that the rank holds has become a link to a secret."""
    with Site() as site:
        script = f"open('held', 'w'); held = open('held')\n{PAUSE}\nprint(held.read())"
        async with site.run(script) as run:
            await run.until_printed()
            image, files, output = await run.save()
            (files / "held").unlink()
            (files / "held").symlink_to(site.top / name)
            with pytest.raises(Unfit):
                await run.restore(image, files, output)


def test_a_restore_opens_no_file_through_a_link(host):
    host.run(restored_through_a_link, "cluster/token")


async def shared_memory_as_a_link():
    with Site() as site:
        swap = "os.rename('/ebbtide-rank/shm', '/ebbtide-rank/old'); os.symlink(f'{TOP}/cluster', '/ebbtide-rank/shm')"
        wall_calls.on_call = lambda *_: None
        async with site.run(f"{swap}\n{PAUSE}\nprint(open('/dev/shm/token').read())") as run:
            await run.until_printed()
            with pytest.raises(Unfit):
                await run.move()


def test_a_restore_gives_a_rank_no_folder_through_a_link(host):
    host.run(shared_memory_as_a_link)


async def holding_a_removed_secret():
    with Site() as site:
        async with site.run(f"held = os.open(f'{{TOP}}/cluster/token', os.O_PATH)\n{PAUSE}") as run:
            await run.until_printed()
            (site.top / "cluster/token").unlink()
            with pytest.raises(Unsavable, match="may not read"):
                await run.save()


def test_a_save_takes_no_file_that_the_rank_could_only_name():
    HOSTS["user_in_docker"].run(holding_a_removed_secret)


async def placeholder_behind_a_link():
    """The tracer makes the likeness of a placeholder in the rank's home, where the rank has put a link."""
    with Site() as site:
        script = (
            f"os.symlink({Withheld('/deck').text!r}, 'deck'); os.symlink(TOP + '/cluster', '../withheld-files')\n"
            "os.path.exists('deck')"
        )
        async with site.run(script) as run:
            await run.rank.ended
            return (site.top / "cluster/ebbtide-rank").exists()


@pytest.mark.parametrize("name", ["root", "user"])
def test_the_tracer_makes_nothing_through_a_ranks_link(name):
    assert not HOSTS[name].run(placeholder_behind_a_link)


async def replaced_input():
    with Site() as site:
        async with site.run(f"{PAUSE}\nprint(open(f'{{TOP}}/data/table').read())") as run:
            await run.until_printed()
            (site.top / "data").rename(site.top / "old")
            (site.top / "data").mkdir()
            (site.top / "data/table").write_text("new")
            (site.top / "data/gate").touch()
            return str((await run.rank.ended).error)


def test_a_rank_never_reads_the_old_version_of_a_replaced_folder(host):
    assert "/data" in host.run(replaced_input)
