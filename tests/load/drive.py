"""One run: the load with its faults, and then a calm in which every job must complete and is read."""

import json
import logging
import math
import shutil
import signal
import threading
import time
from time import time as now

import msgspec

from tests.load.nemesis import Nemesis
from tests.load.rig import PEOPLE, Run
from tests.load.runner import Runner
from tests.load.user import User


def drive(args):
    logging.disable(logging.WARNING)
    run = Run(args)
    signal.signal(signal.SIGTERM, lambda *_: run.stop.set())
    try:
        run.up()
        users = [
            threading.Thread(
                target=User(
                    run, f"u{n}", [*PEOPLE, "operator"][(n + 3) % 4] if n < 4 else ["operator", "user1", "user2"][n % 3]
                ).main,
                daemon=True,
            )
            for n in range(args.users)
        ]
        for n in range(args.runners):
            run.beside(Runner(run, f"r{n}", ["operator", "user1", "user2"][n % 3]).programs)
        run.beside(User(run, "tokens").tokens)
        run.beside(User(run, "observer").observe)
        nemeses = [threading.Thread(target=Nemesis(run, kind).main, daemon=True) for kind in args.faults]
        for thread in users + nemeses:
            thread.start()
        run.stop.wait(args.seconds)
        run.calm.set()
        for thread in nemeses:
            thread.join()
        run.stop.set()
        for thread in users:
            thread.join()
        run.note("calm")
        settle(run)
    finally:
        for child in run.children:
            child.kill()
        for words in (["down"], ["audit", "history"]):
            done = run.cli(*words)
            run.note("command", words=words, code=done.returncode, text=done.stdout + done.stderr)
        for data in [
            *run.out.glob(".ebbtide/services/[eg]*/data"),
            *run.out.glob("files-*"),
            *run.out.glob("old-*"),
            run.out / ".ebbtide/checkpoints",
        ]:
            shutil.rmtree(data, ignore_errors=True)


def settle(run):
    """With no more faults, every job that is left must complete."""
    user, deadline, before = User(run, "closer"), now() + run.args.settle, math.inf
    hopeless = set()  # its input was cut short, or it awaits a job that cannot complete
    user.call("pool", "POST", "/pool", {"max_machines": run.args.quota, "spare_machines": 0})
    while True:
        status, jobs = user.call("list", "GET", "/jobs")
        left = (
            [
                job
                for job in jobs
                if job["state"] != "completed" and job["exit_status"] is None and job["id"] not in hopeless
            ]
            if status == 200
            else []
        )
        if len(left) < before:
            deadline, before = now() + run.args.settle, len(left)
        if (status == 200 and not left) or now() > deadline:
            break
        for job in left:
            id = job["id"]
            if user.is_starved(id):
                hopeless.add(id)
                user.call("cancel", "POST", f"/jobs/{id}/cancel", job=id, timeout=20)
            elif (
                job["state"] in ("suspended", "cancelled", "failed")
                or job["limits"]["max_time_s"]
                or job["limits"]["max_cost"]
            ):
                body = {"max_time_s": 0, "max_cost": 0}
                if (facts := run.programs.get(id)) and facts["case"]["outside"] == "stray":
                    body["unsaved"] = [str(facts["outside"])]
                code, reply = user.call("resume", "POST", f"/jobs/{id}/resume", body, job=id)
                if (
                    code == 409
                    and "to start after" in reply["error"]
                    and not any(other["id"] in reply["error"] for other in left)
                ):
                    hopeless.add(id)
            elif job["pinned"]:
                user.call("unpin", "POST", f"/jobs/{id}/unpin", job=id)
        time.sleep(2)
    deadline = now() + 20
    for thread in list(run.helpers):
        thread.join(max(0, deadline - now()))
    run.given_up = True
    for child in run.children:
        child.kill()
    time.sleep(0.5)
    for job in jobs if status == 200 else ():
        user.harvest(job["id"])
        if job["state"] != "completed":
            user.call("explain", "GET", f"/jobs/{job['id']}/explain", job=job["id"])
    for op, _, _, key, job, who in list(run.posts):
        if op == "scale":
            user.call("fate", "GET", f"/jobs/{job}/scale/{key}", job=job, who=who)
    user.call("cost", "GET", "/cost")
    run.note("statement", **json.loads(msgspec.json.encode(run.cloud(lambda c: c.statement()))))
    user.call("cost", "GET", "/cost", last=True)
    user.call("storage", "GET", "/storage?largest=2000", last=True)
    folder = run.out / ".ebbtide/checkpoints/jobs"

    def ran(d):
        return any(f.is_file() for part in ("state", "output", "manifest", "written") for f in (d / part).rglob("*"))

    sizes = {d.name: (sum(f.stat().st_size for f in d.rglob("*") if f.is_file()), ran(d)) for d in folder.glob("*")}
    packs = sorted({pack.parents[1].name for pack in folder.parent.glob("environments/*/*/*.index")})
    shippers = [(note.parents[3].name, note.parents[1].name) for note in folder.glob("*/environments/*/*/*")]
    shipped = {"environments": packs, "shippers": shippers} if sizes else {}
    run.note("end", left=[job["id"] for job in left], stored=sizes, **shipped)
