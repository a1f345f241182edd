"""How fast the audit reads: `python -m benchmarks.faults_audit HISTORY COPIES`.

It makes a large history out of copies of a real one, with jobs, machines, keys and leaders renamed in each.
"""

import re
import resource
import sys
import tempfile
import time
from pathlib import Path

from ebbtide.audit import audit

NAMES = re.compile(rb'(?<=["/])(j[0-9a-f]{10}|m[0-9a-f]{6}-\d+|[0-9a-f]{12}-\d+|[0-9a-f]{16}|[0-9a-f]{24})(?=["/])')
KEYS = re.compile(rb'(?<="key":")(replay-)')
LEADERS = re.compile(rb'(?<="leader":)(\d+)')

if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    source, copies = Path(sys.argv[1]), int(sys.argv[2])
    with tempfile.TemporaryDirectory() as folder:
        for path in source.glob("*.jsonl"):
            marked = KEYS.sub(rb"\0\1", NAMES.sub(rb"\1\0", path.read_bytes()))
            for copy in range(copies):
                content = marked.replace(b"\0", b"x%d" % copy)
                if path.name.startswith("controller"):
                    content = LEADERS.sub(lambda found, copy=copy: b"%d" % (1000 * copy + int(found[1])), content)
                Path(folder, f"{path.stem}-{copy}.jsonl").write_bytes(content)
        began, began_cpu = time.monotonic(), time.process_time()
        verdict = audit(folder)
        print(
            f"{verdict.lines:,} lines in {verdict.files:,} files: {time.monotonic() - began:.1f} s, of which "
            f"{time.process_time() - began_cpu:.1f} s of CPU, in {resource.getrusage(0).ru_maxrss >> 10} MiB"
        )
        print("broken:", {check.name: check.broken for check in verdict.checks if check.broken})
