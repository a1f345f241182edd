"""The CloudFormation template, as far as a linter and a local EC2 can check it. None of it has run on AWS."""

import base64
import re
import subprocess
import sys
from pathlib import Path

import pytest
from cfnlint.decode import cfn_yaml
from msgspec import structs

from ebbtide.cloud.provider import with_choice
from ebbtide.cluster import configure
from ebbtide.cluster.config import load_config
from tests.cloud.local_ec2 import REGION, local_ec2
from tests.cloud.test_ec2 import BOOTSTRAP, opened
from tests.conftest import run_command


@pytest.fixture
def ec2():
    with local_ec2() as ec2:
        yield ec2


@pytest.fixture(scope="module")
def template(tmp_path_factory):
    file = tmp_path_factory.mktemp("stack") / "stack.yml"
    file.write_text(run_command("ec2-template", cwd=file.parent).stdout)
    return file


def test_the_linter_finds_nothing(ec2, template):
    done = subprocess.run([Path(sys.executable).with_name("cfn-lint"), template], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("spot", ["false", "true"])
async def test_the_heads_cluster_file_is_valid_and_launches_machines_that_mount_the_folder(
    ec2, template, tmp_path, spot
):
    stack = cfn_yaml.load(template)
    data = stack["Resources"]["Machine"]["Properties"]["LaunchTemplateData"]
    data = {"ImageId": "ami-87654321", "BlockDeviceMappings": data["BlockDeviceMappings"]}
    machine = ec2.client.create_launch_template(LaunchTemplateName="machine", LaunchTemplateData=data)
    values = {name: str(one.get("Default")) for name, one in stack["Parameters"].items()} | {
        "AWS::Region": REGION,
        "AWS::URLSuffix": "invalid",
        "AWS::StackName": "stack",
        "Checkpoints": "bucket",
        "Shared": "fs-1",
        "Machine": machine["LaunchTemplate"]["LaunchTemplateId"],
        "SubnetA": ec2.spec().subnet,
        "SubnetB": ec2.client.create_subnet(VpcId=ec2.vpc, CidrBlock="10.0.32.0/19")["Subnet"]["SubnetId"],
        "Spot": spot,
    }
    values["Types"] = values["InstanceTypes"].replace(",", '", "')
    text, _ = stack["Resources"]["Head"]["Properties"]["UserData"]["Fn::Base64"]["Fn::Sub"]
    script = re.sub(r"\$\{(.*?)\}", lambda found: values[found[1]], text)
    subprocess.run(["bash", "-n"], input=script, text=True, check=True)

    # No address or folder of the template's own is left for anything to use.
    local, settings = ec2.spec().endpoint, script.split("<<'END'\n")[1].split("\nEND\n")[0]
    settings = re.sub(r'"https?://.*?"', f'"{local}"', settings).replace(
        "[cloud.ec2]", f'[cloud.ec2]\nendpoint="{local}"'
    )
    (tmp_path / "cluster.toml").write_text(settings)
    config = load_config(tmp_path / "cluster.toml")
    assert (
        config.shared_folder.startswith("/shared/") and f"fs-1.efs.{REGION}.invalid:/ /shared" in config.cloud.ec2.setup
    )
    assert script.count("lookupcache=none,actimeo=0") == 2  # for the head host, and in the machines' setup
    stores = structs.replace(config.stores, shared=str(tmp_path / "shared"))
    cluster = configure(structs.replace(config, directory=str(tmp_path / "cluster"), stores=stores))
    units = sorted(unit.stem for unit in cluster.directory.glob("services/*/ebbtide-*.service"))
    assert f"systemctl enable --now {' '.join(units)}\n" in script

    async with opened(cluster.provider) as provider:
        for choice, offer in enumerate(cluster.provider.offers):
            await provider.launch(with_choice("t", choice), 1, BOOTSTRAP)
            boot = base64.b64decode(ec2.calls[-1]["UserData"]).decode()
            assert boot.index("mount -t nfs4") < boot.index(f'"slots":{offer.slots},') and len(boot) < 16 << 10
        assert len(await provider.instances()) == (16 if spot == "true" else 8)
