"""Runs jobs of the corpus as plain processes and on a cluster that disturbs them, and compares all that they leave."""

import contextlib
import gzip
import importlib
import json
import os
import re
import shutil
import signal
import socket
import sqlite3
import tempfile
import time
from collections import defaultdict
from fnmatch import fnmatchcase
from pathlib import Path
from subprocess import DEVNULL
from typing import Literal, NamedTuple

from ebbtide.job.api import JobError
from ebbtide.job.params import same
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.rank.local import LocalRanks
from ebbtide.store.files import ABOVE
from tests.corpus import company, traits
from tests.corpus.writing import HABITS

for _file in sorted(Path(__file__).with_name("habits").glob("*.py")):
    importlib.import_module(f"tests.corpus.habits.{_file.stem}")

WAIT_S = 120
_PART = re.compile(r"\.rank-\d+")  # in the name of one rank's part of a common file


class Verdict(NamedTuple):
    """A job is `unmoved` if its snapshots were refused by name, and it ran on to the right answer.

    It has `stopped by name` if it lacked a flag, named that, and gave the right answer once it was resumed with one.
    """

    word: Literal["right", "unmoved", "stopped by name", "needs no flag", "differs", "stopped", "fails undisturbed"]
    details: str = ""

    @property
    def is_good(self):
        return self.word in ("right", "stopped by name")


def companies(names, site, size=16):
    """Jobs go together if the cluster should treat them alike."""
    alike = defaultdict(list)
    for name in names:
        alike[traits.group_of(name, site)].append(name)
    return [group[first : first + size] for group in alike.values() for first in range(0, len(group), size)]


def _files_under(folder):
    """Contents by name. The ranks' parts of a common file are joined."""
    found = defaultdict(bytes)
    for path in sorted(folder.rglob("*")):
        if path.is_file() and "__pycache__" not in path.parts:
            read = gzip.decompress if path.suffix == ".gz" else bytes  # whose head has the time
            found[_PART.sub("", str(path.relative_to(folder)))] += read(path.read_bytes())
    return found


class Trial:
    """The files of one company, and its two runs. Each run returns, for each member, all that it has left."""

    def __init__(self, names, top):
        self.names, self.top, self.shipped = names, top, top / "shipped"
        self.elsewhere = [top / "elsewhere" / str(member) for member in range(len(names))]
        sizes = []
        for name, place in zip(names, self.elsewhere, strict=True):
            (folder := place / "job").mkdir(parents=True)
            HABITS[name](folder)
            sizes.append(json.loads((folder / "plan.json").read_text())["size"])
            shutil.move(folder, self.shipped / place.name)
        shutil.copy(company.__file__, self.shipped)
        shutil.copytree(top / "elsewhere", top / "original")
        # Workers hold runs of blocks. So each member has blocks on several, and some of them go at every resize.
        seats = [(member, index) for member, size in enumerate(sizes) for index in range(size)]
        self.seats = sorted(seats, key=lambda seat: (seat[1] + 0.5) / sizes[seat[0]])
        self.target = f"{self.shipped}/company.py:Company"
        self.params = {"seats": self.seats, "elsewhere": list(map(str, self.elsewhere))}

    def blamed_in(self, error):
        named = re.search(r"(?:block|rank) (\d+)", error)
        return named and self.names[self.seats[int(named[1])][0]]

    def run_plainly(self):
        folder = shutil.copytree(self.shipped, self.top / "plain")
        (printed := self.top / "printed").mkdir()
        params = self.params | {"printed": str(printed)}
        spec = JobSpec("plain", "company.py:Company", params, len(self.seats), Limits(1, 1, 1), "fixed")
        with LocalRanks(spec.blocks, DEVNULL) as ranks:
            for end in ranks.ends:
                end.start(spec, str(folder), ranks.shared_folder)
            ranks.wait()
            ranks.setup()
            iteration = 0
            while not ranks.step(iteration):
                iteration += 1
            outcome = ranks.finish(iteration + 1)
        streams = {tuple(map(int, path.name.split("."))): path.read_bytes() for path in printed.iterdir()}
        left = self._by_member(outcome.result, outcome.states, outcome.outputs, streams, folder, self.top)
        shutil.rmtree(self.top / "elsewhere")
        shutil.copytree(self.top / "original", self.top / "elsewhere")
        return left

    def is_elsewhere_unchanged(self):
        return _files_under(self.top / "elsewhere") == _files_under(self.top / "original")

    def fetch(self, client, job, owns_elsewhere):
        streams = defaultdict(bytes)
        for line in client.logs(job):
            streams[line.rank, line.stream] += line.data
        states = [client.state(job, block) for block in range(len(self.seats))]
        fetched = self.top / "fetched"
        if client.files(job):
            client.save_files(job, fetched)
        above = fetched / ABOVE if owns_elsewhere else self.top
        return self._by_member(client.result(job), states, client.outputs(job), streams, fetched, above)

    def _by_member(self, results, states, outputs, streams, folder, above):
        left = [{"emitted": []} for _ in self.names]
        for block, (member, index) in enumerate(self.seats):
            left[member].setdefault("result", results[block])
            left[member][f"state {index}"] = states[block]
            left[member][f"stdout {index}"] = streams.get((block, 1), b"")
            left[member][f"stderr {index}"] = streams.get((block, 2), b"")
        for _, block, (iteration, value) in outputs:
            member, index = self.seats[block]
            left[member]["emitted"].append((iteration, index, value))
        places = {"file": (folder, self.shipped), "elsewhere": (above / "elsewhere", self.top / "original")}
        for member, things in enumerate(left):
            for kind, (now, before) in places.items():
                written = _files_under(now / str(member)).items() - _files_under(before / str(member)).items()
                things |= {f"{kind} {name}": contents for name, contents in written}
        return left


