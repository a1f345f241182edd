"""The leader's HTTP routes, which `ebbtide.protocol.api` and `ebbtide.protocol.data` describe.

A route takes a `Call`. It returns either a response, or a value that `control.shell.http` sends as JSON.
"""

from collections.abc import Awaitable, Callable

from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes import cluster, jobs, listings, objects, submission, values

Route = Callable[[Call], Awaitable[object]]

ROUTES: list[tuple[str, str, Route]] = [
    ("POST", "/jobs", submission.submit),
    ("GET", "/jobs", listings.jobs),
    ("GET", "/jobs/{job}", jobs.status),
    ("GET", "/jobs/{job}/logs", jobs.logs),
    ("GET", "/jobs/{job}/explain", jobs.explain),
    ("GET", "/jobs/{job}/series", jobs.series),
    ("GET", "/jobs/{job}/resizes", jobs.resizes),
    ("GET", "/jobs/{job}/seats", jobs.tasks),
    ("POST", "/jobs/{job}/scale", jobs.scale),
    ("GET", "/jobs/{job}/scale/{key}", jobs.scale_status),
    ("POST", "/jobs/{job}/unpin", jobs.unpin),
    ("POST", "/jobs/{job}/limits", jobs.limits),
    ("POST", "/jobs/{job}/suspend", jobs.suspend),
    ("POST", "/jobs/{job}/resume", jobs.resume),
    ("POST", "/jobs/{job}/cancel", jobs.cancel),
    ("POST", "/jobs/{job}/delete", jobs.delete),
    ("GET", "/machines", cluster.machines),
    ("POST", "/machines/{machine}/drain", cluster.drain),
    ("GET", "/pool", cluster.pool),
    ("POST", "/pool", cluster.change_pool),
    ("GET", "/cost", listings.cost),
    ("GET", "/storage", listings.storage),
    ("GET", "/fleet", cluster.fleet),
    ("GET", "/fleet/series", cluster.fleet_series),
    ("GET", "/handoff", cluster.handoff),
    ("POST", "/teardown", cluster.teardown),
    ("GET", "/jobs/{job}/result", values.result),
    ("GET", "/jobs/{job}/outputs", values.outputs),
    ("GET", "/jobs/{job}/blocks/{block:[0-9]{1,9}}", values.block),
    ("GET", "/jobs/{job}/checkpoint", objects.checkpoint),
    ("GET", "/jobs/{job}/files", objects.files),
    ("GET", "/objects/{key:.+}", objects.read_object),
    ("POST", "/uploads", submission.begin_upload),
    ("PUT", "/uploads/{upload}/{name}", submission.write_object),
    ("POST", "/uploads/{upload}/abandon", submission.abandon_upload),
]
