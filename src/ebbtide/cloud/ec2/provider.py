"""The `Provider` calls, on boto3."""

import asyncio
import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from typing import TYPE_CHECKING, TypeVar

import boto3
from botocore.config import Config
from botocore.exceptions import (
    ClientError,
    CredentialRetrievalError,
    NoCredentialsError,
    ParamValidationError,
)
from msgspec import structs

from ebbtide.cloud.ec2.launch import DEPLOYMENT_TAG, ENLISTED, ENLISTED_TAG, TOKEN_TAG, offer_of, run_request
from ebbtide.cloud.provider import (
    CloudError,
    Instance,
    NoCapacityError,
    NoneLeftError,
    PartlyListedError,
    RejectedError,
    ThrottledError,
)
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.protocol.agent_settings import Bootstrap

if TYPE_CHECKING:
    from mypy_boto3_ec2 import EC2Client
    from mypy_boto3_ec2.type_defs import FilterTypeDef, InstanceStatusSummaryTypeDef, InstanceTypeDef

T = TypeVar("T")

THREADS = 16
PAGE_SIZE = 1000
IDS_A_CALL = 100  # a request may have 200 filter values in all

_REFUSALS: dict[str, type[CloudError]] = {
    "RequestLimitExceeded": ThrottledError,
    "ThrottlingException": ThrottledError,
    # EC2 lowers a launch to what its hardware has room for, but may refuse one whole that goes over a quota.
    "InsufficientInstanceCapacity": NoneLeftError,
    "SpotMaxPriceTooLow": NoneLeftError,
    "InsufficientCapacity": NoCapacityError,
    "UnfulfillableCapacity": NoCapacityError,
    "InsufficientVolumeCapacity": NoCapacityError,
    "InsufficientFreeAddressesInSubnet": NoCapacityError,
    "RequestResourceCountExceeded": NoCapacityError,
    "ResourceCountExceeded": NoCapacityError,
    "InstanceLimitExceeded": NoCapacityError,
    "VcpuLimitExceeded": NoCapacityError,
    "MaxSpotInstanceCountExceeded": NoCapacityError,
    "VolumeLimitExceeded": NoCapacityError,
    "MaxIOPSLimitExceeded": NoCapacityError,
    "NetworkInterfaceLimitExceeded": NoCapacityError,
}
_NO_CREDENTIALS = "no AWS credentials were found; give the service's host an instance role, or set keys in [cloud.ec2]"
_TOKEN_SPENT = ("IdempotentParameterMismatch", "IdempotentInstanceTerminated")
_NOT_FOUND = "InvalidInstanceID.NotFound"
_ONE_BAD_ID = (_NOT_FOUND, "InvalidInstanceID.Malformed", "OperationNotPermitted")
_ENDED_AT = re.compile(
    r"\((\d{4}-\d\d-\d\d \d\d:\d\d:\d\d) (?:GMT|UTC)\)"
)  # in a reason for a change of state, if at all
_HELD_STATES = ["pending", "running", "stopping", "stopped"]  # a stopped machine's disk is still billed

# Only the caller retries. If boto3 did, it might report a refusal after an earlier try had been carried out.
_CONFIG = Config(retries={"total_max_attempts": 1}, connect_timeout=5, read_timeout=30, max_pool_connections=THREADS)


