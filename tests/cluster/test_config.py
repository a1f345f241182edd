"""Cluster files: each mistake names its key and its fix."""

import re
import stat
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from ebbtide.base.tomlfile import _all_keys
from ebbtide.client import Client
from ebbtide.client.access import CLUSTER_FILE_KEYS, find_cluster
from ebbtide.client.submission import load_job_config
from ebbtide.cluster import ConfigError, configure, load_config
from ebbtide.cluster.config import ClusterConfig
from tests.conftest import found_under

SPREAD = """
replicated = true
[cloud]
host = "ops.invalid"
[controllers]
hosts = ["a.invalid", "b.invalid"]
[stores]
hosts = ["a.invalid", "b.invalid", "c.invalid"]
"""


@pytest.fixture
def load(tmp_path):
    def load(content):
        (tmp_path / "cluster.toml").write_bytes(content if isinstance(content, bytes) else content.encode())
        return load_config(tmp_path / "cluster.toml")

    return load


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("[cloud]\nslots_per_machin = 4", "unknown key `cloud.slots_per_machin`; did you mean `slots_per_machine`?"),
        ("quota = 4", "unknown key `quota`; move it under [cloud]"),
        ("[pool]\nspeed = 4", "unknown key `pool.speed`; move it to the top of the file"),
        ("[pool]\nzzz = 4", "the keys here are max_machines, spare_machines"),
        ('[cloud]\nquota = "4"', "`cloud.quota` must be a whole number, not text in quotes"),
        ("[cloud]\nquota = 0", "`cloud.quota` must be a whole number >= 1"),
        ("[cloud]\nboot_s = 30", "`cloud.boot_s` must be a list in square brackets"),
        ("[cloud]\nboot_s = [90, 30]", "`cloud.boot_s` is [shortest, longest]; swap"),
        ('[cloud]\nkind = "aws"', '`cloud.kind` must be one of "ec2", "hosts", "simulated", "slurm", not \'aws\''),
        ('[cloud]\nkind = "ec2"', "[cloud.ec2]"),
        ("speed = nan", "`speed` must be a finite number"),
        ("replicated = yes", "not valid TOML: Invalid value (at line 1, column 14)"),
        ("[pool]\nmax_machines = 65", "raise the quota too"),
        ("[tuning]\nsilence_s = 0", "silence_s must be above 0"),
        ('[stores.s3]\nendpoints = ["https://s3.invalid"]', "`stores.s3.bucket` is missing; add it"),
        ('[stores]\nhosts = ["a", "b", "c"]', "needs `replicated = true`"),
        ('[controllers]\nhosts = ["a", "b"]', "cannot share SQLite"),
        ('[controllers]\nhosts = ["a:7400"]', "with no port"),
        ('[controllers]\nhosts = ["a"]', "`cloud.host` is 127.0.0.1, which the other hosts cannot reach"),
        ("speed = 2".encode("utf-16"), "save it as UTF-8"),
    ],
)
def test_a_mistake_names_the_key_and_the_fix(load, text, complaint):
    with pytest.raises(ConfigError, match=f"cluster.toml: .*{re.escape(complaint)}"):
        load(text)


def test_a_file_saved_on_windows_reads_the_same(load, tmp_path):
    text = 'directory = "état"\n[cloud]\nquota = 5\n'
    config = load(text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert config == load(text)
    assert (config.directory, config.cloud.quota) == (str(tmp_path / "état"), 5)


def test_each_folder_is_private_and_holds_only_what_its_service_needs(load):
    cluster = configure(load(SPREAD))
    hosts = {service.name: service.manifest.host for service in cluster.services()}
    assert hosts["controller-1"] == hosts["etcd-1"] == hosts["garage-1"] == "b.invalid"
    assert cluster.service("controller-0").address == "https://a.invalid:7401"
    for path in [cluster.directory, *found_under(cluster.directory, "*")]:
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path
    token = re.search(r'"token": "(\w+)"', (cluster.directory / "client.json").read_text())[1]
    for service in cluster.services():
        content = "".join(path.read_text() for path in found_under(service.folder, "*") if path.is_file())
        assert (token in content) == ('"master"' in content) == (service.kind == "controller")
        for path in re.findall(rf'"({cluster.directory}/[^"]+)"', content):
            assert Path(path).is_relative_to(service.folder)
        assert f"serve {service.name} --cluster {cluster.directory}" in content


def test_configuring_again_keeps_the_credentials_and_refuses_a_change_of_shape(load):
    first = configure(load(""))
    access = (first.directory / "client.json").read_text()
    second = configure(load("[pool]\nspare_machines = 2"))
    assert (second.name, (second.directory / "client.json").read_text()) == (first.name, access)
    with pytest.raises(ConfigError, match=r"`replicated` is false in the deployment .* cannot change"):
        configure(load("replicated = true"))


def test_a_users_own_folders_are_never_adopted_or_erased(load, tmp_path):
    (tmp_path / "checkpoints").mkdir()
    with pytest.raises(ConfigError, match="already has a checkpoints"):
        configure(load('directory = "."'))
    (tmp_path / "checkpoints").rename(tmp_path / "mine")
    configure(load('directory = "."')).down(erase=True)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["cluster.toml", "mine"]


@pytest.mark.parametrize("page", ["configuration.md", "deploying.md", "machines.md"])
def test_the_manuals_files_load(load, tmp_path, page):
    examples = re.findall(r"```toml\n(.*?)```", (Path(__file__).parents[2] / "docs" / page).read_text(), re.S)
    assert examples
    for example in examples:
        if example.startswith(("target", "command")):
            (tmp_path / "job.toml").write_text(example)
            load_job_config(str(tmp_path / "job.toml"))
        else:
            load(example)


@pytest.mark.parametrize("text", ["", 'directory = "elsewhere/../ours"'])
def test_a_client_finds_the_directory_that_the_cluster_uses(tmp_path, text):
    (file := tmp_path / "cluster.toml").write_text(text)
    assert find_cluster(file) == Path(load_config(file).directory)


@pytest.mark.parametrize("command", ["down", "list"])
def test_a_misspelt_directory_does_not_send_a_command_to_the_default_cluster(tmp_path, command):
    (file := tmp_path / "cluster.toml").write_text('directroy = "ours"')
    done = subprocess.run([sys.executable, "-m", "ebbtide", command, "--cluster", file], capture_output=True, text=True)
    assert done.returncode and "did you mean `directory`?" in done.stderr


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ('directroy = "ours"', "did you mean `directory`"),
        ('folder = "ours"', "unknown key `folder`"),
        ('[cloud]\ndirectory = "ours"', "`cloud.directory`.*top of the file"),
        ('[stores.s3]\ndirectroy = "ours"', "`stores.s3.directroy`.*top of the file"),
    ],
)
def test_a_misspelt_or_misplaced_directory_does_not_send_a_client_to_the_default_cluster(tmp_path, text, named):
    (file := tmp_path / "cluster.toml").write_text(text)
    with pytest.raises(ConfigError, match=named):
        Client.connect(file)


def test_the_client_accepts_every_key_of_a_cluster_file(tmp_path):
    keys = _all_keys(msgspec.inspect.type_info(ClusterConfig), "")
    assert set(CLUSTER_FILE_KEYS) <= set(keys)
    leaves = [key for key in keys if key != "directory" and not any(other.startswith(f"{key}.") for other in keys)]
    (file := tmp_path / "cluster.toml").write_text("\n".join(f"{key} = 0" for key in leaves))
    assert find_cluster(file) == tmp_path / ".ebbtide"
