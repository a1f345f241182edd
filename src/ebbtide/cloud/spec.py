"""Which cloud to use, as settings files state it."""

from typing import Annotated, ClassVar, Self

from msgspec import Meta, Struct, structs


class ProviderSpec(Struct, frozen=True, tag_field="kind", forbid_unknown_fields=True):
    """One provider's settings. Its class says what a cluster has to know of that kind of provider."""

    implementation: ClassVar[str]  # "module:Class". It is imported on use, since clouds' client libraries are heavy
    title: ClassVar[str]  # as in "EC2 machines"
    frozen_s: ClassVar[float] = 100.0  # the reaper ends a machine that the provider reports as frozen for this long
    launches_per_s: ClassVar[float] = 2.0  # beyond a first few, needs that arise faster are merged into one launch
    is_remote: ClassVar[bool] = False  # its machines never share a controller's loopback address or disk
    lists_late: ClassVar[bool] = True  # a new machine may be missing from its listings for a while
    place_key: ClassVar[str | None] = None  # the setting that says where machines are, which cannot change under them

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

    region: str
    image: str  # an AMI with cloud-init, systemd and `ebbtide[ec2]`
    instance_type: str
    subnet: str  # just one, since a launch token holds only within a zone
    security_groups: Annotated[list[str], Meta(min_length=1)]
    instance_profile: str  # lets a machine mark itself as enlisted
    metadata_url: Annotated[str, Meta(pattern="^http://")]  # where a machine finds its instance metadata service
    slots_per_machine: Annotated[int, Meta(ge=1)] = 16
    spot: bool = False
    python: str = "python3"  # on the image
    directory: str = "/var/lib/ebbtide"  # on the image
    tags: dict[str, str] = {}
    endpoint: str | None = None  # of the EC2 API; by default, the region's
    access_key: str | None = None  # by default, boto3 finds credentials in its usual places
    secret_key: str | None = None

    def __post_init__(self) -> None:
        if (self.access_key is None) != (self.secret_key is None):
            raise ValueError("give both `access_key` and `secret_key`, or neither")
        if any(key.startswith("ebbtide:") for key in self.tags):
            raise ValueError('`tags` that begin with "ebbtide:" are reserved')

    def for_cluster(self, slots_per_machine: int, directory: str) -> Self:
        return structs.replace(self, slots_per_machine=slots_per_machine)
