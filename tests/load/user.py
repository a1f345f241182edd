"""What a client asks of the cluster, through the HTTP API, the Python client and the commands."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import time
import traceback
from time import time as now

from ebbtide.client import ClientError
from ebbtide.protocol.api import job_id, scoped_key
from tests.load.record import ENDED
from tests.load.rig import PEOPLE, files_in


def unpadded(emitted):
    if not isinstance(emitted, dict):
        return emitted
    return emitted["x"] if (emitted["pad"] == emitted["x"]).all() else -1


class User:
    """One client. It retries with the same key, as the API asks, and starts at any controller."""

    def __init__(self, run, name, who="operator"):
        self.who = who
        self.run, self.name, self.random = run, name, random.Random(f"{run.args.seed}-{name}")
        self.first = 0

    def call(
        self, op, method, path, body=None, key=None, job=None, patience=60, timeout=4, who=None, token=None, **facts
    ):
        run, began, doubt, status, reply, who = self.run, now(), 0, None, None, who or self.who
        if method == "POST" and key is None:
            key = f"k{next(run.numbers)}"
        headers = {"Authorization": f"Bearer {token or run.tokens[who]}"} | ({"Idempotency-Key": key} if key else {})
        if self.random.random() < 0.1:
            self.first = self.random.randrange(len(run.addresses))
        for turn in itertools.count(self.first):
            asked, at = now(), turn % len(run.addresses)
            link = http.client.HTTPConnection(run.addresses[at], timeout=timeout)
            try:
                link.request(method, "/v1" + path, None if body is None else json.dumps(body), headers)
                response = link.getresponse()
                status, reply = response.status, json.loads(response.read())
                if status != 503:
                    self.first = at
                    break
                doubt += "standby" not in reply["error"]
            except (OSError, http.client.HTTPException) as error:
                doubt += not isinstance(error, ConnectionRefusedError)
                reply = {"error": repr(error)}
            finally:
                link.close()
            status = None
            if now() - began > patience:
                break
            time.sleep(0.07)
        shown = {**body, "code": None, "environment": None} if body and "code" in body else body
        run.note(
            "call",
            user=self.name,
            who=who,
            op=op,
            method=method,
            path=path,
            body=shown,
            key=key,
            job=job,
            began=began,
            asked=asked,
            doubt=doubt,
            status=status,
            reply=reply,
            controller=at,
            **facts,
        )
        if (
            status == 200
            and isinstance(reply, dict)
            and "spec" in reply
            and "state" in reply
            and not reply["is_outline"]
            and not facts.get("repeat")
        ):
            run.seen[reply["id"]] = reply
        if method == "POST" and not facts.get("repeat"):
            run.posts.append((op, path, body, key, job, who))
        return status, reply

    def pick(self, states=None):
        """A few jobs get most of the requests."""
        seen = self.run.seen
        jobs = [j for j in self.run.jobs if j in seen and (states is None or seen[j]["state"] in states)]
        if self.who.startswith("user") and self.random.random() < 0.9:
            jobs = [j for j in jobs if seen[j]["owner"] == self.who or self.who in seen[j]["shared_with"]]
        live = [j for j in jobs if seen.get(j, {}).get("state") != "completed"]
        pool = live if live and self.random.random() < 0.8 else jobs
        return (
            pool[min(int(self.random.paretovariate(0.9)) - 1, self.random.randrange(2 * len(pool))) % len(pool)]
            if pool
            else None
        )

    def chance(self, setting):
        """A setting of 0 takes no draw, so a seed keeps its meaning."""
        return bool(share := getattr(self.run.args, setting)) and self.random.random() < share

    def queueing(self):
        """A priority, whether it is preemptible, and the jobs that it awaits."""
        draw = self.random
        after = (
            [job for job in {self.pick(("queued", "running", "starting")) for _ in range(2)} if job]
            if draw.random() < 0.2
            else []
        )
        return draw.choice([0, 0, -5, 5 * (self.who == "operator")]), draw.random() < 0.4, after

    def submit(self, source=None, key=None):
        run, draw = self.run, self.random
        if run.unfinished() >= run.args.jobs:
            return
        number, blocks, kind = (
            next(run.numbers),
            draw.choice([4, 4, 6]) * run.args.wide,
            draw.choice(["Weave", "Weave", "Plain"]),
        )
        params = {
            "seed": number,
            "salt": 0,
            "blocks": blocks,
            "iterations": draw.choice(run.args.lengths),
            "work": draw.choice([0.3, 0.6]) * run.args.work,
            "period": draw.choice([25, 80]),
            "ballast": draw.choice([16, 4096, 300_000]),
            "big": draw.choice([0, 0, 400, run.args.big]),
            "trip": -1,
            "mended": 0,
        }
        workers = draw.choice([2, 3, 4]) * run.args.wide
        if draw.random() < run.args.heavy:  # enough state for fast copies
            params, workers = (
                params
                | {"blocks": 2 * run.args.heavy_workers, "ballast": 4_400_000, "iterations": max(run.args.lengths)},
                run.args.heavy_workers,
            )
        if draw.random() < 0.15:
            params |= {"trip": draw.randrange(params["iterations"]), "mended": now() + 50}
        if source:
            old, kind = run.seen[source]["spec"]["params"], run.seen[source]["spec"]["entry"].rpartition(":")[2]
            params = {**old, "salt": number, "iterations": old["iterations"] + draw.choice([30, 100]), "trip": -1}
        blocks, template, (priority, preemptible, after) = params["blocks"], run.templates[kind], self.queueing()
        limits = {
            "workers": min(blocks, workers),
            "min_workers": 1,
            "max_workers": blocks,
            "stretch": 1.1,
            "priority": priority,
            "preemptible": preemptible,
        }
        spec = {**template["spec"], "name": f"w{number % 3}", "params": params, "blocks": blocks, "limits": limits}
        spec |= {"variables": "new"} if source and kind == "Weave" else {}
        if self.chance("whole"):
            spec |= draw.choice([{"policy": "fixed"}, {"policy_options": {"lend": 0}}])
        if run.args.private or (not source and draw.random() < run.args.each):
            spec |= {"folders": "each"}
        elif source:
            spec |= {"folders": run.seen[source]["spec"].get("folders")}
        key = key or f"s{number}"
        body = {**template, "spec": spec, "from_job": source, "after": [job for job in after if job != source]}
        status, reply = self.call(
            "submit", "POST", "/jobs", body, key, job_id(scoped_key(self.who, key)), timeout=30 if source else 4
        )
        if status == 200 and reply["id"] not in run.jobs:
            run.jobs.append(reply["id"])

    def start_from(self):
        if (job := self.pick()) and self.run.seen[job]["saved"] and self.run.seen[job]["spec"]["params"]:
            self.submit(job)

    def array(self):
        """Through the command. The first try may be killed half way, and is then repeated."""
        run, draw, number = self.run, self.random, next(self.run.numbers)
        if run.unfinished() >= run.args.jobs:
            return
        words = [
            "submit",
            f"{run.code}:Weave",
            "-p",
            "seed={index}",
            "-p",
            "blocks=4",
            "-p",
            "iterations=40",
            "-p",
            "salt=0",
            "-p",
            "ballast=16",
            "-n",
            2,
        ]
        words += ["--array", "1-3", "--name", f"a{number}", "--submission-id", f"a{number}", "--parsable"]
        words += ["--folders", "each"] * run.args.private
        ids, began = [job_id(scoped_key(self.who, f"a{number}-{index}")) for index in (1, 2, 3)], now()
        if draw.random() < 0.5:
            child = run.spawn(self.who, words, run.out)
            time.sleep(draw.uniform(1, 4))
            child.kill()
            child.communicate()
        out, err = (child := run.spawn(self.who, words, run.out)).communicate()
        run.note(
            "array", who=self.who, began=began, name=f"a{number}", ids=ids, code=child.returncode, out=out, err=err
        )
        run.jobs += [job for job in ids if self.status(job)]

    def put(self):
        """The jobs print what they find in these two files, and rank 0 removes the second."""
        data = base64.b64encode(f"{next(self.run.numbers)}\n".encode()).decode()
        if job := self.pick(
            ("queued", "starting", "running", "recovering", "suspended") if self.random.random() < 0.9 else None
        ):
            files = [{"name": name, "data": data} for name in ("knob.txt", "once.txt")]
            status, reply = self.call("edits", "POST", f"/jobs/{job}/edits", {"files": files}, job=job)
            if status == 200:
                self.call("edit", "GET", f"/jobs/{job}/edits/{reply['number']}?wait=2", job=job, timeout=8)

    def follow(self):
        """`logs --follow`, with or without `--saved`, or `wait`, until it exits."""
        run, job = self.run, self.pick(("queued", "starting", "running", "recovering"))
        words = self.random.choice([["logs", "-f"], ["logs", "-f", "--saved"], ["wait"]])

        def go():
            began, child = now(), run.spawn(self.who, [*words, job], run.out)
            out, err = child.communicate()
            run.followers.release()
            run.note(
                "followed",
                who=self.who,
                job=job,
                words=words,
                began=began,
                code=child.returncode,
                out=out,
                err=err,
                given_up=run.given_up,
            )

        if job and self.who in ("operator", run.seen[job]["owner"]) and run.followers.acquire(blocking=False):
            run.beside(go)

    def share(self):
        self.steer(
            "share",
            {
                "user": self.random.choice(list(PEOPLE)),
                "allow": self.random.choice(["read", "steer", "delete", None, None]),
            },
        )

    def tokens(self):
        """One client in turn adds a user, renews its token and revokes it, and tries every token that it has had."""
        tokens = []
        for step in itertools.cycle(["add", "renew", "revoke"]):
            status, reply = self.call(
                "user",
                "POST",
                *(("/users", {"name": "guest"}) if step == "add" else (f"/users/guest/{step}",)),
                patience=400,
            )
            self.run.posts[:] = [post for post in self.run.posts if post[0] != "user"]
            tokens += [reply["token"]] if status == 200 and step != "revoke" else []
            for _ in range(4):
                for token in tokens[-3:] if status == 200 else ():
                    self.call("token", "GET", "/pool", token=token, live=step != "revoke" and token == tokens[-1])
                if self.run.stop.wait(1.5):
                    return

    def observe(self):
        while not self.run.stop.wait(0.5):
            self.list(whole=True)

    def repeat(self):
        posts = self.run.posts
        if posts:
            op, path, body, key, job, who = posts[-1 - min(len(posts) - 1, int(self.random.expovariate(1 / 40)))]
            status, reply = self.call(op, "POST", path, body, key, job, timeout=30, who=who, repeat=True)
            if op == "submit" and status == 200 and job not in self.run.jobs:
                self.run.seen[job] = reply
                self.run.jobs.append(job)

    def steer(self, op, body=None, states=None, timeout=4):
        if job := self.pick(states):
            body = body(self.run.seen[job]) if callable(body) else body
            return job, *self.call(op, "POST", f"/jobs/{job}/{op}", body, job=job, timeout=timeout)
        return None, None, None

    def scale(self, body=None):
        job, status, reply = self.steer(
            "scale", body or (lambda s: {"workers": self.random.randint(1, min(7, s["spec"]["blocks"] + 1))})
        )
        if status == 200:
            path = f"/jobs/{job}/scale/{reply['key']}?wait=3"
            self.call("fate", "GET", path, job=job, timeout=8)
            self.status(job)

    def pin(self):
        self.scale(lambda s: {"workers": s["workers"] or 2})

    def limits(self):
        draw = self.random

        def body(seen):
            fixed, change = seen["limits"]["workers"], {"stretch": 1.1 + next(self.run.numbers) * 1e-6}
            if draw.random() < 0.4:
                change |= {
                    "min_workers": draw.randint(1, fixed),
                    "max_workers": draw.randint(fixed, seen["spec"]["blocks"]),
                }
            if draw.random() < 0.15:
                change |= draw.choice(
                    [{"max_time_s": seen["run_s"] + 4}, {"max_cost": seen["machine_minutes"] * 1.2 + 0.01}]
                )
            return change

        self.steer("limits", body)

    def resume(self):
        job = self.pick(("suspended", "suspending", "cancelled", "failed"))
        if job and not self.is_starved(job):
            self.call("resume", "POST", f"/jobs/{job}/resume", {"max_time_s": 0, "max_cost": 0}, job=job)

    def is_starved(self, job):
        return self.run.programs.get(job, {}).get("starved")

    def delete(self):
        job = self.pick(ENDED if self.random.random() < 0.9 else None)
        if job:
            if self.run.seen[job]["state"] == "completed":
                self.harvest(job)
            if self.call("delete", "POST", f"/jobs/{job}/delete?wait=2", job=job, timeout=8)[0] == 200:
                with contextlib.suppress(ValueError):
                    self.run.jobs.remove(job)
                self.status(job)

    def status(self, job=None):
        if job := job or self.pick():
            status, reply = self.call("status", "GET", f"/jobs/{job}", job=job)
            return reply if status == 200 else None

    def by_name(self):
        name = f"w{self.random.randrange(3)}"
        self.call("by_name", "GET", f"/jobs/{name}", name=name)

    def list(self, whole=False):
        if whole or self.random.random() < 0.6:
            status, reply = self.call("list", "GET", "/jobs" + self.random.choice(["", "?limit=2000"]))
            for job in reply if status == 200 else ():
                if whole and self.is_starved(job["id"]) and job["state"] not in ENDED:
                    self.call("cancel", "POST", f"/jobs/{job['id']}/cancel", job=job["id"], timeout=20)
                if job["id"] in self.run.seen:
                    self.run.seen[job["id"]] = {**self.run.seen[job["id"]], **job}
            return
        began, found, before = now(), [], ""
        while True:
            status, page = self.call("page", "GET", f"/jobs?limit=5{before}")
            if status != 200:
                return
            found = page + found
            if len(page) < 5:
                return self.run.note(
                    "paged", who=self.who, began=began, jobs=[(j["id"], j["submitted_at"]) for j in found]
                )
            before = f"&before={page[0]['submitted_at']:023.6f}-{page[0]['id']}"

    def look(self):
        op = self.random.choice(["cost", "cost", "machines", "storage", "fleet"])
        self.call(op, "GET", "/" + op)

    def inspect(self):
        if job := self.pick():
            op = self.random.choice(["resizes", "seats", "logs", "explain"])
            self.call(op, "GET", f"/jobs/{job}/{op}", job=job)

    def drain(self):
        status, machines = self.call("machines", "GET", "/machines")
        if status == 200 and (up := [m["id"] for m in machines if m["state"] == "up"]):
            self.call("drain", "POST", f"/machines/{self.random.choice(up)}/drain")

    def pool(self):
        quota = self.run.args.quota
        self.call(
            "pool",
            "POST",
            "/pool",
            {"max_machines": self.random.randint(quota // 2 + 1, quota), "spare_machines": self.random.randint(0, 1)},
        )

    def read(self, job=None, op=None):
        """Through the product's own client."""
        job, client = job or self.pick(), self.run.clients[self.who]
        if not job:
            return
        op = op or self.random.choice(
            ["files", "log", "saved log"]
            + ["outputs", "state", "array", "arrays", "result"] * (job not in self.run.programs)
        )
        began, facts = now(), {}
        try:
            if op == "outputs":
                value = [(i, b, unpadded(v)) for i, b, v in client.outputs(job)]
            elif op == "state":
                state = client.state(job, block := self.random.randrange(4))
                value = {
                    "block": block,
                    "x": state["x"],
                    "n": state["n"],
                    "u": [int(state["u"].min()), int(state["u"].max())],
                    "ballast": int(state["ballast"].sum()),
                }
            elif op.endswith("log"):
                value = "".join(
                    ("ebbtide: " * (line.rank is None)) + line.text.rstrip("\n") + "\n"
                    for line in client.logs(job, saved=op != "log")
                )
            elif op == "array":
                value = client.array(job, "field").tolist()
            elif op == "arrays":
                value = {name: info.iterations for name, info in client.arrays(job).items()}
            elif op == "result":
                value = client.result(job)
            else:
                folder = self.run.out / f"files-{self.name}"
                shutil.rmtree(folder, ignore_errors=True)
                value = {os.path.relpath(path, folder): path.read_text() for path in client.save_files(job, folder)}
            facts = {"value": value}
        except ClientError as error:
            facts = {"error": str(error), "type": type(error).__name__}
        except Exception:
            facts = {"error": traceback.format_exc(), "type": "crash"}
        self.run.note("read", user=self.name, who=self.who, op=op, job=job, began=began, **facts)

    def harvest(self, job):
        edit = (self.status(job) or {}).get("edit")
        for number in range(edit["number"], 0, -1) if edit else ():
            self.call("edit", "GET", f"/jobs/{job}/edits/{number}", job=job)
        for op in ["files", "log"] + ["result", "outputs", "arrays", "array", "state"] * (job not in self.run.programs):
            self.read(job, op)
        if (facts := self.run.programs.get(job)) and facts["case"]["outside"] in ("unsaved", "stray"):
            self.run.note("unsaved", job=job, began=now(), files=files_in(facts["outside"]))
        for op in ("resizes", "logs"):
            self.call(op, "GET", f"/jobs/{job}/{op}", job=job)

    def main(self):
        steer, churn = self.run.args.steer, self.run.args.churn
        mix = {
            self.submit: 4 * churn,
            self.start_from: 1.2 * churn,
            self.repeat: 4,
            self.status: 25,
            self.by_name: 3,
            self.list: 4,
            self.look: 4,
            self.inspect: 4,
            self.read: 10,
            self.resume: 5,
            self.delete: 0.8 * churn,
            self.scale: 2 * steer,
            self.pin: 0.5 * steer,
            self.limits: 2 * steer,
            self.drain: 0.15 * steer,
            self.pool: 0.05 * steer,
            lambda: self.steer("unpin"): 4 * steer,
            lambda: self.steer("suspend"): 0.7 * steer,
            lambda: self.steer("cancel", timeout=20): 0.3 * steer,
            self.share: 1.5,
            self.put: 2.5 * steer,
            self.follow: 1.5,
            self.array: 0.3 * churn,
        }
        while not self.run.stop.wait(self.random.expovariate(1 / self.run.args.think)):
            try:
                self.random.choices(list(mix), list(mix.values()))[0]()
            except Exception:
                self.run.note("harness", error=traceback.format_exc())
