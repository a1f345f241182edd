"""Writes each instruction's bytes into a listing of `ebbtide.job.ranks.thunks`.

Usage: python -m tests.ranks.assemble PROCESSOR, with GNU's PROCESSOR-linux-gnu-as on PATH.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from ebbtide.job.ranks import thunks


def path_of(processor):
    return Path(thunks.__file__).with_name(f"{processor}.s")


def assembled(processor, assembler):
    lines = [line.partition("//")[0].rstrip() for line in path_of(processor).read_text().splitlines()]
    with tempfile.TemporaryDirectory() as folder:
        command = [assembler, "-aln", "--listing-lhs-width=4", "thunks.s"]
        Path(folder, "thunks.s").write_text("\n".join([*lines, ""]))
        output = subprocess.check_output(command, text=True, cwd=folder)
    for number, code in re.findall(r"(?m)^ *(\d+) [0-9a-f]{4} ([0-9A-F ]+)\t", output):
        lines[int(number) - 1] = f"{lines[int(number) - 1]:40}// {bytes.fromhex(code).hex(' ')}"
    return "\n".join([*lines, ""])


if __name__ == "__main__":
    path_of(sys.argv[1]).write_text(assembled(sys.argv[1], f"{sys.argv[1]}-linux-gnu-as"))
