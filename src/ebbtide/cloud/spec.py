"""Which cloud to use, as settings files state it."""

import re
from itertools import product
from typing import Annotated, ClassVar, Literal, Self

from msgspec import Meta, Struct, structs

MOST_CHOICES = 32  # each takes a second to try, and a shortage is forgotten unless it is confirmed within a minute

_Several = Annotated[list[str], Meta(min_length=1)]


class Offer(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """One way to ask for machines: a type, in one zone and market. EC2 calls it a capacity pool."""

    type: str = ""  # this and the zone are the provider's own words, or empty where there is no choice
    zone: str = ""
    spot: bool = False
    slots: Annotated[int, Meta(ge=0, le=1024)] = 0  # 0 stands for the pool's `slots_per_machine`
    price: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # of a machine for an hour; 0 if it is not known
    processor: str = ""  # offers that differ in this are taken to compute differently

    @property
    def market(self) -> str:
        return "spot" if self.spot else "on-demand"

    def __str__(self) -> str:
        return " ".join(filter(None, [self.market, self.type, self.zone and f"in {self.zone}"]))


class ProviderSpec(Struct, frozen=True, tag_field="kind", forbid_unknown_fields=True):
    """One provider's settings. Its class says what a cluster has to know of that kind of provider."""

    implementation: ClassVar[str]  # "module:Class". It is imported on use, since clouds' client libraries are heavy
    title: ClassVar[str]  # as in "EC2 machines"
    frozen_s: ClassVar[float] = 100.0  # the reaper ends a machine that the provider reports as frozen for this long
    launches_per_s: ClassVar[float] = 2.0  # beyond a first few, needs that arise faster are merged into one launch
    machines_meter: ClassVar[tuple[int, float] | None] = None  # if it limits machines too: a burst, then a second
    bills_by_second: ClassVar[bool] = False  # after a machine's first minute. Otherwise every started minute counts
    is_remote: ClassVar[bool] = False  # its machines never share a controller's loopback address or disk
    lists_late: ClassVar[bool] = True  # a new machine may be missing from its listings for a while
    place_key: ClassVar[str | None] = None  # the setting that says where machines are, which cannot change under them

    @property
    def offers(self) -> list[Offer]:
        """The ledger picks among them by price, or else in this order, and says which in each launch's token."""
        return [Offer()]

    @property
    def choices(self) -> int:
        return len(self.offers)

    @property
    def listing_age_s(self) -> float:
        """How old the provider's answers may be."""
        return 0.0

    @property
    def seen_frozen_s(self) -> float:
        """What is left of `frozen_s`, at the least, once an answer has shown that a machine is frozen."""
        return self.frozen_s - self.listing_age_s

    def for_cluster(self, slots_per_machine: int, directory: str) -> Self:
        """This table of a cluster file, with what it takes from the rest of the file."""
        return self

    async def warning(self) -> str | None:
        """Why a launch with these settings would fail, if the provider can tell that at no cost."""
        return None


class SimulatedSpec(ProviderSpec, frozen=True, tag="simulated"):
    """How to reach a simulated cloud."""

    implementation = "ebbtide.cloud.simulated.client:SimulatedProvider"
    title = "simulated"

    url: str  # "http://127.0.0.1:PORT", or "https://HOST:PORT"
    token: str
    ca_pem: str | None = None  # for HTTPS: the authority that issued the certificate of "cloud"


class HostsSpec(ProviderSpec, frozen=True, tag="hosts"):
    """How to reach the rosters of a team's own hosts."""

    implementation = "ebbtide.cloud.hosts.provider:HostsProvider"
    title = "own hosts"
    lists_late = False

    rosters: list[str]  # "http://127.0.0.1:PORT", or "https://HOST:PORT"
    token: str
    ca_pem: str | None = None


class Ec2Spec(ProviderSpec, frozen=True, kw_only=True, tag="ec2"):
    """The `[cloud.ec2]` table of a cluster file."""

    implementation = "ebbtide.cloud.ec2.provider:Ec2Provider"
    title = "EC2"
    frozen_s = 30.0  # EC2's status check takes a minute or more to notice a frozen machine
    is_remote = True
    place_key = "region"

    region: str  # run `ebbtide down` before you change it
    launch_template: str | None = None  # an id or name; it may supply the five settings after its version
    # Or a number, or "$Latest".
    launch_template_version: Annotated[int, Meta(ge=1)] | Literal["$Default", "$Latest"] = "$Default"
    image: str | None = None  # an AMI with cloud-init, systemd and `ebbtide[ec2]`
    instance_type: str | _Several | None = None  # one, or several to try in turn
    subnet: str | _Several | None = None  # one, or several to try in turn
    security_groups: _Several | None = None  # a list of ids
    instance_profile: str | None = None  # the machines' role
    metadata_url: Annotated[str, Meta(pattern="^http://")]  # where a machine finds its instance metadata service
    slots_per_machine: Annotated[int, Meta(ge=1)] = 16
    spot: bool = False  # asks for Spot machines
    on_demand_fallback: bool = False  # asks for on-demand machines when there are no Spot machines
    python: str = "python3"  # the image's Python with Ebbtide
    directory: str = "/var/lib/ebbtide"  # the agent's scratch folder
    tags: dict[str, str] = {}  # for machines and their disks
    endpoint: str | None = None  # of the EC2 API; by default, the region's
    access_key: str | None = None  # a fixed key; by default, boto3 finds credentials in its usual places
    secret_key: str | None = None  # that key's secret

    def __post_init__(self) -> None:
        if (self.access_key is None) != (self.secret_key is None):
            raise ValueError("give both `access_key` and `secret_key`, or neither")
        if any(key.startswith("ebbtide:") for key in self.tags):
            raise ValueError('`tags` that begin with "ebbtide:" are reserved')
        needed = ("image", "instance_type", "subnet", "security_groups", "instance_profile")
        if not self.launch_template and (missing := [key for key in needed if not getattr(self, key)]):
            raise ValueError(f"give `{missing[0]}`, or a `launch_template` that has it")
        if not self.launch_template and self.launch_template_version != "$Default":
            raise ValueError("`launch_template_version` needs a `launch_template`")
        if self.on_demand_fallback and not self.spot:
            raise ValueError("`on_demand_fallback` needs `spot = true`")
        if len(types := _listed(self.instance_type)) > 1 and len({_class_of(name or "") for name in types}) > 1:
            raise ValueError(
                "jobs move only among like processors, so each `instance_type` must have the same generation, "
                'maker and size, as "c7a.4xlarge" and "m7a.4xlarge" do'
            )
        if self.choices > MOST_CHOICES:
            raise ValueError(f"subnets, instance types and markets make {self.choices} choices, over {MOST_CHOICES}")

    @property
    def offers(self) -> list[Offer]:
        """The preferred comes first. A zone's are all tried before the next's, since ranks in two zones talk slowly."""
        markets = [True, False] if self.on_demand_fallback else [self.spot]
        ways = product(_listed(self.subnet), markets, _listed(self.instance_type))
        return [Offer(type=type or "", zone=subnet or "", spot=spot) for subnet, spot, type in ways]

    def for_cluster(self, slots_per_machine: int, directory: str) -> Self:
        return structs.replace(self, slots_per_machine=slots_per_machine)


def _listed(given: str | list[str] | None) -> list[str | None]:
    return list(dict.fromkeys(given)) if isinstance(given, list) else [given]


def _class_of(instance_type: str) -> tuple[str, ...]:
    """Its generation, its processor's maker and its size. Older names have no letter for Intel."""
    found = re.fullmatch(r"[a-z]+(\d+)([agi]?)[a-z-]*\.([\w-]+)", instance_type)
    return (found[1], found[2] or "i", found[3]) if found else (instance_type,)
