"""A fingerprint must differ wherever the arithmetic does, and nowhere else. The forced kernels are those of x86."""

import os
import subprocess
import sys

import pytest

from ebbtide.arithmetic.fingerprint import difference
from ebbtide.arithmetic.kernels import forced_kernels, with_kernels
from ebbtide.arithmetic.libraries import Installed, installed_version

FORCED = {
    "OPENBLAS_CORETYPE": "Nehalem",
    "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL AVX512_SPR",
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4",
}
NATIVE = with_kernels(os.environ, {})


def measured(environment, first="pass"):
    code = f"{first}; from ebbtide.arithmetic.probes import measure; print(measure(), end='')"
    return subprocess.check_output([sys.executable, "-c", code], env=environment, text=True)


@pytest.fixture(scope="module")
def native():
    return measured(NATIVE)


@pytest.mark.parametrize(("variable", "probe"), list(zip(FORCED, ["blas", "numpy", "libm"], strict=True)))
def test_other_kernels_show_in_the_probes(native, variable, probe):
    named = difference(native, measured(NATIVE | {variable: FORCED[variable]}))
    assert probe in named.rpartition("results differ in")[2]


def test_a_difference_that_no_library_reports_shows_in_the_probes(native):
    patch = "import math; math.exp = lambda x, exp=math.exp: math.nextafter(exp(x), 0) if x < 0.01 else exp(x)"
    assert difference(native, measured(NATIVE, patch)) == "results differ in libm"


def test_threads_and_hash_seeds_make_no_difference(native):
    assert measured(NATIVE | {"OPENBLAS_NUM_THREADS": "3", "PYTHONHASHSEED": "7"}) == native


def test_pinning_undoes_whatever_a_host_forces(native):
    assert measured(with_kernels(NATIVE | FORCED, {})) == native


def test_pinning_sets_only_the_choice_of_kernels():
    host = {
        "PATH": "/bin",
        "OPENBLAS_CORETYPE": "Zen",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.cpu.hwcaps=-AVX2",
    }
    shell = {"HOME": "/home/me", "NPY_DISABLE_CPU_FEATURES": "X86_V4", "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA:a.b=1"}
    assert with_kernels(host, forced_kernels(shell)) == {
        "PATH": "/bin",
        "NPY_DISABLE_CPU_FEATURES": "X86_V4",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.cpu.hwcaps=-FMA",
    }


@pytest.mark.parametrize(("added", "has_changed"), [("pyfftw-2.0.dist-info", True), ("other-2.0.dist-info", False)])
def test_a_worker_sees_that_a_library_was_installed_after_it_started(tmp_path, monkeypatch, added, has_changed):
    monkeypatch.syspath_prepend(tmp_path)
    installed = Installed()
    (tmp_path / added).mkdir()
    assert installed.has_changed("pyfftw") == has_changed


def test_a_library_may_describe_itself_in_latin_1(tmp_path, monkeypatch):
    (folder := tmp_path / "numexpr-1.0.egg-info").mkdir()
    (folder / "PKG-INFO").write_bytes(b"Name: numexpr\nVersion: 1.0\nAuthor: Ren\xe9\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert installed_version("numexpr") == "1.0"
