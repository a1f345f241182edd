"""The replicated checkpoint store: any S3 service, through obstore.

Only the spec, never an environment variable, decides where requests go and how they are signed.

A missing or damaged object makes a job give up a checkpoint, and any web server may answer at an endpoint's address. So
an answer is believed only once it is known to come from the bucket. An object shows that by its metadata, and a
listing by its keys. For any other answer, the same endpoint must then return the deployment's mark.
"""

import asyncio
import contextlib
import functools
import os
import random
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from http import HTTPStatus
from typing import TYPE_CHECKING, Literal, TypeVar

import msgspec
import numpy as np
import obstore
from obstore.exceptions import BaseError, InvalidPathError
from obstore.store import S3Store

from ebbtide.store.blobs import (
    MARKS,
    SPACE_KEY,
    UPLOADS_AT_ONCE,
    BlobsError,
    Buffer,
    DeniedError,
    MissingBlobError,
    S3Spec,
    Space,
    StoreFullError,
    UnmarkedError,
    check_endpoint,
    check_key,
    check_prefix,
    check_range,
    host_and_port,
    is_key,
    mark_keys,
)
from ebbtide.store.s3_endpoints import Endpoints, first_answer
from ebbtide.store.s3_refusals import Refusal, code_in, describe, refusal_in, status_in
from ebbtide.transport.uploads import UploadWatch, cut_connections

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult
    from obstore.store import ClientConfig, S3Config

# Objects move in requests of this size, so that little memory is in flight.
REQUEST_BYTES = 8 << 20
QUICK_BYTES = 64 << 10  # a write this small is timed whole, like the wait for any answer
DOWNLOADS_AT_ONCE = 4
_NO_LIMIT = timedelta(days=1)
_LOOKS = 30  # at an upload's connections, within the time for which it may be silent
CONNECT_S = 3.0
PROBE_S = 2.0  # an endpoint is probed while a request waits so long, and has so long to answer each probe
SLOW_DOWN_PAUSES_S = 0.1, 0.2, 0.4, 0.8, 1.6, 3.2  # the longest; each is drawn from zero up to that
_LISTED_AT_ONCE = 1000  # keys in one page of a listing
_METADATA = {"writer": "ebbtide"}

_FAILURES = BaseError, OSError, BlobsError, msgspec.DecodeError  # of one endpoint, after which another is tried

_OUTSIDE_SETTING = re.compile(r"AWS_.*|.*_PROXY", re.IGNORECASE)
_hiding = threading.Lock()

T = TypeVar("T")
_Use = Literal["requests", "uploads", "single deletes", "probes"]  # each needs a client with other settings


