"""A job that starts from another expects that one's outside files as they were saved, unless that one stood still."""

from tests.conftest import eventually

TALLY = """
import os, time, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, rows, steps, hangs): self.rows, self.steps, self.hangs = rows, steps, hangs
    def setup(self, block): return {}
    def step(self, block, state):
        if os.path.exists(self.hangs):
            with open(self.rows, "a") as file: file.write("cut")
            time.sleep(1000)
        with open(self.rows, "a") as file: file.write(".")
        time.sleep(0.05)
        return block.iteration + 1 >= self.steps
    def result(self, block, state): return open(self.rows).read()
"""


def begin(client, tmp_path):
    (tmp_path / "job.py").write_text(TALLY)
    params = {"rows": str(tmp_path / "rows"), "hangs": str(tmp_path / "hangs"), "steps": 100_000}
    job = client.submit(target := f"{tmp_path}/job.py:Job", params, workers=1).id
    eventually(lambda: client.job(job).saved, 100)

    def go_on():
        new = client.submit(target, params | {"steps": 1}, workers=1, from_job=job, variables="new")
        return client.wait(new.id, 100)

    return job, go_on


def test_what_a_step_wrote_before_it_was_cut_short_is_not_taken_for_saved_work(client, tmp_path):
    job, go_on = begin(client, tmp_path)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", 100)
    (tmp_path / "hangs").touch()
    client.resume(job)
    eventually(lambda: (tmp_path / "rows").read_text().endswith("cut"), 100)
    client.cancel(job)
    eventually(lambda: client.job(job).state == "cancelled", 100)
    (tmp_path / "hangs").unlink()
    assert (status := go_on()).state == "failed" and str(tmp_path / "rows") in status.error


def test_the_files_of_a_job_that_stopped_at_its_save_are_its_users_to_change(client, tmp_path):
    job, go_on = begin(client, tmp_path)
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", 100)
    (tmp_path / "rows").write_text("edited")
    assert client.result(go_on().id) == "edited."


REMOVES = """
import os, time, ebbtide
class Job(ebbtide.Job):
    blocks = 1
    def __init__(self, path): self.path = path
    def setup(self, block): return {}
    def step(self, block, state):
        if os.path.exists(self.path + ".go"):
            os.remove(self.path)
            raise ValueError
        time.sleep(0.05)
"""


def test_a_file_that_the_other_job_had_removed_can_be_fetched_from_one_that_never_ran(client, tmp_path):
    (tmp_path / "job.py").write_text(REMOVES)
    (path := tmp_path / "input").write_text("the only copy")
    target, params = f"{tmp_path}/job.py:Job", {"path": str(path)}
    first, blocker = (client.submit(target, one, workers=1).id for one in (params, {"path": "never"}))
    client.suspend(eventually(lambda: client.job(first).iteration and first, 100))
    eventually(lambda: client.job(first).state == "suspended", 100)
    path.with_suffix(".go").touch()
    client.resume(first)
    assert client.wait(first, 100).state == "failed"
    second = client.submit(target, params, workers=1, from_job=first, after=[blocker]).id
    for job in second, blocker:
        client.cancel(job)
    client.delete(first)
    client.save_files(second, tmp_path / "out")
    assert (tmp_path / f"out/_removed{path}").read_text() == "the only copy"
