"""Tells a submitter of the variables whose values the ranks would not get."""

from collections.abc import Collection, Mapping

from ebbtide.base.tomlfile import ConfigError
from ebbtide.directory.caches import cache_variables
from ebbtide.fabric.environment import MPI_SETTINGS

_OF_EACH_RANK = ("PMI_", "PMIX_", "OMPI_COMM_WORLD_", "MPI_LOCALRANKID", "MPI_LOCALNRANKS")


def check_replaced(variables: Mapping[str, str], chosen: Collection[str]) -> list[str]:
    """Refuses any that was `chosen` by name. Returns a remark on the other settings for MPI, if there are any."""
    fixed = MPI_SETTINGS | cache_variables("")
    replaced = [
        name
        for name, value in sorted(variables.items())
        if fixed.get(name, value) != value or name.startswith(_OF_EACH_RANK) or name in ("PWD", "TMPDIR")
    ]
    if refused := [name for name in replaced if name in chosen]:
        raise ConfigError(f"the cluster sets {', '.join(refused)} itself, so a job cannot")
    names = ", ".join(name for name in replaced if name in MPI_SETTINGS)
    return [f"Variables that the job does not get, as its MPI needs the cluster's: {names}"] if names else []