class S3Blobs:
    """Implements `Blobs`, and prefers those of the spec's endpoints that answer promptly."""

    def __init__(self, spec: S3Spec) -> None:
        if not spec.endpoints:
            raise ValueError("the S3 store needs at least one endpoint")
        for endpoint in spec.endpoints:
            check_endpoint(endpoint)
        self._spec = spec
        self._stores: dict[tuple[str, _Use], S3Store] = {}  # made on first use, as each may load certificates
        self._marked: set[str] = set()  # the endpoints that have shown the mark, and not failed since
        self._probing: set[str] = set()  # the endpoints that are being probed, or have just answered a probe
        self._endpoints = Endpoints(spec.endpoints)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        check_key(key)
        views = [memoryview(part).cast("B") for part in parts if memoryview(part).nbytes]

        def upload(store: S3Store) -> None:
            if sum(map(len, views)) <= QUICK_BYTES:
                obstore.put(store, key, b"".join(views), attributes=_METADATA, use_multipart=False)
                return
            sending = _send(self._store(store.config["endpoint"], "uploads"), key, views, self._spec)
            asyncio.run_coroutine_threadsafe(sending, _upload_loop(os.getpid())).result()

        self._anywhere(f"write {key}", upload)

    def get(self, key: str, offset: int = 0, length: int | None = None) -> Buffer:
        check_range(offset, length)
        check_key(key)
        if not length or length > REQUEST_BYTES:  # otherwise the one request tells the size as well
            size = self._size(key, offset + (length or 0))
            length = size - offset if length is None else length
        body = np.empty(length, np.uint8)

        def fill(start: int) -> None:
            part = body[start : start + REQUEST_BYTES]
            part[:] = np.frombuffer(self._range(key, offset + start, len(part)), np.uint8)

        with ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as threads:
            list(threads.map(fill, range(0, length, REQUEST_BYTES)))
        return body.data

    def keys(self, prefix: str) -> list[str]:
        return sorted(self.sizes(prefix))

    def sizes(self, prefix: str) -> dict[str, int]:
        folder = check_prefix(prefix)

        def listing(store: S3Store) -> dict[str, int]:
            found = {entry["path"]: entry["size"] for page in obstore.list(store, folder) for entry in page}
            # obstore takes any web page for a last, empty page of the listing.
            if self._spec.owner and prefix < MARKS and len(found) % _LISTED_AT_ONCE == 0:
                try:
                    found |= _list_past(store, prefix, max(found, default=folder))
                except InvalidPathError:  # a stranger's key, which obstore rejects. Only a real listing has one
                    self._check_mark(store)
            return {key: size for key, size in found.items() if is_key(key)}

        return self._anywhere(f"list {prefix}", listing)

    def arrived_at(self, key: str) -> float:
        check_key(key)
        return self._anywhere(f"read {key}", lambda store: _fetch(store, key).meta["last_modified"].timestamp())

    def space(self) -> Space | None:
        """Only Ebbtide's Garage nodes answer this. To any other server it is a read of a missing object."""

        def ask(store: S3Store) -> Space:
            return msgspec.json.decode(bytes(_fetch(store, SPACE_KEY).bytes()), type=Space)

        with contextlib.suppress(MissingBlobError):
            return self._anywhere("ask for free space", ask)
        return None

    def delete(self, keys: Sequence[str]) -> None:
        def delete(store: S3Store) -> None:
            try:
                _delete(store, checked)
            except BaseError as error:
                if refusal_in(error) is not Refusal.UNSUPPORTED:  # not every service has `DeleteObjects`
                    raise
                _delete(self._store(store.config["endpoint"], "single deletes"), checked)
            self._check_mark(store)

        if checked := [check_key(key) for key in keys]:
            self._anywhere("delete", delete)

    def _size(self, key: str, least: int) -> int:
        def head(store: S3Store) -> int:
            try:
                result = obstore.get(store, key, options={"head": True})
            except (BaseError, FileNotFoundError) as error:
                if not isinstance(error, FileNotFoundError) and status_in(error) != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
                # The answer to a HEAD has no body, which would say what is missing, or ask for fewer requests.
                result = _fetch(store, key)
            return self._checked_size(store, key, result, least)

        return self._anywhere(f"read {key}", head, is_read=True)

    def _checked_size(self, store: S3Store, key: str, result: "GetResult", least: int) -> int:
        if (size := result.meta["size"]) < least:
            raise MissingBlobError(f"{key} has only {size} bytes")
        if not result.attributes.items() >= _METADATA.items():  # an earlier release's object, or a copy, has none
            self._check_mark(store)
        return size

    def _range(self, key: str, offset: int, length: int) -> memoryview:
        def fetch(store: S3Store) -> memoryview:
            result = _fetch(store, key, {"range": (offset, offset + length)})
            self._checked_size(store, key, result, offset + length)
            return memoryview(result.bytes())

        return self._anywhere(f"read {key}", fetch, is_read=True)

    def _anywhere(self, action: str, request: Callable[[S3Store], T], is_read: bool = False) -> T:
        """Tries each endpoint once. A read that is kept waiting also goes to the next, and the first answer counts.

        A write is never repeated while it may still arrive, since it could then bring back what has been deleted.
        """
        errors: dict[str, Exception] = {}

        def ask(endpoint: str) -> T:
            try:
                with self._watched(endpoint):
                    return _slowing_down(functools.partial(self._at, endpoint, request))
            except _FAILURES as error:
                self._marked.discard(endpoint)
                self._endpoints.failed_at[endpoint], errors[endpoint] = time.monotonic(), error
                raise

        endpoints = self._endpoints.in_order(now := time.monotonic())
        if is_read and len(endpoints) > 1:
            if answer := first_answer(ask, endpoints, functools.partial(self._endpoints.patience_s, now), _FAILURES):
                return answer[0]
        else:
            for endpoint in endpoints:
                with contextlib.suppress(*_FAILURES):
                    return ask(endpoint)
        raise self._failure(action, errors)

    @contextlib.contextmanager
    def _watched(self, endpoint: str) -> Iterator[None]:
        """Times a request. A paused server keeps its connections open, and a busy one may take all of `timeout_s`."""

        def note_wait() -> None:
            self._endpoints.waited(now := time.monotonic(), endpoint, now - began_at)

        began_at = time.monotonic()
        with contextlib.ExitStack() as stack:
            if len(self._spec.endpoints) > 1:
                watch = self._watch(endpoint, note_wait)
                stack.callback(asyncio.run_coroutine_threadsafe(watch, _upload_loop(os.getpid())).cancel)
                stack.callback(note_wait)
            yield

    async def _watch(self, endpoint: str, note_wait: Callable[[], None]) -> None:
        while True:
            await asyncio.sleep(PROBE_S)
            note_wait()
            if endpoint not in self._probing:
                self._probing.add(endpoint)
                threading.Thread(target=self._cut_if_silent, args=[endpoint], name="s3-probe", daemon=True).start()

    def _cut_if_silent(self, endpoint: str) -> None:
        """Another must answer between two of its silences, or the fault may be this host's own."""
        others = (other for other in self._spec.endpoints if other != endpoint)
        if not self._answers(endpoint) and any(map(self._answers, others)) and not self._answers(endpoint):
            cut_connections(*host_and_port(endpoint))
        time.sleep(PROBE_S / 2)
        self._probing.discard(endpoint)

    def _answers(self, endpoint: str) -> bool:
        """The probe has no signature, so a server that runs refuses it at once, without asking a disk or a peer."""
        try:
            obstore.get(self._store(endpoint, "probes"), SPACE_KEY)
        except (BaseError, OSError) as error:
            return refusal_in(error) is not None
        return True

    def _failure(self, action: str, errors: Mapping[str, Exception]) -> Exception:
        if all(isinstance(error, UnmarkedError) for error in errors.values()):
            return next(iter(errors.values()))
        refusals, causes = set(), []
        for endpoint, error in errors.items():
            refusals.add(refusal := refusal_in(error))
            if refusal is Refusal.NO_BUCKET:
                causes.append(f"the bucket {self._spec.bucket} does not exist at {endpoint}")
            elif refusal is Refusal.DENIED:
                causes.append(f"the bucket {self._spec.bucket} at {endpoint} answers {code_in(error)}")
            else:
                causes.append(describe(error))
        kind = StoreFullError if Refusal.FULL in refusals else DeniedError if Refusal.DENIED in refusals else BlobsError
        return kind(f"cannot {action}: {'; '.join(causes)}")

    def _at(self, endpoint: str, request: Callable[[S3Store], T]) -> T:
        store = self._store(endpoint)
        if endpoint not in self._marked:
            self._check_mark(store)
            self._marked.add(endpoint)
        try:
            return request(store)
        except MissingBlobError:
            self._check_mark(store)
            raise

    def _check_mark(self, store: S3Store) -> None:
        if owner := self._spec.owner:
            for key in mark_keys(owner):
                with contextlib.suppress(MissingBlobError):
                    if (result := _fetch(store, key)).meta["size"] == len(key) and result.bytes() == key.encode():
                        return
            raise UnmarkedError(f"the bucket {self._spec.bucket} at {store.config['endpoint']}", owner)

    def _store(self, endpoint: str, use: _Use = "requests") -> S3Store:
        """obstore's `read_timeout` runs from the start of a request, so `_send` times the silences of an upload."""
        if (endpoint, use) not in self._stores:
            spec = self._spec
            options: ClientConfig = {
                "allow_http": endpoint.startswith("http://"),
                "connect_timeout": timedelta(seconds=CONNECT_S),
                "timeout": timedelta(seconds=PROBE_S) if use == "probes" else _NO_LIMIT,
                "read_timeout": _NO_LIMIT if use == "uploads" else timedelta(seconds=spec.timeout_s),
            }
            if spec.ca_pem is not None:
                options["root_certificate"] = spec.ca_pem
                # Trust it alone, and spare each worker the loading. The key is object_store's; obstore's types lack it.
                options["disable_system_certificates"] = True  # type: ignore[typeddict-unknown-key]
            with _environment_hidden():
                self._stores[endpoint, use] = S3Store(
                    spec.bucket,
                    endpoint=endpoint,
                    region=spec.region,
                    config=_credentials(spec),
                    disable_bulk_delete=use == "single deletes",
                    skip_signature=use == "probes",
                    client_options=options,
                    # One quick retry covers a connection that had gone stale. After that, try another endpoint.
                    retry_config={
                        "max_retries": 1,
                        "retry_timeout": timedelta(seconds=1),
                        "backoff": {"init_backoff": timedelta(milliseconds=10)},
                    },
                )
        return self._stores[endpoint, use]


