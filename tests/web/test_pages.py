"""The live page and the page of plots, in a real browser."""

from pathlib import Path

import msgspec
from playwright.sync_api import expect

from ebbtide.simulate.run import simulate
from ebbtide.web import compare
from ebbtide.workload import format as workloads
from tests.cli.test_whatif import JOB, WORKLOAD
from tests.web.fleet import made_up

TALLY = f"{Path(__file__).parents[1] / 'cli' / 'tally.py'}:Tally"
MARKUP = "<img src=x onerror=alert(1)>"
CLOSING = "</script>" + MARKUP


def test_without_the_token_it_shows_no_data(page, shared_cluster):
    with shared_cluster.client() as client:
        address, _, token = client.dashboard_url().partition("#token=")
    page.goto(address)
    for guess, outcome in (("wrong", "That token was refused"), (token, "Machines held")):
        expect(page.locator(".tile")).to_have_count(0)
        page.get_by_label("Token").fill(guess)
        page.get_by_role("button", name="Open").click()
        expect(page.get_by_text(outcome)).to_be_visible()


def test_it_follows_a_job_live_and_shows_its_words_as_text(page, shared_cluster, tmp_path):
    with shared_cluster.client() as client:
        page.goto(client.dashboard_url())
        expect(page.locator("#pulse")).to_have_text("live")
        assert "token" not in page.url
        params = {"until": str(tmp_path / "end"), "say": MARKUP}
        job = client.submit(TALLY, params, name=MARKUP, workers=2, policy="fixed").id
        expect(page.locator(".machines .busy").first).to_be_visible()
        page.get_by_role("link", name=MARKUP).last.click()
        expect(page.locator("h1")).to_have_text(MARKUP)
        expect(page.locator(".log")).to_contain_text(MARKUP)
        client.scale(job, 4)
        expect(page.locator(".tile strong").first).to_have_text("4")
        expect(page.locator(".plot", has_text="fixed size").locator(".legend b").first).to_have_text("4")
        assert page.locator("main img").count() == 0
        (tmp_path / "end").touch()
        expect(page.locator(".heading .pill")).to_have_text("completed")
        page.get_by_role("link", name="Fleet").click()
        expect(page.locator(".card", has_text="Ended").get_by_role("link", name=MARKUP)).to_be_visible()


def test_400_jobs_and_1000_machines_and_then_a_lost_controller(page, shared_cluster):
    replies = made_up(jobs=400, machines=1000)

    def answer(route):
        path = route.request.url.partition("/v1/")[2].partition("?")[0]
        return route.fulfill(body=msgspec.json.encode(replies[path])) if replies else route.abort()

    page.route("**/v1/**", answer)
    with shared_cluster.client() as client:
        page.goto(client.dashboard_url())
    rows = page.locator(".card", has_text="least slack first").locator("tbody tr")
    expect(page.locator(".machines .machine")).to_have_count(1000)
    expect(rows.first).to_contain_text(replies["fleet"].jobs[0].id)
    page.get_by_role("button", name="Show more").click()
    expect(rows).to_have_count(400)
    page.get_by_label("Filter jobs").fill("plume-399")
    expect(rows).to_have_count(1)
    replies.clear()
    expect(page.get_by_role("alert")).to_contain_text("does not answer")
    expect(rows).to_have_count(1)


def test_the_page_of_plots_stands_alone(page, tmp_path):
    workload = workloads.parse(WORKLOAD | {"name": CLOSING, "jobs": [JOB, JOB | {"name": MARKUP, "workers": 2}]})
    reports = [simulate(workload, policy) for policy in ("adaptive", "fixed")]
    comparison = compare.compare(workload, reports)
    assert comparison.baseline == "fixed" and max(workers for _, workers in comparison.runs[1].workers) == 5
    (tmp_path / "page.html").write_text(compare.page(comparison), "utf-8")
    page.goto((tmp_path / "page.html").as_uri())
    expect(page.locator("h1")).to_have_text(CLOSING)
    expect(page.locator("tbody tr").last).to_contain_text(f"{reports[1].machine_minutes:.0f}1.000")
    page.get_by_label("Job", exact=True).select_option(index=1)
    expect(page.locator("path.line")).to_have_count(6)
    assert page.locator("img").count() == 0