class Ec2Provider:
    """The `Provider` for EC2. It finds a deployment's machines by their tags."""

    def __init__(self, spec: Ec2Spec, deployment: str) -> None:
        self._spec, self._deployment = spec, deployment
        self._ec2 = self._connect()
        self._seen: set[str] = set()  # the machines that the last listing, or a launch since, has shown to be ours
        self._booting: dict[str, str] = {}  # those that the last listing showed with no mark, and their zones
        self._threads = ThreadPoolExecutor(THREADS, "ec2")  # its own, so that hung calls hold up nothing else

    async def launch(self, token: str, count: int, bootstrap: Bootstrap) -> list[Instance]:
        return await self._call(lambda: self._launch(token, count, bootstrap))

    async def instances(self) -> list[Instance]:
        return await self._call(self._list)

    async def frozen(self) -> list[str]:
        return await self._call(self._frozen)

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        return await self._call(lambda: self._terminate(list(ids)))

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        return await self._call(lambda: self._ended_ago_s(list(ids)))

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        return await self._call(lambda: {item["InstanceId"]: _why_ended(item) for item in self._ended(list(ids))})

    async def now(self) -> float:
        return await self._call(self._now)

    async def regions(self) -> set[str]:
        """The account's, and all those of other partitions, such as China's, of which EC2 says nothing here."""
        session = boto3.Session()
        others = set(session.get_available_partitions()) - {self._ec2.meta.partition}
        listed = await self._call(lambda: {one["RegionName"] for one in self._ec2.describe_regions()["Regions"]})
        return listed.union(*(session.get_available_regions("ec2", partition) for partition in others))

    async def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._ec2.close()

    def _connect(self) -> "EC2Client":
        spec = self._spec
        session = boto3.Session(spec.access_key, spec.secret_key, region_name=spec.region)
        return session.client("ec2", endpoint_url=spec.endpoint, config=_CONFIG)

    def _with_credentials(self, call: Callable[[], T]) -> T:
        """A client that found no credentials at first, as when the metadata service refused, never looks again."""
        try:
            return call()
        except NoCredentialsError:
            self._ec2 = self._connect()
            raise

    async def _call(self, call: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._threads, self._with_credentials, call)
        except CloudError:
            raise
        except ClientError as error:
            raise _kind(error)(str(error)) from error
        except NoCredentialsError as error:
            raise RejectedError(_NO_CREDENTIALS) from error
        except (CredentialRetrievalError, ParamValidationError) as error:
            raise RejectedError(f"no request could be made to EC2: {error}") from error
        except Exception as error:  # botocore's error for a reply that is empty, or not XML, is a plain exception
            raise CloudError(f"no answer from EC2: {error}") from error

    def _launch(self, token: str, count: int, bootstrap: Bootstrap) -> list[Instance]:
        try:
            reply = self._ec2.run_instances(**run_request(self._spec, self._deployment, token, count, bootstrap))
        except ClientError as error:
            # The token has launched before, perhaps under settings that have since been changed.
            if _code(error) in _TOKEN_SPENT and (earlier := list(self._describe(_tagged(TOKEN_TAG, token)))):
                return earlier
            is_elsewhere = _code(error) == "Unsupported" and self._spec.choices > 1  # not every zone has every type
            kind = NoneLeftError if is_elsewhere else _kind(error)
            raise kind(f"{_code(error)} for {offer_of(self._spec, token)}: {_message(error)}") from error
        self._seen.update(item["InstanceId"] for item in reply["Instances"])
        return [Instance(item["InstanceId"], token, item["LaunchTime"].timestamp()) for item in reply["Instances"]]

    def _describe(self, *filters: "FilterTypeDef") -> Iterator[Instance]:
        return map(_instance, self._items(*filters))

    def _list(self) -> list[Instance]:
        try:
            items = list(self._items({"Name": "instance-state-name", "Values": _HELD_STATES}))
        except ClientError as error:
            if _kind(error) is CloudError and (found := self._booting_by_id()):
                raise PartlyListedError(str(error), found) from error
            raise
        self._seen = {item["InstanceId"] for item in items}
        unmarked = (item for item in items if ENLISTED_TAG not in _tags(item))
        self._booting = {item["InstanceId"]: item["Placement"]["AvailabilityZone"] for item in unmarked}
        return list(map(_instance, items))

    def _booting_by_id(self) -> list[Instance]:
        """While a zone is disrupted, EC2 answers only questions by id that are all about other zones."""
        booting, items = self._booting, []
        for zone in set(booting.values()):
            for batch in _batches([id for id in booting if booting[id] == zone]):
                with suppress(ClientError):
                    items += self._ours_by_id(batch)
        return [_instance(item) for item in items if item["State"]["Name"] in _HELD_STATES]

    def _ended(self, ids: list[str]) -> Iterator["InstanceTypeDef"]:
        for batch in _batches(ids):
            items = self._items({"Name": "instance-id", "Values": batch})
            yield from (item for item in items if item["State"]["Name"] not in _HELD_STATES)

    def _ended_ago_s(self, ids: list[str]) -> dict[str, float]:
        now = self._now()
        return {
            item["InstanceId"]: now - datetime.fromisoformat(f"{found[1]}Z").timestamp()
            for item in self._ended(ids)
            if (found := _ENDED_AT.search(f"{item.get('StateTransitionReason', '')} {_last_words(item)}"))
        }

    def _items(self, *filters: "FilterTypeDef") -> Iterator["InstanceTypeDef"]:
        pages = self._ec2.get_paginator("describe_instances").paginate(
            Filters=[_tagged(DEPLOYMENT_TAG, self._deployment), *filters], PaginationConfig={"PageSize": PAGE_SIZE}
        )
        for page in pages:
            for reservation in page["Reservations"]:
                for item in reservation["Instances"]:
                    if _tags(item).get(DEPLOYMENT_TAG) == self._deployment:  # a filter takes * and ? for wildcards
                        yield item

    def _frozen(self) -> list[str]:
        """Machines whose system does not answer their own host, while that host and its network are well."""
        pages = self._ec2.get_paginator("describe_instance_status").paginate(
            Filters=[
                {"Name": "instance-status.reachability", "Values": ["failed"]},
                {"Name": "system-status.reachability", "Values": ["passed"]},
            ],
            PaginationConfig={"PageSize": PAGE_SIZE},
        )
        # The filters only shorten the answer. A server that ignores them must not get healthy machines terminated.
        return self._ours(
            [
                item["InstanceId"]
                for page in pages
                for item in page["InstanceStatuses"]
                if _reachability(item.get("InstanceStatus", {})) == "failed"
                and _reachability(item.get("SystemStatus", {})) == "passed"
            ]
        )

    def _now(self) -> float:
        """Every reply is dated. That includes the refusal which a host gets if its own clock is far off."""
        try:
            reply = self._ec2.describe_instances(Filters=[_tagged(TOKEN_TAG, "none")])
            headers = reply["ResponseMetadata"]["HTTPHeaders"]
        except ClientError as error:
            headers = error.response["ResponseMetadata"]["HTTPHeaders"]
        try:
            return parsedate_to_datetime(headers.get("date", "")).timestamp()
        except ValueError:
            raise CloudError("EC2's reply has no date") from None

    def _ours(self, ids: list[str]) -> list[str]:
        """Those of `ids` that are listed as this deployment's."""
        return [
            found.id
            for batch in _batches(ids)
            for found in self._describe({"Name": "instance-id", "Values": batch})
            if found.id in batch
        ]

    def _terminate(self, ids: list[str]) -> list[str]:
        refused: dict[str, ClientError] = {}
        unknown: list[str] = []
        for batch in _batches(ids):
            try:
                ours = self._ours(batch)
            except ClientError:  # while any zone of the region is disrupted, every search by filter fails
                refused |= _halving(self._end, [id for id in batch if id in self._seen])
                batch = [id for id in batch if id not in self._seen]
                ours = [item["InstanceId"] for item in self._ours_by_id(batch)]
            unknown += [id for id in batch if id not in ours]
            refused |= _halving(self._end, ours)
        for error in refused.values():
            if _code(error) != _NOT_FOUND:
                raise error
        return [*unknown, *refused]

    def _end(self, ids: list[str]) -> None:
        self._ec2.terminate_instances(InstanceIds=ids)

    def _ours_by_id(self, ids: list[str]) -> list["InstanceTypeDef"]:
        """As `_ours`, but it needs only the machines' own zone. Each unknown id costs further calls."""
        items: list[InstanceTypeDef] = []

        def look_up(some: list[str]) -> None:
            for reservation in self._ec2.describe_instances(InstanceIds=some)["Reservations"]:
                items.extend(reservation["Instances"])

        _halving(look_up, ids)
        return [one for one in items if one["InstanceId"] in ids and _tags(one).get(DEPLOYMENT_TAG) == self._deployment]