@contextlib.contextmanager
def _environment_hidden() -> Iterator[None]:
    """Hides the AWS and proxy variables from obstore, which reads them whenever it makes a client.

    Some of them outrank its arguments, and others, such as a session token or an encryption key, have no argument that
    turns them off. `os.environ` keeps them all the while, so a job's own code still finds them.
    """
    with _hiding:
        hidden = {name: value for name, value in os.environ.items() if _OUTSIDE_SETTING.fullmatch(name)}
        for name in hidden:
            os.unsetenv(name)
        try:
            yield
        finally:
            for name, value in hidden.items():
                os.putenv(name, value)


def _fetch(store: S3Store, key: str, options: "GetOptions | None" = None) -> "GetResult":
    """A 404 may also mean that the bucket is missing, or that some other server has the address. Those are outages."""
    try:
        return obstore.get(store, key, options=options)
    except (BaseError, FileNotFoundError) as error:
        if refusal_in(error) is Refusal.NO_KEY:
            raise MissingBlobError(f"no object {key}") from None
        if refusal_in(error) is Refusal.BEYOND_END:
            raise MissingBlobError(f"{key} is shorter than expected") from None
        raise


def _list_past(store: S3Store, prefix: str, after: str) -> dict[str, int]:
    """The keys with this prefix that follow `after`. The listing must go on to a later key, if only to a mark."""
    found = {}
    for page in obstore.list(store, offset=after, chunk_size=1):
        for entry in page:
            if entry["path"].startswith(prefix):
                found[entry["path"]] = entry["size"]
            elif entry["path"] > prefix:
                return found
    raise BlobsError("the answer is not a listing of this cluster's bucket")


