"""Points libraries' caches into a rank's own folder.

Left alone, each would be a file that all ranks write and read, in the job's directory or in the user's home.
"""

# Matplotlib, fontconfig and most just-in-time compilers follow the first.
_CACHE_FOLDERS = ("XDG_CACHE_HOME", "NUMBA_CACHE_DIR", "CYTHON_CACHE_DIR", "CCACHE_DIR")


def cache_variables(home: str) -> dict[str, str]:
    """Variables for the environment of a rank that sees its own folder at `home`."""
    # With PYTHONPYCACHEPREFIX, Python would ignore the installed packages' bytecode, and compile them in every rank.
    return {"PYTHONDONTWRITEBYTECODE": "1"} | {name: f"{home}/cache/{name.lower()}" for name in _CACHE_FOLDERS}
