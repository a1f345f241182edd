"""The `Provider` calls, on boto3."""

import asyncio
import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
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

from ebbtide.cloud.ec2.launch import DEPLOYMENT_TAG, ENLISTED_TAG, TOKEN_TAG, run_request
from ebbtide.cloud.provider import CloudError, Instance, NoCapacityError, RejectedError, ThrottledError
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.protocol.agent_settings import Bootstrap

if TYPE_CHECKING:
    from mypy_boto3_ec2.type_defs import FilterTypeDef, InstanceStatusSummaryTypeDef, InstanceTypeDef

T = TypeVar("T")

THREADS = 16
PAGE_SIZE = 1000
IDS_A_CALL = 100  # a request may have 200 filter values in all

_REFUSALS: dict[str, type[CloudError]] = {
    "RequestLimitExceeded": ThrottledError,
    "ThrottlingException": ThrottledError,
    "RequestResourceCountExceeded": ThrottledError,
    "InsufficientInstanceCapacity": NoCapacityError,
    "InsufficientCapacity": NoCapacityError,
    "InsufficientFreeAddressesInSubnet": NoCapacityError,
    "InstanceLimitExceeded": NoCapacityError,
    "VcpuLimitExceeded": NoCapacityError,
    "MaxSpotInstanceCountExceeded": NoCapacityError,
    "SpotMaxPriceTooLow": NoCapacityError,
}
_TOKEN_SPENT = ("IdempotentParameterMismatch", "IdempotentInstanceTerminated")
_NOT_FOUND = "InvalidInstanceID.NotFound"
_ONE_BAD_ID = (_NOT_FOUND, "OperationNotPermitted")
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
        session = boto3.Session(spec.access_key, spec.secret_key, region_name=spec.region)
        self._ec2 = session.client("ec2", endpoint_url=spec.endpoint, config=_CONFIG)
        self._threads = ThreadPoolExecutor(THREADS, "ec2")  # its own, so that hung calls hold up nothing else

    async def launch(self, token: str, count: int, bootstrap: Bootstrap) -> list[Instance]:
        return await self._call(lambda: self._launch(token, count, bootstrap))

    async def instances(self) -> list[Instance]:
        return await self._call(lambda: list(self._describe({"Name": "instance-state-name", "Values": _HELD_STATES})))

    async def frozen(self) -> list[str]:
        return await self._call(self._frozen)

    async def terminate(self, ids: Sequence[str]) -> list[str]:
        return await self._call(lambda: self._terminate(list(ids)))

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        return await self._call(lambda: self._ended_ago_s(list(ids)))

    async def now(self) -> float:
        return await self._call(self._now)

    async def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._ec2.close()

    async def _call(self, call: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._threads, call)
        except ClientError as error:
            raise _kind(error)(str(error)) from error
        except (NoCredentialsError, CredentialRetrievalError, ParamValidationError) as error:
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
            raise
        return [Instance(item["InstanceId"], token, item["LaunchTime"].timestamp()) for item in reply["Instances"]]

    def _describe(self, *filters: "FilterTypeDef") -> Iterator[Instance]:
        for item in self._items(*filters):
            tags = _tags(item)
            token, launched_at = tags.get(TOKEN_TAG, ""), item["LaunchTime"].timestamp()
            yield Instance(item["InstanceId"], token, launched_at, ENLISTED_TAG in tags)

    def _ended_ago_s(self, ids: list[str]) -> dict[str, float]:
        now = self._now()
        return {
            item["InstanceId"]: now - datetime.fromisoformat(f"{found[1]}Z").timestamp()
            for batch in _batches(ids)
            for item in self._items({"Name": "instance-id", "Values": batch})
            if item["State"]["Name"] not in _HELD_STATES
            and (found := _ENDED_AT.search(item.get("StateTransitionReason", "")))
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
            ours = self._ours(batch)
            unknown += [id for id in batch if id not in ours]
            refused |= self._terminate_halving(ours)
        for error in refused.values():
            if _code(error) != _NOT_FOUND:
                raise error
        return [*unknown, *refused]

    def _terminate_halving(self, ids: list[str]) -> dict[str, ClientError]:
        """One bad id fails a whole call, and must not keep the others running."""
        try:
            if ids:
                self._ec2.terminate_instances(InstanceIds=ids)
        except ClientError as error:
            if _code(error) not in _ONE_BAD_ID:
                raise
            if len(ids) > 1:
                half = len(ids) // 2
                return self._terminate_halving(ids[:half]) | self._terminate_halving(ids[half:])
            return {ids[0]: error}
        return {}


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


def _tagged(key: str, value: str) -> "FilterTypeDef":
    return {"Name": f"tag:{key}", "Values": [value]}


def _tags(item: "InstanceTypeDef") -> dict[str, str]:
    return {tag["Key"]: tag.get("Value", "") for tag in item.get("Tags", [])}
