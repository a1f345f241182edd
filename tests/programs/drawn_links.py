"""Draws shell commands over links that are inner, chained, outward, relative, absolute and hard."""

import random

# Each seed has a folder in the job's directory, $CASE, and one beside that directory.
_BEFORE = """far=../../far$seed; whole=$(dirname "$CASE")/far$seed
mkdir -p $far/area/sub d e; mkdir -m 700 closed
for name in $far/area/f $far/area/g $far/area/sub/f $far/one d/f e/f closed/f f; do echo $name > $name; done
ln -s f $far/area/l; ln -s area $far/now; ln -s "$CASE/$seed/e" $far/area/back
ln -s $far/area out; ln -s "$whole/now" abs; ln -s $far/area/sub deep; ln -s $far/one lf; ln -s /dev/null quiet
ln f twin; ln d/f $far/unshipped; ln -s d cur; ln -s cur/f via; ln -s "$CASE/$seed/cur" own
"""
_LINKS = ["out", "abs", "cur", "own", "deep"]
_FOLDERS = [*_LINKS, "d", "e", "closed", "out/sub", "abs/back", '"$whole/area/sub"', '"$CASE/$seed/cur"']
_FILES = ["f", "twin", "d/f", "lf", "via", "out/l", "deep/../f", '"$whole/one"', "../../case/$seed/f"]
_FILES += [f"{folder}/{name}" for folder in _FOLDERS for name in "fg"]


def _command(draw, number):
    folder, file, other = draw.choice(_FOLDERS), draw.choice(_FILES), draw.choice(_FILES)
    return draw.choice(
        [
            f"echo {number} > {file}",
            f"echo {number} | tee quiet >> {file}",
            f"cat {file} {other}",
            f"cp {file} {other}",
            f"rm {file}",
            f"mv {file} {other}",
            f"rm -rf {folder}; mkdir {folder}",
            f"mv {folder} moved{number}",
            f"ln -sfn e {draw.choice(_LINKS)}",
            f"readlink {folder}; stat -c %a {folder}; ls {folder}/",
            "find . -name g -delete",
            "chmod -R go-rwx .",
        ]
    )


def scripts(seeds):
    """A script that sets up the files, and one that works on them."""
    before, work = [], ["set +e; exec 2> /dev/null"]
    for seed in seeds:
        draw, start = random.Random(seed), f'seed={seed}; mkdir -p "$CASE/$seed"; cd -P "$CASE/$seed"'
        before += [start, _BEFORE]
        work += [start, _BEFORE.splitlines()[0], "echo seed $seed", *(_command(draw, number) for number in range(8))]
    return "\n".join(before), "\n".join(work)
