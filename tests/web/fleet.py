"""A made-up fleet of any size, as the API would describe it."""

import random
from typing import Any

import msgspec
from playwright.sync_api import Page, Route

from ebbtide.job.spec import Limits
from ebbtide.protocol import api

NOW = 1_800_000_000.0


def serve(page: Page, replies: dict[str, Any]) -> None:
    """Answers the page's calls to the API from `replies`, and drops them once that is empty."""

    def answer(route: Route) -> None:
        path = route.request.url.partition("/v1/")[2].partition("?")[0]
        return route.fulfill(body=msgspec.json.encode(replies[path])) if replies else route.abort()

    page.route("**/v1/**", answer)


def made_up(jobs: int, machines: int, seed: int = 0) -> dict[str, Any]:
    """Replies, by path under /v1/."""
    draw = random.Random(seed)
    summaries = []
    for number in range(jobs):
        fixed = draw.randrange(8, 121)
        workers = draw.randrange(4, fixed + 1)
        summary = api.JobSummary(
            id=f"j{number:010x}",
            name=f"plume-{number}",
            state="running",
            reason="its load lies between its thresholds",
            policy="adaptive",
            limits=Limits(fixed, 4, 120),
            workers=workers,
            wanted=workers + 8 * (number % 50 == 0),
            pinned=None,
            iteration=draw.randrange(5000),
            saved=0,
            load=draw.uniform(0.6, 1.2),
            upper=1.1,
            lower=0.7,
            slack_s=draw.uniform(-5, 300),
            resizes=3,
            rollbacks=0,
            machine_minutes=draw.uniform(1, 300),
            submitted_at=NOW - 3600,
            started_at=NOW - 3500,
            finished_at=None,
        )
        summaries.append(summary)
    states = draw.choices(["up", "booting", "draining"], [94, 5, 1], k=machines)
    views = [
        api.MachineView(
            f"m-{number}", state, "host", 16, used, {"j0": used} if used else {}, NOW, state == "draining", ""
        )
        for number, state in enumerate(states)
        for used in [0 if state == "booting" else min(16, draw.randrange(0, 60))]
    ]
    history = [
        api.FleetSample(
            at=NOW - 60 * (60 - minute),
            machines=machines - 5 * abs(30 - minute),
            booting=minute % 7,
            spare=3,
            slots_used=0,
            machine_minutes=0.9 * machines * minute,
            fixed_machine_minutes=1.2 * machines * minute,
        )
        for minute in range(60)
    ]
    fleet = api.Fleet(
        at=NOW,
        speed=1.0,
        limits=api.PoolLimits(machines, 0),
        machines=machines,
        booting=states.count("booting"),
        spare=3,
        draining=states.count("draining"),
        slots=16 * machines,
        slots_used=sum(view.used for view in views),
        boot_s=60.0,
        trouble=None,
        machine_minutes=54.0 * machines,
        fixed_machine_minutes=72.0 * machines,
        queue=[job for job in summaries if job.wanted > job.workers],
        jobs=sorted(summaries, key=lambda job: job.slack_s or 0),
        unfinished=len(summaries),
        running=sum(job.state == "running" for job in summaries),
        waiting=sum(job.wanted > job.workers for job in summaries),
    )
    return {"fleet": fleet, "fleet/series": history, "machines": views, "jobs": summaries}