def _instance(item: "InstanceTypeDef") -> Instance:
    tags = _tags(item)
    return Instance(item["InstanceId"], tags.get(TOKEN_TAG, ""), item["LaunchTime"].timestamp(), ENLISTED_TAG in tags)


async def is_no_region(spec: Ec2Spec, asked_in: str) -> bool:
    """Whether another region shows that the one in `spec` does not exist."""
    provider = Ec2Provider(structs.replace(spec, region=asked_in), "")
    try:
        return spec.region not in await provider.regions()
    except CloudError:
        return False
    finally:
        await provider.close()


def _halving(call: Callable[[list[str]], None], ids: list[str]) -> dict[str, ClientError]:
    """One bad id fails a whole call, and must not hold the others back. Returns the bad ids, with their errors."""
    try:
        if ids:
            call(ids)
    except ClientError as error:
        if _code(error) not in _ONE_BAD_ID:
            raise
        if len(ids) > 1:
            half = len(ids) // 2
            return _halving(call, ids[:half]) | _halving(call, ids[half:])
        return {ids[0]: error}
    return {}


def _last_words(item: "InstanceTypeDef") -> str:
    """EC2 knows neither when nor why a machine powered itself off, so the guest leaves both in its tag."""
    value = _tags(item).get(ENLISTED_TAG, "")
    return "" if value == ENLISTED else value


def _why_ended(item: "InstanceTypeDef") -> str:
    reason = item.get("StateReason", {})
    code, message = reason.get("Code", ""), reason.get("Message", "")
    parts = ["" if message.startswith(code) else code, message, _last_words(item)]
    return "; ".join(filter(None, parts)) or "EC2 gives no reason"


def _reachability(checks: "InstanceStatusSummaryTypeDef") -> str | None:
    return next(
        (check.get("Status") for check in checks.get("Details", []) if check.get("Name") == "reachability"), None
    )


def _batches(ids: list[str]) -> list[list[str]]:
    return [ids[start : start + IDS_A_CALL] for start in range(0, len(ids), IDS_A_CALL)]


def _kind(error: ClientError) -> type[CloudError]:
    """EC2 answers 400 to 499 when the request itself is at fault, so repeating it will not help."""
    status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
    rejected = 400 <= status < 500 and status not in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    return _REFUSALS.get(_code(error), RejectedError if rejected else CloudError)


def _code(error: ClientError) -> str:
    return error.response.get("Error", {}).get("Code", "")


def _message(error: ClientError) -> str:
    return (error.response.get("Error", {}).get("Message") or str(error)).rstrip(".")


def _tagged(key: str, value: str) -> "FilterTypeDef":
    return {"Name": f"tag:{key}", "Values": [value]}


def _tags(item: "InstanceTypeDef") -> dict[str, str]:
    return {tag["Key"]: tag.get("Value", "") for tag in item.get("Tags", [])}
