"""The Python client of a cluster.

calls                   `Client`, which has a method for each route of the API; `errors` has what it raises
access, transport       find the cluster's credentials, and its leading controller
submission, program     build a job, or an MPI program; `arrays` builds many
sending, upload         send it, and know its repeats
binaries, own_launchers what can be told of a program before it runs; `python_program` and `variables` tell more
own_output              finds the files that take the command's output, which are not shipped
edits                   makes the edit that `ebbtide put` sends
logs, splicer           read a job's saved and unsaved output as one
data, saved, objects    read a job's saved data; `selections` picks its iterations
files                   saves a value as a NumPy or HDF5 file
sync/                   brings a job's files to the user's folder; `state` is what commands keep in the home
"""

from typing import TYPE_CHECKING

from ebbtide.base import older_ranks

if TYPE_CHECKING or not older_ranks.is_this_process_one():
    from ebbtide.client.access import Access
    from ebbtide.client.calls import Client
    from ebbtide.client.errors import ClashError, ClientError, DamagedDataError, RefusedError, UnreachableError
else:
    Client = older_ranks.refuse

__all__ = ["Access", "ClashError", "Client", "ClientError", "DamagedDataError", "RefusedError", "UnreachableError"]
