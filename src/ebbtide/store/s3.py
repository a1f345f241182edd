"""The replicated checkpoint store: any S3 service, through obstore."""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TYPE_CHECKING, TypeVar
from urllib.parse import urlsplit

import numpy as np
import obstore
from obstore.exceptions import BaseError
from obstore.store import S3Store

from ebbtide.net.sockets import is_loopback
from ebbtide.store.blobs import UPLOADS_AT_ONCE, BlobsError, Buffer, MissingBlobError, S3Spec
from ebbtide.store.keys import check_key, check_prefix, check_range

if TYPE_CHECKING:
    from obstore.store import ClientConfig

# Objects move in requests of this size, so that one timeout suits every object and little memory is in flight.
REQUEST_BYTES = 8 << 20
DOWNLOADS_AT_ONCE = 4
CONNECT_S = 3.0

T = TypeVar("T")


class S3Blobs:
    def __init__(self, spec: S3Spec) -> None:
        if not spec.endpoints:
            raise ValueError("the S3 store needs at least one endpoint")
        for endpoint in spec.endpoints:
            _check_endpoint(endpoint)
        self._spec = spec
        self._stores: dict[str, S3Store] = {}  # made on first use, since each may load the system's certificates
        # Shuffled, so that a job's workers spread themselves over the endpoints.
        self._failed_at = dict.fromkeys(random.SystemRandom().sample(spec.endpoints, len(spec.endpoints)), 0.0)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        check_key(key)
        views = [memoryview(part).cast("B") for part in parts if memoryview(part).nbytes]

        def upload(store: S3Store) -> None:
            if sum(map(len, views)) <= REQUEST_BYTES:
                obstore.put(store, key, b"".join(views), use_multipart=False)
            else:
                obstore.put(store, key, _slices(views), chunk_size=REQUEST_BYTES, max_concurrency=UPLOADS_AT_ONCE)

        self._anywhere(f"write {key}", upload)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        check_range(offset, length)
        check_key(key)
        if not length or length > REQUEST_BYTES:  # otherwise the one request tells the size as well
            size = self._size(key)
            if offset + (length or 0) > size:
                raise MissingBlobError(f"{key} has only {size} bytes")
            length = size - offset if length is None else length
        body = np.empty(length, np.uint8)

        def fill(start: int) -> None:
            part = body[start : start + REQUEST_BYTES]
            part[:] = np.frombuffer(self._range(key, offset + start, len(part)), np.uint8)

        with ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as threads:
            list(threads.map(fill, range(0, length, REQUEST_BYTES)))
        return body.data

    def keys(self, prefix: str) -> list[str]:
        folder = check_prefix(prefix)
        return self._anywhere(
            f"list {prefix}",
            lambda store: sorted(entry["path"] for page in obstore.list(store, folder) for entry in page),
        )

    def delete(self, keys: Sequence[str]) -> None:
        checked = [check_key(key) for key in keys]
        if checked:
            self._anywhere("delete", lambda store: _delete(store, checked))

    def _size(self, key: str) -> int:
        def head(store: S3Store) -> int:
            try:
                return obstore.head(store, key)["size"]
            except FileNotFoundError:
                raise MissingBlobError(f"no object {key}") from None

        return self._anywhere(f"read {key}", head)

    def _range(self, key: str, offset: int, length: int) -> memoryview:
        def fetch(store: S3Store) -> memoryview:
            try:
                result = obstore.get(store, key, options={"range": (offset, offset + length)})
            except FileNotFoundError:
                raise MissingBlobError(f"no object {key}") from None
            except BaseError as error:
                if "416 Range Not Satisfiable" in str(error):  # obstore has no class for it
                    raise MissingBlobError(f"{key} has at most {offset} bytes") from None
                raise
            if (size := result.meta["size"]) < offset + length:
                raise MissingBlobError(f"{key} has only {size} bytes")
            return memoryview(result.bytes())

        return self._anywhere(f"read {key}", fetch)

    def _anywhere(self, action: str, request: Callable[[S3Store], T]) -> T:
        """Try each endpoint once, starting with the one that has gone longest without failing."""
        causes = []
        for endpoint in sorted(self._failed_at, key=self._failed_at.__getitem__):
            try:
                return request(self._store(endpoint))
            except (BaseError, OSError) as error:
                self._failed_at[endpoint] = time.monotonic()
                causes.append(str(error).partition("\n\nDebug source")[0][:500])
        raise BlobsError(f"cannot {action}: {'; '.join(causes)}")

    def _store(self, endpoint: str) -> S3Store:
        if endpoint not in self._stores:
            spec = self._spec
            options: ClientConfig = {
                "allow_http": endpoint.startswith("http://"),
                "connect_timeout": timedelta(seconds=CONNECT_S),
                "timeout": timedelta(seconds=spec.timeout_s),
            }
            if spec.ca_pem is not None:
                options["root_certificate"] = spec.ca_pem
                # Trust it alone, and spare each worker the loading. The key is object_store's; obstore's types lack it.
                options["disable_system_certificates"] = True  # type: ignore[typeddict-unknown-key]
            self._stores[endpoint] = S3Store(
                spec.bucket,
                endpoint=endpoint,
                region=spec.region,
                access_key_id=spec.access_key,
                secret_access_key=spec.secret_key,
                client_options=options,
                # One quick retry covers a connection that had gone stale. After that, try another endpoint.
                retry_config={
                    "max_retries": 1,
                    "retry_timeout": timedelta(seconds=1),
                    "backoff": {"init_backoff": timedelta(milliseconds=10)},
                },
            )
        return self._stores[endpoint]


def _delete(store: S3Store, keys: Sequence[str]) -> None:
    """Unlike S3, Garage calls a missing key an error, and that one error hides how the rest of the batch fared."""
    try:
        obstore.delete(store, keys)
    except BaseError as error:
        if "NoSuchKey" not in str(error):
            raise
        if len(keys) > 1:
            for key in keys:
                _delete(store, [key])


def _slices(views: Sequence[memoryview]) -> Iterator[bytes]:
    """Small enough that obstore's limit on uploads in flight also limits memory."""
    for view in views:
        for start in range(0, len(view), 1 << 20):
            yield bytes(view[start : start + (1 << 20)])


def _check_endpoint(endpoint: str) -> None:
    url = urlsplit(endpoint)
    if not url.hostname or not (url.scheme == "https" or (url.scheme == "http" and is_loopback(url.hostname))):
        raise ValueError(f"bad S3 endpoint {endpoint!r}: expected https://HOST:PORT (http:// only on this host)")
