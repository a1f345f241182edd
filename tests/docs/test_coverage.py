"""The reference pages list all that the product has, and nothing that it lacks."""

import re

import msgspec
import pytest

from ebbtide.autoscale.registry import POLICIES
from ebbtide.client import Client
from ebbtide.client.submission import JobConfig
from ebbtide.cluster.config import ClusterConfig
from ebbtide.control.shell.routes import ROUTES
from ebbtide.scheduler.plan import Cause
from tests.docs.pages import text


def section(page, heading):
    return re.search(rf"^#+ {heading}\n(.*?)(?=^#+ |\Z)", text(page), re.S | re.M)[1]


def first_column(markdown):
    return set(re.findall(r"^\| `([^`]+)` \|", markdown, re.M))


def keys(struct):
    for field in msgspec.inspect.type_info(struct).fields:
        yield field.name
        for kind in getattr(field.type, "types", [field.type]):
            if isinstance(kind, msgspec.inspect.StructType):
                yield from keys(kind.cls)


def test_the_api_page_has_every_route_and_no_other():
    def without_names(path):
        return re.sub(r"\{[^/]*", "{}", path.replace("[^/]", ""))

    listed = re.findall(r"^\| `(?:GET|PUT|POST)[^|]*", text("docs/api.md"), re.M)
    paths = {without_names(path) for cell in listed for path in re.findall(r"/v1(/[^`?]*)", cell)}
    assert paths == {without_names(path) for _, path, *_ in ROUTES}


@pytest.mark.parametrize("struct", [ClusterConfig, JobConfig])
def test_every_key_of_a_settings_file_is_described(struct):
    manual = text("docs/configuration.md") + text("docs/deploying.md") + text("docs/slurm.md")
    assert [key for key in keys(struct) if not re.search(rf"[`\[.]{key}[`\]]|^{key} = ", manual, re.M)] == []


def test_the_clients_methods_exist():
    table = section("docs/commands.md", "The Python client")
    methods = re.findall(r"`(\w+)`", "".join(re.findall(r"^\|.*", table, re.M)))
    assert methods and [name for name in methods if not hasattr(Client, name)] == []


def test_every_policy_and_every_cause_of_a_wait_is_described():
    assert first_column(section("docs/scaling.md", "Policies")) == set(POLICIES)
    assert first_column(section("docs/scaling.md", "The allocator")) == set(Cause)
