"""The leader's HTTP routes, which `ebbtide.protocol.api` and `ebbtide.protocol.data` describe.

A route takes a `Call`. It returns either a response, or a value that `control.shell.http` sends as JSON.
"""

from collections.abc import Awaitable, Callable

from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes import cluster, jobs, listings, objects, submission, values

Route = Callable[[Call], Awaitable[object]]

_JOB = "/jobs/{job:[^/]+}"  # by default aiohttp would not match a name with a brace

ROUTES: list[tuple[str, str, Route]] = [
    ("POST", "/jobs", submission.submit),
    ("GET", "/jobs", listings.jobs),
    ("GET", _JOB, jobs.status),
    ("GET", f"{_JOB}/logs", jobs.logs),
    ("GET", f"{_JOB}/explain", jobs.explain),
    ("GET", f"{_JOB}/series", jobs.series),
    ("GET", f"{_JOB}/resizes", jobs.resizes),
    ("GET", f"{_JOB}/seats", jobs.tasks),
    ("POST", f"{_JOB}/scale", jobs.scale),
    ("GET", _JOB + "/scale/{key}", jobs.scale_status),
    ("POST", f"{_JOB}/unpin", jobs.unpin),
    ("POST", f"{_JOB}/limits", jobs.limits),
    ("POST", f"{_JOB}/suspend", jobs.suspend),
    ("POST", f"{_JOB}/resume", jobs.resume),
    ("POST", f"{_JOB}/cancel", jobs.cancel),
    ("POST", f"{_JOB}/delete", jobs.delete),
    ("GET", "/machines", cluster.machines),
    ("POST", "/machines/{machine}/drain", cluster.drain),
    ("GET", "/hosts", cluster.hosts),
    ("POST", "/hosts/{host}/cordon", cluster.cordon),
    ("POST", "/hosts/{host}/uncordon", cluster.uncordon),
    ("GET", "/packages", cluster.packages),
    ("GET", "/pool", cluster.pool),
    ("POST", "/pool", cluster.change_pool),
    ("GET", "/cost", listings.cost),
    ("GET", "/storage", listings.storage),
    ("GET", "/fleet", cluster.fleet),
    ("GET", "/fleet/series", cluster.fleet_series),
    ("GET", "/handoff", cluster.handoff),
    ("POST", "/teardown", cluster.teardown),
    ("GET", f"{_JOB}/result", values.result),
    ("GET", f"{_JOB}/outputs", values.outputs),
    ("GET", _JOB + "/blocks/{block:[0-9]{1,9}}", values.block),
    ("GET", f"{_JOB}/checkpoint", objects.checkpoint),
    ("GET", f"{_JOB}/files", objects.files),
    ("GET", f"{_JOB}/printed", objects.printed),
    ("POST", f"{_JOB}/hold", objects.hold),
    ("POST", f"{_JOB}/stdin", objects.add_input),
    ("GET", "/objects/{key:.+}", objects.read_object),
    ("POST", "/uploads", submission.begin_upload),
    ("PUT", "/uploads/{upload}/{name}", submission.write_object),
    ("POST", "/uploads/{upload}/abandon", submission.abandon_upload),
]
