"""Which cloud to use, as settings files state it."""

from typing import Annotated

from msgspec import Meta, Struct


class SimulatedSpec(Struct, frozen=True, tag="simulated", tag_field="kind", forbid_unknown_fields=True):
    """How to reach a simulated cloud."""

    url: str  # "http://127.0.0.1:PORT", or "https://HOST:PORT"
    token: str
    ca_pem: str | None = None  # for HTTPS: the authority that issued the certificate of "cloud"


class Ec2Spec(Struct, frozen=True, kw_only=True, tag="ec2", tag_field="kind", forbid_unknown_fields=True):
    """The `[cloud.ec2]` table of a cluster file."""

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


ProviderSpec = SimulatedSpec | Ec2Spec
