"""The Python client of a cluster."""

from ebbtide.client.access import Access
from ebbtide.client.calls import Client
from ebbtide.client.errors import ClientError, DamagedDataError, RefusedError, UnreachableError

__all__ = ["Access", "Client", "ClientError", "DamagedDataError", "RefusedError", "UnreachableError"]