class _RefusedError(Exception):
    pass


class Disturber:
    """Takes one job through a checkpoint, a killed worker, a shrink, a suspension and a growth, with work between."""

    def __init__(self, client, trial, meanwhile, flags):
        self._client, self._trial, self._meanwhile, self._flags = client, trial, meanwhile, flags
        self._gates, self._workers = trial.top / "gates", min(3, len(trial.seats))

    def run(self):
        """Returns the job once it has run to its end, and why it could not be disturbed, if it could not."""
        self._gates.mkdir()
        with socket.socket(type=socket.SOCK_DGRAM) as self._news:
            self._news.bind(("127.0.0.1", 0))
            params = self._trial.params | {"gates": str(self._gates), "port": self._news.getsockname()[1]}
            options = {"own": self._trial.elsewhere * self._flags.own, "folders": self._flags.folders}
            self._job = self._client.submit(
                self._trial.target, params, workers=self._workers, policy="fixed", **options
            ).id
            refusal = None
            try:
                self._disturb()
            except _RefusedError as error:
                refusal = str(error)
            for phase in range(company.PHASES + 1):
                (self._gates / str(phase)).touch()
            self._await("its end", lambda status: status.state == "completed", may_be_refused=False)
        return self._job, refusal

    def _disturb(self):
        client, job = self._client, self._job
        self._work(1)
        self._await("a checkpoint", lambda status: status.saved is not None)
        self._work(2)
        attempt = client.job(job).term
        os.kill(max(task.pid for task in client.seats(job) if task.role == "worker" and task.pid), signal.SIGKILL)
        self._await("a rollback", lambda status: status.term > attempt)
        self._work(3)
        self._resize(1)
        self._work(4)
        client.suspend(job)
        self._await("the suspension", lambda status: status.state == "suspended")
        self._meanwhile()
        client.resume(job)
        self._work(5)
        self._resize(self._workers)

    def _work(self, phase):
        def is_done(_):
            with contextlib.suppress(BlockingIOError):
                while self._news.recv(1, socket.MSG_DONTWAIT)[0] != phase:
                    pass
                return True

        (self._gates / str(phase)).touch()
        self._await(f"phase {phase}", is_done)

    def _resize(self, workers):
        def has_moved(_):
            return any(one.to_workers == workers and one.moved_blocks for one in self._client.resizes(self._job)[seen:])

        seen = len(self._client.resizes(self._job))
        self._client.scale(self._job, workers)
        self._await(f"a move to {workers} workers", has_moved)

    def _await(self, what, is_there, may_be_refused=True):
        deadline = time.monotonic() + WAIT_S
        while not is_there(status := self._client.job(self._job)):
            if status.state == "failed":
                raise JobError(status.error)
            if status.save_trouble and may_be_refused and "waits for its turn" not in status.save_trouble:
                raise _RefusedError(status.save_trouble)
            if time.monotonic() > deadline:
                self._client.cancel(self._job)
                raise JobError(f"it never got to {what}: {status.state}, {status.reason}")
            time.sleep(0.1)


