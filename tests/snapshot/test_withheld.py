"""Other ranks may look at a placeholder at any moment."""

import os

from ebbtide.snapshot.setup import Withheld
from tests.snapshot.rig import Run

THEN_NS = 10**18


class Onlooker:
    """Notes the placeholder's mode and time before and after each change in the job's folder."""

    def __init__(self):
        self.link, self.seen = None, set()

    def before_capture(self):
        pass

    def before(self, event):
        self.look()
        return self.look

    def look(self, _=0):
        if self.link:
            self.seen.add((Withheld.parse(os.readlink(self.link)).mode, os.lstat(self.link).st_mtime_ns))


async def test_a_placeholder_never_shows_another_time_while_its_mode_changes(tmp_path):
    script = 'echo ready; until [ -e "$GATE" ]; do sleep 0.01; done; chmod 600 deck'
    async with Run("/bin/sh", "-c", script, watcher=(onlooker := Onlooker()), temporary=str(tmp_path)) as run:
        await run.until_printed()
        os.symlink(Withheld("/deck").text, link := f"{run.setup.job_folder}/deck")
        os.utime(link, ns=(THEN_NS, THEN_NS), follow_symlinks=False)
        onlooker.link = link
        await run.finish()
    assert onlooker.seen == {(0o644, THEN_NS), (0o600, THEN_NS)}
