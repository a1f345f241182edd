"""The environment variables that force numerical libraries to use particular kernels.

The libraries read them once, as they load. So this module imports nothing but the standard library.
"""

from collections.abc import Mapping

TUNABLES = "GLIBC_TUNABLES"
_CPU_TUNABLE = "glibc.cpu."  # only these entries of the variable choose kernels; the others are the host's own affair

KERNEL_VARIABLES = (
    "OPENBLAS_CORETYPE",
    "OPENBLAS_L2_SIZE",  # sets the size of the tiles in which matrices are multiplied, and so the order of sums
    "NPY_DISABLE_CPU_FEATURES",
    "NPY_ENABLE_CPU_FEATURES",
    "MKL_CBWR",
    "MKL_ENABLE_INSTRUCTIONS",
    "BLIS_ARCH_TYPE",
    TUNABLES,
)


def forced_kernels(environment: Mapping[str, str]) -> dict[str, str]:
    """The part of an environment that chooses kernels. It is empty if the libraries choose by the processor alone."""
    forced = {name: environment.get(name, "") for name in KERNEL_VARIABLES}
    forced[TUNABLES] = ":".join(entry for entry in _tunables(environment) if entry.startswith(_CPU_TUNABLE))
    return {name: value for name, value in forced.items() if value}


def with_kernels(environment: Mapping[str, str], kernels: Mapping[str, str]) -> dict[str, str]:
    """A copy of a host's environment that forces exactly `kernels`, whatever the host itself was forcing."""
    kernels = forced_kernels(kernels)
    pinned = {name: value for name, value in environment.items() if name not in KERNEL_VARIABLES} | kernels
    if tunables := ":".join([*other_tunables(environment), *_tunables(kernels)]):
        pinned[TUNABLES] = tunables
    return pinned


def other_tunables(environment: Mapping[str, str]) -> list[str]:
    """The entries of `TUNABLES` that choose no kernel, such as those for `malloc`."""
    return [entry for entry in _tunables(environment) if not entry.startswith(_CPU_TUNABLE)]


def _tunables(environment: Mapping[str, str]) -> list[str]:
    return [entry for entry in environment.get(TUNABLES, "").split(":") if entry]