def _rows(contents):
    if not contents.startswith(b"SQLite format 3"):
        return sorted(contents.splitlines())
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.deserialize(contents)
        return sorted(database.iterdump())


def difference(name, plain, disturbed):
    for thing in sorted(plain | disturbed):
        right, found = plain.get(thing), disturbed.get(thing)
        if traits.has(name, traits.RETURNS_WHAT_IT_EMITS) and thing in ("emitted", "result"):
            right, found = disturbed["result"], disturbed["emitted"]
        elif any(fnmatchcase(thing, pattern) for pattern in traits.listed(name, traits.VARIES)):
            continue
        elif right and found and any(fnmatchcase(thing, one) for one in traits.listed(name, traits.IN_ANY_ORDER)):
            right, found = _rows(right), _rows(found)
        if not same(right, found):
            return f"{thing} is {found!r:.400}, and not {right!r:.400}"
    return None


def _verdict(name, plain, disturbed, refusal):
    if found := difference(name, plain, disturbed):
        return Verdict("differs", found)
    return Verdict("unmoved", refusal) if refusal else Verdict("right")


def _judge_together(client, names, meanwhile, flags):
    """A verdict for each job, and None. Or the verdict of a company that has stopped, and the job that it names."""
    with tempfile.TemporaryDirectory() as top:
        trial = Trial(names, Path(top))
        try:
            plain = trial.run_plainly()
        except JobError as error:
            return Verdict("fails undisturbed", str(error)), trial.blamed_in(str(error))
        try:
            job, refusal = Disturber(client, trial, meanwhile, flags).run()
        except JobError as error:
            return Verdict("stopped", str(error)), trial.blamed_in(str(error))
        if not trial.is_elsewhere_unchanged():
            return Verdict("differs", "the user's own files outside the directory have changed"), None
        left = zip(names, plain, trial.fetch(client, job, flags.own), strict=True)
        client.delete(job)
    return {member[0]: _verdict(*member, refusal) for member in left}, None


def judge(client, names, flags, meanwhile=lambda: None):
    """A verdict for each job. `meanwhile` is called while they are suspended.

    A company that stops is split, to find the cause. If both parts then pass, all its members count as stopped.
    """
    together, blamed = _judge_together(client, names, meanwhile, flags)
    if not isinstance(together, Verdict):
        return together
    if len(names) > 1:
        part = [blamed] if blamed else names[: len(names) // 2]
        rest = [one for one in names if one not in part]
        apart = judge(client, part, flags, meanwhile) | judge(client, rest, flags, meanwhile)
        if any(verdict.word == together.word for verdict in apart.values()):
            return apart
    return dict.fromkeys(names, together)


def judge_without_flags(client, name, site):
    """Runs the job undisturbed. If it can run at this site at all, it is then resumed as its error advises."""
    flags = traits.flags_of(name, site)
    with tempfile.TemporaryDirectory() as top:
        trial = Trial([name], Path(top))
        (plain,) = trial.run_plainly()
        job = client.submit(trial.target, trial.params, workers=2, policy="fixed").id
        if (status := client.wait(job, WAIT_S)).state == "completed":
            return Verdict("needs no flag")
        names_own = flags.own and f"{trial.elsewhere[0]}/" in status.error and "`--own FOLDER`" in status.error
        if not (names_own or f"--folders {flags.folders}`" in status.error):
            return Verdict("stopped", status.error)
        if not trial.is_elsewhere_unchanged():
            return Verdict("differs", "it stopped only after it had changed a file outside its directory")
        if traits.can_run(name, site):
            client.resume(job, folders=flags.folders, unsaved=trial.elsewhere * flags.own)
            if (resumed := client.wait(job, WAIT_S)).state != "completed":
                return Verdict("stopped", f"once resumed: {resumed.error}")
            if found := difference(name, plain, trial.fetch(client, job, False)[0]):
                return Verdict("differs", f"once resumed: {found}")
        client.delete(job)
    return Verdict("stopped by name", status.error)


def judge_at(site, client, names, meanwhile):
    """The verdicts of a company with the flags that it needs, and then of each member without them."""
    flags, able = traits.flags_of(names[0], site), [name for name in names if traits.can_run(name, site)]
    verdicts = judge(client, able, flags, meanwhile) if able else {}
    if any(flags):
        verdicts |= {f"{name}, with no flag": judge_without_flags(client, name, site) for name in names}
    return verdicts
