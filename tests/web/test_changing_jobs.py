"""The live page while a name passes to another job, and while jobs end and are resumed."""

from msgspec import structs
from playwright.sync_api import expect

from ebbtide.client import Client
from tests.web.fleet import made_up, serve
from tests.web.test_pages import TALLY, open_page


def test_a_name_that_passes_to_a_newer_job_brings_that_jobs_log(page, shared_cluster):
    with shared_cluster.client() as client:
        for words in ("the elder twin", "the younger twin"):
            job = client.wait(client.submit(TALLY, {"say": words}, name="twin", workers=1).id, 60)
            if "elder" in words:
                page.goto(f"{client.dashboard_url()}&job=twin")
            expect(page.locator(".heading")).to_contain_text(job.id)
            expect(page.locator(".log")).to_contain_text(words)
    expect(page.locator(".log")).not_to_contain_text("elder")


def test_a_job_is_in_one_table_when_one_ends_as_another_is_resumed(page, shared_cluster):
    replies = made_up(jobs=2, machines=40)
    first, second = replies["jobs"]

    def only_running(running, other):
        replies["fleet"] = structs.replace(replies["fleet"], jobs=[running], queue=[])
        replies["jobs"] = [structs.replace(other, state="cancelled")]

    only_running(first, second)
    serve(page, replies)
    open_page(page, shared_cluster)
    running, ended = (page.locator(".card", has_text=title) for title in ("least slack first", "Ended"))
    expect(ended).to_contain_text(second.id)
    page.evaluate("current.found.againAt = Infinity")  # so that only the change itself can bring a new search
    only_running(second, first)
    expect(running).to_contain_text(second.id)
    expect(ended).to_contain_text(first.id)
    expect(ended).not_to_contain_text(second.id)


def test_a_viewer_sees_owners_but_no_log_and_is_locked_out_once_revoked(page, shared_cluster, tmp_path):
    with shared_cluster.client() as client:
        job = client.wait(client.submit(TALLY, {"say": "private words"}, workers=1).id, 60)
        client.add_user("wall@lab", tmp_path / "wall", role="viewer")
        with Client.connect(tmp_path / "wall") as viewer:
            page.goto(viewer.dashboard_url())
        row = page.locator("tr", has_text=job.id)
        expect(row.locator(".owner")).to_have_text("operator")
        row.locator("a").click()
        expect(page.locator(".heading")).to_contain_text("owned by operator")
        expect(page.locator("body")).not_to_contain_text("private words")
        client.revoke_user("wall@lab")
        expect(page.locator("#pulse")).to_have_text("locked")
