"""A client that runs one MPI program after another, with `ebbtide run` and `ebbtide attach`."""

import contextlib
import os
import random
import shutil
import signal
import threading
import time
from time import time as now

from ebbtide.protocol.api import job_id, scoped_key
from tests.load import models
from tests.load.rig import files_in
from tests.load.user import User

WRAPPERS = {  # so that ranks are also saved and moved within MPI_Init, after others have ended, and with bytes in pipes
    "staggered": 'r=${PMI_RANK:-$OMPI_COMM_WORLD_RANK}; sleep $r; "$@"; status=$?; sleep $((r * 2)); exit $status',
    "pipeline": 'set -o pipefail; cat | "$@" | cat',
}


class Runner(User):
    def programs(self):
        while not self.run.stop.wait(self.random.uniform(0.5, 4)):
            self.program()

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
        }

    def lay_out(self, case, folder, outside):
        """Makes the case's folders, and returns its part of the command line."""
        for one in (folder, outside):
            one.mkdir(parents=True)
        outside.chmod(0o777)  # on a cluster of root's, a user's job runs as `nobody`
        for name, text in models.SHIPPED.items():
            (folder / name).write_text(text)
        words, home = ["-n", case["ranks"], "--workers", case["workers"], *["--folders", "each"] * case["each"]], folder
        if case["environment"]:
            for name in ("conda-meta", "bin"):
                (home := folder.parent / "env" / name).mkdir(parents=True)
            (home.parent / "conda-meta/history").touch()
            words += ["--environment", home.parent]
        shutil.copy(self.run.out / f"braid-{case['mpi']}", home / "braid")
        words += [f"--{case['outside']}", outside] * (case["outside"] in ("own", "unsaved"))
        words += ["--", *(["bash", "-c", WRAPPERS[case["wrapper"]], "bash"] if case["wrapper"] else [])]
        words += [
            "braid" if case["environment"] else "./braid",
            *(case[k] for k in ("seed", "steps", "nap", "kib", "status", "pad")),
        ]
        return words + [outside] * bool(case["outside"])

    def program(self):
        """One job, from the start of `run` to the exit of the last command that follows it."""
        run, draw, number = self.run, self.random, next(self.run.numbers)
        case, (priority, preemptible, after) = self.draw_case(number), self.queueing()
        folder, job = run.out / f"runs/{number}/case", job_id(scoped_key(self.who, f"r{number}"))
        outside = run.out / f"unsaved/{number}" if case["outside"] in ("unsaved", "stray") else folder.parent / "own"
        words = ["run", "--submission-id", f"r{number}", f"--priority={priority}", *["--preemptible"] * preemptible]
        words += [*(f"--after={other}" for other in after), *self.lay_out(case, folder, outside)]
        (given := folder.parent / "stdin").write_text("".join(f"{n}\n" for n in models.feed(number, case["steps"])))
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

        def watch():
            while not (found := self.status(job)) and not exited.wait(1):
                pass
            if found or self.status(job):
                run.jobs.append(job)
                shutil.rmtree(folder.parent / "env", ignore_errors=True)  # so that the job can only have its copy
            while not exited.wait(3):
                run.note(
                    "synced",
                    job=job,
                    began=now(),
                    files={n: text for n, text in files_in(folder).items() if n.endswith("/log.txt")},
                )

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

        for work in (watch, disturb, *[feed] * bool(sink)):
            run.beside(work)
        out, err = children[-1].communicate()
        while -children[-1].returncode in {signal.SIGHUP, signal.SIGKILL}.intersection(signalled) and not run.given_up:
            time.sleep(draw.uniform(0, 6))
            children.append(run.spawn(self.who, ["attach", job], run.out))
            more = children[-1].communicate()
            out, err = out + more[0], err + more[1]
        exited.set()
        code, files = (
            children[-1].returncode,
            {name: text for name, text in files_in(folder).items() if name != "braid"},
        )
        run.note(
            "ran",
            who=self.who,
            job=job,
            began=began,
            code=code,
            out=out,
            err=err,
            files=files,
            outside=files_in(outside),
            signalled=signalled,
            attached=len(children) - 1,
            given_up=run.given_up,
        )
        facts["starved"] = bool(sink) and code not in (0, case["status"])  # nobody may send the rest of its input
        self.status(job)
