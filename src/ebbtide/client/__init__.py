"""The Python client of a cluster.

`calls.Client` has a method for each route of the API, and `transport` finds the leading controller. A submission is
built in `submission` and `upload`. A job's saved data is read by `data`, `saved` and `objects`, and written to the
user's disk by `files` and `sync`.
"""

from typing import TYPE_CHECKING

from ebbtide.base import older_ranks

if TYPE_CHECKING or not older_ranks.is_this_process_one():
    from ebbtide.client.access import Access
    from ebbtide.client.calls import Client
    from ebbtide.client.errors import ClientError, DamagedDataError, RefusedError, UnreachableError
else:
    Client = older_ranks.refuse

__all__ = ["Access", "Client", "ClientError", "DamagedDataError", "RefusedError", "UnreachableError"]