def _slowing_down(request: Callable[[], T]) -> T:
    """S3 asks for fewer requests while it scales a prefix. That is no outage, and another endpoint would not help."""
    for pause_s in SLOW_DOWN_PAUSES_S:
        try:
            return request()
        except BaseError as error:
            if refusal_in(error) is not Refusal.SLOW_DOWN:
                raise
        time.sleep(random.SystemRandom().uniform(0, pause_s))
    return request()


def _delete(store: S3Store, keys: Sequence[str]) -> None:
    """Unlike S3, Garage calls a missing key an error, and that one error hides how the rest of the batch fared."""
    try:
        obstore.delete(store, keys)
    except (BaseError, FileNotFoundError) as error:
        if refusal_in(error) is not Refusal.NO_KEY:
            raise
        if len(keys) > 1:
            for key in keys:
                _delete(store, [key])


def _credentials(spec: S3Spec) -> "S3Config":
    """obstore fetches a role's keys itself, and again before they expire."""
    if spec.metadata_url:
        return {"metadata_endpoint": spec.metadata_url.rstrip("/")}
    keys: S3Config = {"access_key_id": spec.access_key, "secret_access_key": spec.secret_key}
    if spec.session_token:
        keys["session_token"] = spec.session_token
    return keys


@functools.cache
def _upload_loop(pid: int) -> asyncio.AbstractEventLoop:
    """One for each process. Only an upload that runs on an event loop can be cancelled."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="s3-uploads", daemon=True).start()
    return loop


async def _send(store: S3Store, key: str, views: Sequence[memoryview], spec: S3Spec) -> None:
    """Uploads an object, for as long as its bytes keep moving."""
    watch, is_large, quiet_looks = UploadWatch(spec.ports), sum(map(len, views)) > REQUEST_BYTES, 0

    def slices() -> Iterator[bytes]:
        nonlocal quiet_looks
        for piece in _slices(views):
            quiet_looks = 0
            yield piece

    sending = asyncio.ensure_future(
        obstore.put_async(
            store,
            key,
            slices() if is_large else b"".join(views),
            attributes=_METADATA,
            use_multipart=is_large,
            chunk_size=REQUEST_BYTES,
            max_concurrency=UPLOADS_AT_ONCE,
        )
    )
    while not (await asyncio.wait([sending], timeout=spec.timeout_s / _LOOKS))[0]:
        quiet_looks = 0 if watch.has_moved() else quiet_looks + 1
        if quiet_looks > _LOOKS:
            sending.cancel()
            raise TimeoutError(f"timed out: nothing was sent or answered for {spec.timeout_s:g} s")
    sending.result()


def _slices(views: Sequence[memoryview]) -> Iterator[bytes]:
    """Small enough that obstore's limit on uploads in flight also limits memory."""
    for view in views:
        for start in range(0, len(view), 1 << 20):
            yield bytes(view[start : start + (1 << 20)])
