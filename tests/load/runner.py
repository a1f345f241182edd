"""A client that runs one MPI program after another, with `ebbtide run`, `attach` and `batch`."""

import contextlib
import os
import random
import re
import select
import shlex
import shutil
import signal
import threading
import time
from time import time as now

from ebbtide.cluster.processes import identify
from ebbtide.protocol.api import job_id, scoped_key
from tests.load import models
from tests.load.rig import files_in
from tests.load.user import User

WRAPPERS = {  # so that ranks are also saved and moved within MPI_Init, after others have ended, and with bytes in pipes
    "staggered": 'r=${PMI_RANK:-$OMPI_COMM_WORLD_RANK}; sleep $r; "$@"; status=$?; sleep $((r * 2)); exit $status',
    "pipeline": 'set -o pipefail; cat | "$@" | cat',
}
# The other lines of a batch's log are Ebbtide's, on the job. A rank's error line counts only in the step's own file.
ON_THE_SCRIPT = re.compile("E |ebbtide: (stopping the script|the script has ended)")
SCRIPT = """#!/bin/bash
#SBATCH --ntasks={}
echo begun >> ../trace
{} {} < {} > ../out 2> ../err
status=$?
cp -r . ../found
echo $status >> ../trace
exit 7
"""


class Runner(User):
    def programs(self):
        while not self.run.stop.wait(self.random.uniform(0.5, 4)):
            self.script() if self.chance("batch") else self.program()

    def draw_case(self, number):
        args, draw = self.run.args, self.random
        heavy = draw.random() < args.heavy
        ranks, workers = draw.choice([(2, 2), (3, 3), (3, 2)] if heavy else [(2, 2), (3, 3), (4, 4), (6, 2), (4, 2)])
        return {
            "seed": number,
            "ranks": ranks,
            "workers": workers,
            "steps": max(args.lengths) if heavy else draw.choice(args.lengths),
            "nap": int(100 * args.work) * (-1 if draw.random() < args.spin else 1),
            "kib": 70_000 if heavy else draw.choice([2, 3000]),
            "status": draw.choice([0] * 7 + [3]),
            "pad": draw.choice([1, 1, args.pad]),
            "stdin": draw.choice(["pipe", "pipe", "file", "file", "none"]),
            "outside": draw.choice(["own", "own", "own", "unsaved", "stray"]) if draw.random() < args.outside else None,
            "mpi": draw.choice(args.mpi.split(",")),
            "wrapper": draw.choice(list(WRAPPERS)) if draw.random() < args.wrapped else None,
            "each": args.private or draw.random() < args.each,
            "environment": draw.random() < args.environment,
            **{name: self.chance(name) for name in ("again", "meddle", "alike", "whole")},
        }

    def environment(self, case, folder):
        return self.run.out / f"env-{self.name}" if case["alike"] else folder.parent / "env"

    def lay_out(self, case, folder, outside):
        """Makes the case's folders, and returns its part of the command line."""
        for one in (folder, outside):
            one.mkdir(parents=True)
        outside.chmod(0o777)  # on a cluster of root's, a user's job runs as `nobody`
        for name, text in models.SHIPPED.items():
            (folder / name).write_text(text)
        words, home = ["-n", case["ranks"], "--workers", case["workers"], *["--folders", "each"] * case["each"]], folder
        if case["environment"]:
            shutil.rmtree(environment := self.environment(case, folder), ignore_errors=True)
            for name in ("conda-meta", "bin"):
                (home := environment / name).mkdir(parents=True)
            (home.parent / "conda-meta/history").touch()
            words += ["--environment", home.parent]
        shutil.copy(self.run.out / f"braid-{case['mpi']}", home / "braid")
        for path in [environment, *environment.rglob("*")] if case["environment"] and case["alike"] else ():
            os.utime(path, (1e9, 1e9))
        words += self.random.choice([["--policy", "fixed"], ["-o", "lend=0"]]) if case["whole"] else []
        words += [f"--{case['outside']}", outside] * (case["outside"] in ("own", "unsaved"))
        words += ["--", *(["bash", "-c", WRAPPERS[case["wrapper"]], "bash"] if case["wrapper"] else [])]
        words += [
            "braid" if case["environment"] else "./braid",
            *(case[k] for k in ("seed", "steps", "nap", "kib", "status", "pad")),
        ]
        return words + [outside] * bool(case["outside"])

    def prepare(self):
        """Returns a new case, the jobs that it awaits, its two folders, and the words that follow `ebbtide run`."""
        run, number = self.run, next(self.run.numbers)
        case, (priority, preemptible, after) = self.draw_case(number), self.queueing()
        folder = run.out / f"runs/{number}/case"
        outside = run.out / f"unsaved/{number}" if case["outside"] in ("unsaved", "stray") else folder.parent / "own"
        words = [f"--priority={priority}", *["--preemptible"] * preemptible]
        words += [*(f"--after={other}" for other in after), *self.lay_out(case, folder, outside)]
        (folder.parent / "stdin").write_text("".join(f"{n}\n" for n in models.feed(number, case["steps"])))
        return case, after, folder, outside, list(map(str, words))

    def watch(self, job, case, folder, exited):
        run = self.run
        while not (found := self.status(job)) and not exited.wait(1):
            pass
        if found or self.status(job):
            run.jobs.append(job)
            shutil.rmtree(self.environment(case, folder), ignore_errors=True)  # so that the job can only have its copy
        if case["meddle"] and case["steps"] > 100 and found and found["iteration"] < 2 and not exited.is_set():
            for name, text in models.MEDDLED.items():
                (folder / name).write_text(text)
            run.note("meddled", job=job)
        while not exited.wait(3):
            run.note(
                "synced",
                job=job,
                began=now(),
                files={n: text for n, text in files_in(folder).items() if n.endswith("/log.txt")},
            )

    def note_end(self, kind, job, folder, **facts):
        files = {name: text for name, text in files_in(folder).items() if name != "braid"}
        facts |= {"files": files, "outside": files_in(self.run.programs[job]["outside"]), "given_up": self.run.given_up}
        self.run.note(kind, who=self.who, job=job, **facts)

    def program(self):
        """One job, from the start of `run` to the exit of the last command that follows it."""
        run, draw, (case, after, folder, outside, words) = self.run, self.random, self.prepare()
        key, given = f"r{case['seed']}", folder.parent / "stdin"
        words, job = ["run", "--submission-id", key, *words], job_id(scoped_key(self.who, key))
        source, sink = (
            os.pipe()
            if case["stdin"] == "pipe"
            else (os.open(given if case["stdin"] == "file" else os.devnull, os.O_RDONLY), None)
        )
        run.programs[job] = facts = {"case": case, "outside": outside}
        run.note("program", who=self.who, job=job, case=case, after=after)
        began, children, signalled, exited = now(), [run.spawn(self.who, words, folder, source)], [], threading.Event()
        os.close(source)
        side = random.Random(draw.random())

        def feed():
            """In pieces that end in mid-number, at about the pace at which they are read, or faster."""
            data, gap = given.read_bytes(), side.choice([0.05, 0.4, 1.0]) * run.args.work
            with contextlib.suppress(BrokenPipeError), open(sink, "wb", buffering=0) as pipe:
                while data:
                    data = data[pipe.write(data[: side.randint(1, 25)]) :]
                    run.stop.wait(gap)

        def disturb():
            """`attach` cannot take up piped input, so such a job is only cancelled."""
            while (
                side.random() < (0.15 if sink else 0.6)
                and not exited.wait(side.uniform(3, 30))
                and not run.stop.is_set()
            ):
                if job in run.jobs and signal.SIGTERM not in signalled:
                    signalled.append(
                        sent := side.choice([signal.SIGTERM, *[signal.SIGHUP, signal.SIGKILL] * 3 * (not sink)])
                    )
                    run.note("signal", job=job, number=sent)
                    children[-1].send_signal(sent)

        run.beside(self.watch, job, case, folder, exited)
        for work in (disturb, *[feed] * bool(sink)):
            run.beside(work)
        (out, err), attaching = children[-1].communicate(), None
        while -children[-1].returncode in {signal.SIGHUP, signal.SIGKILL}.intersection(signalled) and not run.given_up:
            time.sleep(draw.uniform(0, 6))
            children.append(run.spawn(self.who, ["attach", job], run.out))
            spawned_at = now()
            select.select([children[-1].stderr], [], [])  # its first line comes once a controller has answered
            attaching, more = (spawned_at, now()), children[-1].communicate()
            out, err = out + more[0], err + more[1]
        exited.set()
        code, attached = children[-1].returncode, {"attached": len(children) - 1, "attaching": attaching}
        self.note_end("ran", job, folder, began=began, code=code, out=out, err=err, signalled=signalled, **attached)
        facts["starved"] = bool(sink) and code not in (0, case["status"])  # nobody may send the rest of its input
        self.status(job)
        if case["again"] and not sink and case["outside"] != "stray" and code not in (0, case["status"]):
            run.beside(Runner(run, key, self.who).again, job, case, folder, out, err)

    def again(self, job, case, folder, out, err):
        """Resumes a stopped program and takes it up, until it ends. Its output is appended, as by `>>`."""
        run, began = self.run, now()
        while not run.given_up and self.call("status", "GET", f"/jobs/{job}", job=job)[0] != 404:
            if run.seen.get(job, {}).get("state") in ("suspended", "cancelled"):
                self.call("resume", "POST", f"/jobs/{job}/resume", {"max_time_s": 0, "max_cost": 0}, job=job)
            more = (child := run.spawn(self.who, ["attach", job], run.out)).communicate()
            out, err = out + more[0], err + more[1]
            if child.returncode in (0, case["status"]):
                return self.note_end("ran again", job, folder, began=began, out=out, err=err)
            time.sleep(3)

    def script(self):
        """One job that a script starts under `batch`. The submission is repeated, and may be killed."""
        run, draw, (case, after, folder, outside, words) = self.run, self.random, self.prepare()
        top, began, exited, signalled = folder.parent, now(), threading.Event(), []
        case["stdin"] = "none" if case["stdin"] == "none" else "file"
        options, command = words[: words.index("--")], words[words.index("--") + 1 :]
        launcher = draw.choice(["srun", f"mpirun -np {case['ranks']}", f"mpiexec -n {case['ranks']}"])
        source = "../stdin" if case["stdin"] == "file" else os.devnull
        (top / "job.sh").write_text(SCRIPT.format(case["ranks"], launcher, shlex.join(command), source))
        words = ["batch", "--wait", "--parsable", "-o", "../log", "--submission-id", f"b{case['seed']}", "../job.sh"]
        child, job = run.spawn(self.who, words, folder, EBBTIDE_RUN_OPTIONS=shlex.join(options)), None
        script = identify(int(pid)) if (pid := child.stdout.readline()) else None

        def text(name):
            return (top / name).read_text() if (top / name).exists() else ""

        while script and not job:
            has_exited = child.poll() is not None
            job = next((id for id in re.findall(r"\bj[0-9a-f]{10}\b", text("log")) if id not in after), None)
            if has_exited:
                break
            time.sleep(0.2)
        if job:
            run.programs[job] = {"case": case, "outside": outside}
            run.note("program", who=self.who, job=job, case=case, after=after)
            run.beside(self.watch, job, case, folder, exited)
            repeat = run.spawn(self.who, words, folder, EBBTIDE_RUN_OPTIONS=shlex.join(options))
            if draw.random() < 0.25 and not run.stop.wait(draw.uniform(3, 30)) and child.poll() is None:
                signalled.append(signal.SIGTERM)
                run.note("signal", job=job, number=signal.SIGTERM)
                script.send(signal.SIGTERM)
        err = child.communicate()[1] + text("log")
        exited.set()
        if script and run.given_up:
            script.send(signal.SIGTERM)
        trace, facts = text("trace").split(), {"began": began, "signalled": signalled}
        if job:
            code = int(trace[1]) if trace[1:] else None  # the script hears of no other ending
            said = "".join(line for line in text("log").splitlines(True) if not ON_THE_SCRIPT.match(line))
            self.note_end("ran", job, folder, code=code, out=text("out"), err=text("err") + said, attached=0, **facts)
            facts |= {"repeat": [*repeat.communicate(), repeat.returncode], "found": files_in(top / "found")}
            self.status(job)
        facts |= {"trace": text("trace").split(), "code": child.returncode, "err": err + text("err")[-500:]}
        run.note("script", job=job, is_started=bool(pid), given_up=run.given_up, **facts)
