"""The cluster under load, and the record of all that its clients send and get back."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import threading
import traceback
from pathlib import Path
from time import time as now

import msgspec

from ebbtide.client import Client
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cluster.cluster import attach
from tests.load.record import ENDED

HERE = Path(__file__).resolve().parent
PEOPLE = {"user1": ["--role", "user"], "user2": ["--max-cores", "6"], "wall": ["--role", "viewer"]}


def files_in(folder):
    found = {}
    for path in (path for path in folder.rglob("*") if ".ebbtide-notes" not in path.parts):
        with contextlib.suppress(OSError):  # a folder, or a file that a sync has just removed
            found[str(path.relative_to(folder))] = "" if path.name == "braid" else path.read_text(errors="replace")
    return found


class Proxies:
    """TCP relays on loopback. While a relay's name is in `held` its bytes wait, as in a partition."""

    def __init__(self):
        self.held, self.loop = set(), asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add(self, name, address):
        head, _, port = address.rpartition(":")

        async def wait():
            while name in self.held:
                await asyncio.sleep(0.05)

        async def pump(reader, writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 18):
                    await wait()
                    writer.write(data)
                    await writer.drain()
            await wait()
            writer.close()

        async def serve(reader, writer):
            await wait()
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(port))
            except OSError:
                return writer.close()
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", 0), self.loop).result()
        return f"{head}:{server.sockets[0].getsockname()[1]}"


class Run:
    def __init__(self, args):
        self.args, self.out = args, Path(args.out).resolve()
        (self.out / "unsaved").mkdir(parents=True)
        self.file, self.lock = (self.out / "record.jsonl").open("w"), threading.Lock()
        self.stop, self.calm = threading.Event(), threading.Event()
        self.jobs, self.seen, self.posts = [], {}, []
        self.programs, self.children, self.helpers = {}, [], []
        self.numbers, self.followers, self.given_up = itertools.count(1), threading.Semaphore(args.followers), False
        self.turns, self.claims, self.leaderless = threading.Condition(), [], {}  # for `Nemesis`
        self.proxies = Proxies() if "cuts" in args.faults else None

    def note(self, kind, **facts):
        line = json.dumps({"kind": kind, "at": now(), **facts})
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()

    def cli(self, *words, timeout=400):
        return subprocess.run(["ebbtide", *words], cwd=self.out, capture_output=True, text=True, timeout=timeout)

    def up(self):
        args = self.args
        offers = [
            f"type = 'large'\nspot = true\nprice = {0.3 * args.slots}",
            f"type = 'small'\nspot = true\nslots = {(small := max(1, args.slots - 1))}\nprice = {0.33 * small}",
            f"type = 'large'\nprice = {args.slots}",
        ]
        (self.out / "cluster.toml").write_text(
            f"replicated = {str(args.replicated).lower()}\nspeed = {args.speed}\nhistory = 'history'\n"
            f"[controllers]\ncount = {args.controllers or (3 if args.replicated else 1)}\n"
            f"[cloud]\nslots_per_machine = {args.slots}\nquota = {args.quota}\nboot_s = [{args.boot}]\n"
            + "".join(f"[[cloud.offers]]\n{offer}\n" for offer in offers if "waves" in args.faults)
            + f"[pool]\nadmit_by_load = {str(args.admit_by_load).lower()}\n[isolation]\nwritable = ['unsaved']\n"
            + ("[stores]\nshared = ''\n" if args.private else "")
            + f"[tuning]\nsave_share = {args.save_share * args.speed}\n{args.tuning}\n".replace(";", "\n")
        )
        done = self.cli("configure" if self.proxies else "up", "cluster.toml")
        assert done.returncode == 0, done.stderr
        self.cluster = attach(self.out / ".ebbtide")
        if self.proxies:
            self.reroute()
            self.cluster.start()
        access = json.loads((self.out / ".ebbtide/client.json").read_text())
        self.addresses, self.files = (
            [a.removeprefix("http://") for a in access["addresses"]],
            {"operator": self.out / ".ebbtide/client.json"},
        )
        for name, words in PEOPLE.items():
            assert (done := self.cli("users", "add", name, *words)).returncode == 0, done.stderr
            self.files[name] = self.out / f"{name}.client.json"
        self.tokens = {name: json.loads(path.read_text())["token"] for name, path in self.files.items()}
        self.clients = {name: Client.connect(path, patience_s=45) for name, path in self.files.items()}
        (self.out / "code").mkdir()
        self.code = shutil.copy(HERE / "weave.py", self.out / "code")
        self.templates = {
            name: msgspec.to_builtins(prepare(JobConfig(f"{self.code}:{name}")), enc_hook=str)
            for name in ("Weave", "Plain")
        }
        for kind, compiler in (("mpich", "mpicc.mpich"), ("openmpi", "mpicc.openmpi")):
            if kind in args.mpi:
                subprocess.run([compiler, "-w", "-O1", "-o", self.out / f"braid-{kind}", HERE / "braid.c"], check=True)
        self.note("begin", args=vars(args))

    def beside(self, work, *given):
        def guarded():
            try:
                work(*given)
            except Exception:
                self.note("harness", error=traceback.format_exc())

        self.helpers.append(thread := threading.Thread(target=guarded, daemon=True))
        thread.start()

    def spawn(self, who, words, folder, stdin=subprocess.DEVNULL, **variables):
        variables |= {"EBBTIDE_CLUSTER": str(self.files[who]), "XDG_STATE_HOME": str(self.out / "state")}
        child = subprocess.Popen(
            ["ebbtide", *map(str, words)],
            cwd=folder,
            env=os.environ | variables,
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
        )
        self.children.append(child)
        return child

    def unfinished(self):
        return sum(self.seen.get(j, {}).get("state") not in ENDED for j in self.jobs)

    def reroute(self):
        """Puts a relay between each controller and its stores and the cloud. Links to machines admit no relay."""
        paths = [service.folder / "settings.json" for service in self.cluster.services("controller")]
        every = [json.loads(path.read_text()) for path in paths]
        blobs = [self.proxies.add(f"s3-{n}", a) for n, a in enumerate(every[0]["blobs"].get("endpoints", []))]
        for path, one in zip(paths, every, strict=True):
            one["provider"]["url"] = self.proxies.add(f"{one['name']}/cloud", one["provider"]["url"])
            if self.args.replicated:
                ends = one["records"]["endpoints"]
                one["records"]["endpoints"] = [self.proxies.add(f"{one['name']}/records", a) for a in ends]
                one["blobs"]["endpoints"] = blobs
            path.write_text(json.dumps(one))

    def cloud(self, call):
        async def go():
            cloud = SimulatedProvider(self.cluster.provider, self.cluster.name)
            try:
                return await call(cloud)
            finally:
                await cloud.close()

        return asyncio.run(go())
