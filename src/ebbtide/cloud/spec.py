"""Which cloud to use, as settings files state it."""

import re
from itertools import product
from typing import Annotated, ClassVar, Literal, Self

from msgspec import Meta, Struct, structs

MOST_CHOICES = 32  # each takes a second to try, and a shortage is forgotten unless it is confirmed within a minute

_USUAL_SLOTS = 16
_TYPE = re.compile(r"([a-z]+)(\d+)([agi]?)[a-z-]*\.([\w-]+)")  # family, generation, maker (Intel, if none) and size
_Seconds = Annotated[float, Meta(ge=0, le=1e9)]
_Several = Annotated[list[str], Meta(min_length=1)]


class Offer(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """One way to ask for machines: a type, in one zone and market. EC2 calls it a capacity pool."""

    type: str = ""  # the provider's name for the kind of machine
    zone: str = ""  # where the machines are
    spot: bool = False  # whether the cloud may take them back
    slots: Annotated[int, Meta(ge=0, le=1024)] = 0  # 0 stands for the pool's `slots_per_machine`
    price: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # of a machine for an hour; 0 if it is not known
    processor: str = ""  # offers that differ in this are taken to compute differently

    @property
    def market(self) -> str:
        return "spot" if self.spot else "on-demand"

    def __str__(self) -> str:
        return " ".join(filter(None, [self.market, self.type, self.zone and f"in {self.zone}"]))


class Wave(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The simulated cloud takes back spot machines, and all of one offer before any of the next."""

    share: Annotated[float, Meta(gt=0, le=1)] = 0.1  # of the spot machines that are up, rounded upwards
    warning_s: _Seconds = 0.0  # from the early warning to the notice; with 0 there is no warning
    notice_s: _Seconds = 120.0  # from the notice to the machine's end
    dry_s: _Seconds = 300.0  # for how long the offers that it strikes have no machines
    every_s: Annotated[float, Meta(ge=1, le=1e9)] = 600.0  # between waves; the first comes after half of this


class ProviderSpec(Struct, frozen=True, tag_field="kind", forbid_unknown_fields=True):
    """One provider's settings. Its class says what a cluster has to know of that kind of provider."""

    implementation: ClassVar[str]  # "module:Class". It is imported on use, since clouds' client libraries are heavy
    title: ClassVar[str]  # as in "EC2 machines"
    frozen_s: ClassVar[float] = 100.0  # the reaper ends a machine that the provider reports as frozen for this long
    launches_per_s: ClassVar[float] = 2.0  # beyond a first few, needs that arise faster are merged into one launch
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
    sold: list[Offer] = []

    @property
    def offers(self) -> list[Offer]:
        return self.sold or super().offers


class HostsSpec(ProviderSpec, frozen=True, tag="hosts"):
    """How to reach the rosters of a team's own hosts."""

    implementation = "ebbtide.cloud.hosts.provider:HostsProvider"
    title = "own hosts"
    lists_late = False

    rosters: list[str]  # "http://127.0.0.1:PORT", or "https://HOST:PORT"
    token: str
    ca_pem: str | None = None


class InstanceType(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the cluster file says of one of EC2's types."""

    slots: Annotated[int, Meta(ge=1, le=1024)] | None = None  # by default its cores, without their second threads
    price: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # for an hour, on demand
    spot_price: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # for an hour, as you expect it to be


class Ec2Spec(ProviderSpec, frozen=True, kw_only=True, tag="ec2"):
    """The `[cloud.ec2]` table of a cluster file."""

    implementation = "ebbtide.cloud.ec2.provider:Ec2Provider"
    title = "EC2"
    frozen_s = 30.0  # EC2's status check takes a minute or more to notice a frozen machine
    bills_by_second = True
    is_remote = True
    place_key = "region"

    region: str  # run `ebbtide down` before you change it
    launch_template: str | None = None  # an id or name; it may supply the five settings after its version
    # Or a number, or "$Latest".
    launch_template_version: Annotated[int, Meta(ge=1)] | Literal["$Default", "$Latest"] = "$Default"
    image: str | None = None  # an AMI with cloud-init, systemd and `ebbtide[ec2]`
    instance_type: str | _Several | None = None  # one or several, of any sizes and processors
    subnet: str | _Several | None = None  # one, or several to try in turn
    security_groups: _Several | None = None  # a list of ids
    instance_profile: str | None = None  # the machines' role
    metadata_url: Annotated[str, Meta(pattern="^http://")]  # where a machine finds its instance metadata service
    slots_per_machine: Annotated[int, Meta(ge=1)] = _USUAL_SLOTS
    types: dict[str, InstanceType] = {}  # for any of `instance_type`, a table with `slots`, `price` and `spot_price`
    spot: bool = False  # asks for Spot machines
    on_demand_fallback: bool = False  # asks for on-demand machines when there are no Spot machines
    python: str = "python3"  # the image's Python with Ebbtide
    setup: Annotated[str, Meta(max_length=4000)] = ""  # shell commands for root at boot, as to mount the shared folder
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
        types = _listed(self.instance_type)
        if unused := self.types.keys() - set(types):
            raise ValueError(f"`types` has {min(unused)!r}, which is not among `instance_type`")
        unsized = [name for name in types if not (_cores_of(name) or self.types.get(name, InstanceType()).slots)]
        if unsized and len({name.partition(".")[2] for name in types}) > 1:
            raise ValueError(f'the types differ in size, so give `types."{unsized[0]}".slots`')
        if self.choices > MOST_CHOICES:
            raise ValueError(f"subnets, instance types and markets make {self.choices} choices, over {MOST_CHOICES}")

    @property
    def offers(self) -> list[Offer]:
        """Tokens name these by their places, so the order must stay as it is."""
        markets = [True, False] if self.on_demand_fallback else [self.spot]
        ways = product(_listed(self.subnet), markets, _listed(self.instance_type))
        return [self._offer(*way) for way in ways]

    def _offer(self, subnet: str, spot: bool, name: str) -> Offer:
        """A `slots_per_machine` that somebody has chosen holds for types that are all of one size."""
        given, cores = self.types.get(name, InstanceType()), _cores_of(name)
        is_one_size = len(set(map(_cores_of, _listed(self.instance_type)))) == 1
        slots = given.slots or (0 if is_one_size and self.slots_per_machine != _USUAL_SLOTS else cores)
        processor = found[2] + (found[3] or "i") if (found := _TYPE.fullmatch(name)) else name
        price = given.spot_price if spot else given.price
        return Offer(type=name, zone=subnet, spot=spot, slots=slots, price=price, processor=processor)

    def for_cluster(self, slots_per_machine: int, directory: str) -> Self:
        return structs.replace(self, slots_per_machine=slots_per_machine)


def _listed(given: str | list[str] | None) -> list[str]:
    return list(dict.fromkeys(given)) if isinstance(given, list) else [given or ""]


def _cores_of(instance_type: str) -> int:
    """0 unless the name tells them, as it does in the families c, m, r and hpc since their fifth generation."""
    found = _TYPE.fullmatch(instance_type)
    size = found and re.fullmatch(r"(\d*)(x?)large", found[4])
    if not (found and size and found[1] in ("c", "m", "r", "hpc") and int(found[2]) >= 5):
        return 0
    has_no_second_threads = found[3] == "g" or (found[3] == "a" and int(found[2]) >= 7 and found[1] != "hpc")
    return int(size[1] or 1) * (2 if size[2] else 1) * (2 if has_no_second_threads else 1)
