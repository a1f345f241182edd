"""A fingerprint names a machine's arithmetic, in one line: "numpy: 2.4.6; blas: openblas 0.3.31 Haswell; ...".

Two machines are alike only if their fingerprints are equal. The empty fingerprint means that none is known.
Fingerprints are stored with jobs, so a release that changes their parts must migrate the stored ones.
"""

from collections.abc import Collection, Mapping

Fingerprint = str

INSTRUCTIONS = "instructions"  # the part that names the processors among which a rank can move. 0.5.0 had none
_PROBE = " probe"  # ends the name of each part that is a checksum of computed results


def compose(facts: Mapping[str, str], probes: Mapping[str, str]) -> Fingerprint:
    named = {**facts, **{name + _PROBE: checksum for name, checksum in probes.items()}}
    return "; ".join(f"{name}: {value.replace(';', ',')}" for name, value in named.items())


def parts(fingerprint: Fingerprint) -> dict[str, str]:
    return {name: value for name, _, value in (part.partition(": ") for part in fingerprint.split("; ") if part)}


def split(fingerprint: Fingerprint) -> tuple[dict[str, str], dict[str, str]]:
    """The arguments of `compose`."""
    named = parts(fingerprint).items()
    probes = {name.removesuffix(_PROBE): value for name, value in named if name.endswith(_PROBE)}
    return {name: value for name, value in named if not name.endswith(_PROBE)}, probes


def without(fingerprint: Fingerprint, libraries: Collection[str]) -> Fingerprint:
    """The fingerprint as it matters to a job that has never used these libraries."""
    return "; ".join(part for part in fingerprint.split("; ") if part.partition(": ")[0] not in libraries)


def difference(wanted: Fingerprint, found: Fingerprint) -> str:
    """Says in words how the arithmetic that was `found` differs from the one that is `wanted`."""
    ours, theirs = parts(wanted), parts(found)
    names = [name for name in ours | theirs if ours.get(name) != theirs.get(name)]
    clauses = [
        f"{name} is {theirs.get(name, 'absent')}, not {ours.get(name, 'absent')}"
        for name in names
        if not name.endswith(_PROBE)
    ]
    if probes := [name.removesuffix(_PROBE) for name in names if name.endswith(_PROBE)]:
        clauses.append(f"results differ in {', '.join(probes)}")
    return "; ".join(clauses)
