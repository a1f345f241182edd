"""The leader's HTTP routes, which `ebbtide.protocol.api` and `ebbtide.protocol.data` describe.

A route takes a `Call`. It returns either a response, or a value that `control.shell.http` sends as JSON.
The first paragraph of its docstring is its entry in docs/api.md.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from ebbtide.control.core.callers import Right
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes import cluster, edits, jobs, listings, objects, submission, users, values


class Route(NamedTuple):
    """One row of the table. `shell.gate` enforces its right."""

    method: str
    path: str
    right: Right
    answer: Callable[[Call], Awaitable[object]]


_JOB = "/jobs/{job:[^/]+}"  # by default aiohttp would not match a name with a brace

ROUTES = [
    Route("POST", "/jobs", Right.SUBMIT, submission.submit),
    Route("GET", "/jobs", Right.LOOK, listings.jobs),
    Route("GET", _JOB, Right.SEE, jobs.status),
    Route("GET", f"{_JOB}/logs", Right.READ, jobs.logs),
    Route("GET", f"{_JOB}/explain", Right.SEE, jobs.explain),
    Route("GET", f"{_JOB}/series", Right.SEE, jobs.series),
    Route("GET", f"{_JOB}/resizes", Right.READ, jobs.resizes),
    Route("GET", f"{_JOB}/seats", Right.READ, jobs.tasks),
    Route("GET", f"{_JOB}/ranks", Right.SEE, jobs.ranks),
    Route("POST", f"{_JOB}/scale", Right.STEER, jobs.scale),
    Route("GET", _JOB + "/scale/{key}", Right.READ, jobs.scale_status),
    Route("POST", f"{_JOB}/unpin", Right.STEER, jobs.unpin),
    Route("POST", f"{_JOB}/limits", Right.STEER, jobs.limits),
    Route("POST", f"{_JOB}/suspend", Right.STEER, jobs.suspend),
    Route("POST", f"{_JOB}/resume", Right.STEER, jobs.resume),
    Route("POST", f"{_JOB}/cancel", Right.STEER, jobs.cancel),
    Route("POST", f"{_JOB}/delete", Right.DELETE, jobs.delete),
    Route("POST", f"{_JOB}/share", Right.SHARE, jobs.share),
    Route("GET", "/users", Right.LOOK, users.listing),
    Route("POST", "/users", Right.OPERATE, users.add),
    Route("POST", "/users/{user}", Right.OPERATE, users.change),
    Route("POST", "/users/{user}/renew", Right.OPERATE, users.renew),
    Route("POST", "/users/{user}/revoke", Right.OPERATE, users.revoke),
    Route("POST", "/price", Right.OPERATE, cluster.set_price),
    Route("GET", "/machines", Right.LOOK, cluster.machines),
    Route("POST", "/machines/{machine}/drain", Right.OPERATE, cluster.drain),
    Route("GET", "/hosts", Right.LOOK, cluster.hosts),
    Route("POST", "/hosts/{host}/cordon", Right.OPERATE, cluster.cordon),
    Route("POST", "/hosts/{host}/uncordon", Right.OPERATE, cluster.uncordon),
    Route("GET", "/packages", Right.LOOK, cluster.packages),
    Route("GET", "/pool", Right.LOOK, cluster.pool),
    Route("POST", "/pool", Right.OPERATE, cluster.change_pool),
    Route("GET", "/cost", Right.LOOK, listings.cost),
    Route("GET", "/storage", Right.LOOK, listings.storage),
    Route("GET", "/fleet", Right.LOOK, cluster.fleet),
    Route("GET", "/fleet/series", Right.LOOK, cluster.fleet_series),
    Route("GET", "/handoff", Right.OPERATE, cluster.handoff),
    Route("POST", "/teardown", Right.OPERATE, cluster.teardown),
    Route("GET", f"{_JOB}/result", Right.READ, values.result),
    Route("GET", f"{_JOB}/outputs", Right.READ, values.outputs),
    Route("GET", _JOB + "/blocks/{block:[0-9]{1,9}}", Right.READ, values.block),
    Route("GET", f"{_JOB}/checkpoint", Right.READ, objects.checkpoint),
    Route("GET", f"{_JOB}/files", Right.READ, objects.files),
    Route("GET", f"{_JOB}/printed", Right.READ, objects.printed),
    Route("POST", f"{_JOB}/hold", Right.READ, objects.hold),
    Route("POST", f"{_JOB}/stdin", Right.STEER, objects.add_input),
    Route("POST", f"{_JOB}/edits", Right.STEER, edits.put),
    Route("GET", _JOB + "/edits/{number:[0-9]{1,9}}", Right.READ, edits.status),
    Route("PUT", _JOB + "/edited/{chunk}", Right.STEER, edits.write_chunk),
    Route("GET", "/objects/{key:.+}", Right.READ, objects.read_object),
    Route("POST", "/uploads", Right.SUBMIT, submission.begin_upload),
    Route("PUT", "/uploads/{upload}/{name}", Right.SUBMIT, submission.write_object),
    Route("POST", "/uploads/{upload}/abandon", Right.SUBMIT, submission.abandon_upload),
]
