"""What a launch asks of EC2, and what it tells the machines. One token always gives the very same request."""

import hashlib
import shlex
from typing import Any
from urllib.parse import urlsplit

import msgspec

from ebbtide.base.isolation import ACCOUNT
from ebbtide.cloud.provider import choice_of
from ebbtide.cloud.spec import Ec2Spec, Offer
from ebbtide.protocol.agent_settings import Bootstrap

DEPLOYMENT_TAG = "ebbtide:deployment"
TOKEN_TAG = "ebbtide:token"
ENLISTED_TAG = "ebbtide:enlisted"
ENLISTED = "true"  # that tag's value, until the machine replaces it with when and why it powered off
# cloud-init runs the scripts in this folder at every boot, before user data, which it runs only at the first.
AFTER_REBOOT = "/var/lib/cloud/scripts/per-boot/ebbtide-power-off"
METADATA_CLOSED = "metadata-closed"  # a file in the guest's directory, which says that the firewall has its rule
_METADATA_ADDRESSES = "169.254.169.254", "fd00:ec2::254"


class GuestSettings(msgspec.Struct, frozen=True, kw_only=True):
    """For `python -m ebbtide.cloud.ec2.guest`. It travels as user data, so it holds no key to the cloud."""

    bootstrap: Bootstrap = msgspec.field(name="enlistment")
    slots: int
    directory: str
    metadata_url: str
    endpoint: str | None


def offer_of(spec: Ec2Spec, token: str) -> Offer:
    return spec.offers[choice_of(token) % spec.choices]


def run_request(spec: Ec2Spec, deployment: str, token: str, count: int, bootstrap: Bootstrap) -> dict[str, Any]:
    tags = {"Name": f"ebbtide-{deployment}", **spec.tags, DEPLOYMENT_TAG: deployment, TOKEN_TAG: token}
    tag_list = [{"Key": key, "Value": value} for key, value in sorted(tags.items())]
    offer = offer_of(spec, token)
    request: dict[str, Any] = {
        # Client tokens have at most 64 characters, and are shared by every deployment of the account.
        "ClientToken": hashlib.sha256(f"{deployment}\0{token}".encode()).hexdigest(),
        "MinCount": 1,
        "MaxCount": count,
        "ImageId": spec.image,
        "InstanceType": offer.type or None,
        "SubnetId": offer.zone or None,
        "SecurityGroupIds": spec.security_groups,
        "IamInstanceProfile": spec.instance_profile and {"Name": spec.instance_profile},
        "InstanceInitiatedShutdownBehavior": "terminate",
        "MetadataOptions": {"HttpTokens": "required", "HttpPutResponseHopLimit": 1},
        "TagSpecifications": [{"ResourceType": kind, "Tags": tag_list} for kind in ("instance", "volume")],
        "UserData": user_data(spec, bootstrap, offer.slots),  # boto3 encodes it
    }
    if template := spec.launch_template:
        key = "LaunchTemplateId" if template.startswith("lt-") else "LaunchTemplateName"
        request["LaunchTemplate"] = {key: template, "Version": str(spec.launch_template_version)}
        # Whatever the template says, a machine must be able to read its notices, and to be ended.
        request["MetadataOptions"]["HttpEndpoint"], request["DisableApiTermination"] = "enabled", False
    if offer.spot:
        options = {"SpotInstanceType": "one-time", "InstanceInterruptionBehavior": "terminate"}
        request["InstanceMarketOptions"] = {"MarketType": "spot", "SpotOptions": options}
    return {key: value for key, value in request.items() if value is not None}


def firewall(metadata_url: str) -> str:
    """For `nft`. Keeps isolated ranks from the metadata service, which has the machine's and the store's keys."""
    hosts = dict.fromkeys(filter(None, [urlsplit(metadata_url).hostname, *_METADATA_ADDRESSES]))
    rules = "".join(f"meta skuid {ACCOUNT} {'ip6' if ':' in host else 'ip'} daddr {host} reject; " for host in hosts)
    return f"table inet ebbtide {{ chain output {{ type filter hook output priority 0; {rules}}}; }}"


def user_data(spec: Ec2Spec, bootstrap: Bootstrap, slots: int = 0) -> str:
    """A script for cloud-init. However the guest ends, or fails to begin, the machine powers off."""
    settings = GuestSettings(
        bootstrap=bootstrap,
        slots=slots or spec.slots_per_machine,
        directory=spec.directory,
        metadata_url=spec.metadata_url,
        endpoint=spec.endpoint,
    )
    path, closed = f"{spec.directory}/guest.json", f"{spec.directory}/{METADATA_CLOSED}"
    start = [
        "systemd-run",
        "--unit=ebbtide-agent",
        "--property=User=root",  # without a named user, systemd sets no HOME
        "--property=Delegate=cpu",  # so that the agent can weigh jobs
        "--property=SuccessAction=poweroff-force",
        "--property=FailureAction=poweroff-force",
        "--property=OOMPolicy=continue",  # or one worker's running out of memory stops the whole unit
        *(spec.python, "-m", "ebbtide.cloud.ec2.guest", path),
    ]
    steps = [
        *([f"(umask 022; {shlex.join(['/bin/sh', '-ec', spec.setup])})"] if spec.setup else []),
        shlex.join(["mkdir", "-p", spec.directory]),
        shlex.join(["printf", "%s", msgspec.json.encode(settings).decode()]) + f" > {shlex.quote(path)}",
        f"{{ {shlex.join(['nft', firewall(spec.metadata_url)])} && : > {shlex.quote(closed)} || :; }}",
        shlex.join(start),
    ]
    # A machine that has rebooted has lost its agent and its work, and nothing else on it would power it off.
    after_reboot = f"printf '#!/bin/sh\\npoweroff -f\\n' | install -D -m 700 /dev/stdin {AFTER_REBOOT}"
    return f"#!/bin/sh\numask 077\n{after_reboot}\n" + " &&\n".join(steps) + " ||\npoweroff -f\n"
