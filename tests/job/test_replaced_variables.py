"""A job gets the variables that it was given, or its submitter is told."""

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.job.environment import harmless_start, rank_environment


def environment_of(folder, **chosen):
    return prepare(JobConfig(command=["true"], workers=1, directory=str(folder), env=chosen)).environment


@pytest.mark.parametrize("name", ["OMPI_MCA_sharedfp", "HWLOC_SYNTHETIC", "NUMBA_CACHE_DIR", "PMI_RANK", "TMPDIR"])
def test_a_named_variable_that_ranks_would_not_get_is_refused(tmp_path, name):
    with pytest.raises(ConfigError, match=f"the cluster sets {name} itself"):
        environment_of(tmp_path, **{name: "mine"})


def test_an_inherited_setting_of_mpi_is_named_unless_it_is_the_clusters(tmp_path, monkeypatch):
    monkeypatch.setenv("FI_PROVIDER", "verbs")
    remarks = " ".join(environment_of(tmp_path, MPIR_CVAR_NOLOCAL=1).remarks)
    assert "FI_PROVIDER" in remarks and "NOLOCAL" not in remarks


def test_a_solvers_variables_are_not_taken_for_the_hosts(tmp_path, monkeypatch):
    own = {"TEMP": "300", "LINES": "12", "SSH_FILE": "height.nc", "HYDRA_FULL_ERROR": "1"}
    hosts = {"TMP": "/scratch", "SSH_AUTH_SOCK": "/agent", "HYDRA_HOST_FILE": "hosts"}
    for name, value in (own | hosts).items():
        monkeypatch.setenv(name, value)
    variables = environment_of(tmp_path).variables
    monkeypatch.undo()
    assert own.items() <= rank_environment(variables).items() and not hosts.keys() & variables.keys()


def test_a_program_asks_for_huge_pages_unless_its_own_tunables_say_otherwise(tmp_path, monkeypatch):
    def tunables(variables, is_program=True):
        monkeypatch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA")  # the machine's
        entries = rank_environment(variables, is_program=is_program)["GLIBC_TUNABLES"].split(":")
        return dict(entry.split("=") for entry in entries)  # as in glibc, the last prevails

    assert tunables({}) == {"glibc.cpu.hwcaps": "-FMA", "glibc.malloc.hugetlb": "1"}
    assert tunables({}, is_program=False) == {"glibc.cpu.hwcaps": "-FMA"}
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.hugetlb=0:glibc.cpu.hwcaps=-AVX2")
    inherited = environment_of(tmp_path).variables
    named = environment_of(tmp_path, GLIBC_TUNABLES="glibc.malloc.hugetlb=0").variables
    assert tunables(inherited) == tunables(named) == {"glibc.cpu.hwcaps": "-FMA", "glibc.malloc.hugetlb": "0"}
    with pytest.raises(ConfigError, match="the cluster sets GLIBC_TUNABLES itself"):
        environment_of(tmp_path, GLIBC_TUNABLES="glibc.cpu.hwcaps=-AVX2")


@pytest.mark.parametrize("own", [{"LD_PRELOAD": "a.so"}, {"PYTHONPATH": "/mine"}, {"HOME": "/mine"}, {"TZ": "/a/../b"}])
def test_a_template_for_an_isolated_job_takes_only_its_locale(own):
    locale = {"LANG": "de_DE.UTF-8", "TZ": "Europe/Berlin"}
    usual = locale | {"CASE": "7", "PATH": "/mine"}
    assert harmless_start(rank_environment(usual)) == rank_environment({}) | locale
    assert harmless_start(rank_environment(usual | own)) is None
