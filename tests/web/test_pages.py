"""The live page and the page of plots, in a real browser."""

import re
from pathlib import Path

import pytest
from msgspec import structs
from playwright.sync_api import expect

from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload import compare
from ebbtide.lab.workload import format as workloads
from ebbtide.lab.workload.report import JobOutcome, WorkloadReport
from tests.cli.test_lab import JOB, WORKLOAD
from tests.conftest import eventually
from tests.live.test_logs import Talker
from tests.web.fleet import made_up, serve

TALLY = f"{Path(__file__).parents[1] / 'cli' / 'tally.py'}:Tally"
MARKUP = "<img src=x onerror=alert(1)>"
TIMES = "\N{MULTIPLICATION SIGN}"
CLOSING = "</script>" + MARKUP
# Whether a canvas has a pixel that is far from grey, as only the lines of data are.
HAS_COLOUR = """(canvas) => canvas.width > 0 &&
    canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data
    .some((red, at, all) => at % 4 === 0 && all[at + 3] === 255 && all[at + 2] - red > 100)"""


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
        expect(
            page.get_by_label("Workers and cores").locator(".u-series", has_text="workers").locator(".u-value")
        ).to_have_text("4")
        assert page.locator("main img").count() == 0
        (tmp_path / "end").touch()
        expect(page.locator(".heading .pill")).to_have_text("completed")
        page.get_by_role("link", name="Fleet").click()
        expect(page.locator(".card", has_text="Ended").get_by_role("link", name=MARKUP)).to_be_visible()


def test_400_jobs_and_1000_machines_and_then_a_lost_controller(page, shared_cluster):
    replies = made_up(jobs=400, machines=1000)
    serve(page, replies)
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


# The cells and names of which some part lies outside their table, or is cut off.
CUT = """() => [...document.querySelectorAll(".scroll td, .scroll td > *")].filter((node) =>
    node.scrollWidth > node.clientWidth + 1 ||
    node.getBoundingClientRect().right > node.closest(".scroll").getBoundingClientRect().right + 1
).map((node) => node.textContent)"""


def open_page(page, cluster):
    with cluster.client() as client:
        page.goto(client.dashboard_url())
    expect(page.locator("#pulse")).to_have_text("live")


@pytest.mark.parametrize("width", [375, 800, 1241, 1280])
def test_no_figure_name_or_reason_is_cut_off(page, shared_cluster, width):
    replies = made_up(jobs=3, machines=40)
    reason = "it needs 71.2 shared cores to keep pace; its machines' load is 0.93, with thresholds 0.81 and 1.04"
    name = "channel_flow_at_reynolds_number_5200_with_the_wall_model_seed_17"
    replies["fleet"].jobs[0] = structs.replace(replies["jobs"][0], name=name, workers=96, wanted=120, reason=reason)
    replies["fleet"] = structs.replace(replies["fleet"], speed=20.0)
    serve(page, replies)
    page.set_viewport_size({"width": width, "height": 800})
    open_page(page, shared_cluster)
    expect(page.get_by_text(reason)).to_be_visible()
    assert page.evaluate(CUT) == []
    assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_machine_is_filled_as_far_as_it_is_busy(page, shared_cluster):
    replies = made_up(jobs=1, machines=2)
    replies["machines"][0] = structs.replace(replies["machines"][0], state="up", claimed=4.0, busy=0.75)
    serve(page, replies)
    open_page(page, shared_cluster)
    measured, unmeasured = page.locator(".machines i").nth(0), page.locator(".machines i").nth(1)
    expect(measured).to_have_attribute("title", re.compile(r"up, 75% busy\n4\.0 of 16 cores are needed"))
    expect(measured).to_have_css("--used", "75%")
    expect(unmeasured).not_to_have_attribute("title", re.compile("busy"))


def test_an_ended_job_that_was_late_says_so(page, shared_cluster):
    replies, late = made_up(jobs=1, machines=40), "late: 1.31 times its fixed-size time"
    replies["jobs"] = [structs.replace(replies["jobs"][0], id="j-ended", state="completed", late=late)]
    serve(page, replies)
    open_page(page, shared_cluster)
    expect(page.locator(".card", has_text="Ended").locator(".bad")).to_contain_text(late)


def test_a_new_tab_needs_no_token_and_nothing_keeps_it_on_disk(page, shared_cluster):
    open_page(page, shared_cluster)
    tab = page.context.new_page()
    tab.goto(page.url)
    expect(tab.get_by_text("Machines held")).to_be_visible()
    assert page.context.storage_state() == {"cookies": [], "origins": []}


def test_the_filter_finds_older_jobs_and_survives_back_and_a_deleted_job_is_no_outage(page, shared_cluster):
    with shared_cluster.client() as client:
        old, _ = (client.wait(client.submit(TALLY, name=name, workers=1).id).id for name in ("Old & <b>", "newer"))
        # The newest job alone stands for the newest thousand.
        page.route(
            re.compile("limit=1000"),
            lambda route: route.continue_(url=route.request.url.replace("limit=1000", "limit=1")),
        )
        open_page(page, shared_cluster)
        links = page.locator(".card", has_text="Ended").get_by_role("link")
        expect(links).to_contain_text(["newer"])
        page.get_by_label("Filter jobs").fill("old & <")
        links.filter(has_text="Old & <b>").click()
        expect(page.locator("h1")).to_have_text("Old & <b>")
        client.delete(old)
        expect(page.get_by_text("has been deleted")).to_be_visible()
        expect(page.locator("h1")).to_be_hidden()
        expect(page.locator("#pulse")).to_have_text("live")
        expect(page.get_by_role("alert")).to_be_hidden()
        page.go_back()
        expect(page.get_by_label("Filter jobs")).to_have_value("old & <")


def test_new_log_lines_leave_a_selection_where_it_is(page, shared_cluster):
    with shared_cluster.client() as client:
        job = client.submit(Talker, workers=1, policy="fixed").id
        page.goto(f"{client.dashboard_url()}&job={job}")
        log = page.locator(".log")
        eventually(lambda: log.inner_text().count("line ") >= 300)
        log.scroll_into_view_if_needed()
        log.dblclick(position={"x": 120, "y": 100})
        where = "() => [getSelection().toString(), getSelection().getRangeAt(0).getBoundingClientRect().top]"
        before, reached = page.evaluate(where), client.job(job).iteration
        expect(log).to_contain_text(f"line {reached + 100} ")
        assert page.evaluate(where) == [before[0], pytest.approx(before[1], abs=0.5)] and before[0].strip()
        client.cancel(job)


def plots(page, tmp_path, **times_by_policy):
    """Opens the page of plots for made-up reports, and returns each policy's row by its columns' headings."""
    workload = workloads.parse(WORKLOAD | {"jobs": [JOB | {"name": name} for name in "abcd"]})
    reports = [
        WorkloadReport(
            "simulate",
            policy,
            10,
            0,
            0,
            0,
            [JobOutcome(name, 0, 0, time) for name, time in zip("abcd", times, strict=True)],
        )
        for policy, times in times_by_policy.items()
    ]
    (tmp_path / "page.html").write_text(compare.page(compare.compare(workload, reports)), "utf-8")
    page.goto((tmp_path / "page.html").as_uri())
    headings = page.locator(".scroll th").all_text_contents()
    rows = page.locator(".scroll tbody tr").all()
    return [dict(zip(headings, row.locator("td").all_text_contents(), strict=True)) for row in rows]


def test_the_page_of_plots_names_late_jobs_and_has_the_true_median(page, tmp_path):
    adaptive, fixed = plots(page, tmp_path, adaptive=[90, 100, 108, 130], fixed=[100] * 4)
    assert (adaptive["Median time"], adaptive["Late"], fixed["Late"]) == (f"1.040{TIMES}", "1", "0")
    expect(page.get_by_text("Late: d")).to_be_visible()


def test_the_page_of_plots_does_not_judge_a_run_against_itself(page, tmp_path):
    (row,) = plots(page, tmp_path, adaptive=[10, 20, 30, 50])
    assert (row["Median time"], row["Worst time"]) == ("25 s", "50 s")
    assert "Late" not in row and TIMES not in page.locator("main").inner_text()


def test_the_page_of_plots_stands_alone(page, tmp_path):
    job = JOB | {"serial_s": 3, "iterations": 400}  # `adaptive` must save, or the line of `fixed` would hide its own
    workload = workloads.parse(WORKLOAD | {"name": CLOSING, "jobs": [job, job | {"name": MARKUP, "workers": 2}]})
    reports = [simulate(workload, policy) for policy in ("adaptive", "fixed")]
    comparison = compare.compare(workload, reports)
    assert comparison.baseline == "fixed" and max(workers for _, workers in comparison.runs[1].workers) == 5
    (tmp_path / "page.html").write_text(compare.page(comparison), "utf-8")
    page.goto((tmp_path / "page.html").as_uri())
    expect(page.locator("h1")).to_have_text(CLOSING)
    expect(page.locator(".scroll tbody tr").last).to_contain_text(f"{reports[1].machine_minutes:.0f}1.000")
    page.get_by_label("Job", exact=True).select_option(index=1)
    expect(page.locator(".chart canvas")).to_have_count(3)
    for chart in page.locator(".chart").all():
        expect(chart.locator(".u-label")).to_have_text(["", "adaptive", "fixed"])
        eventually(lambda chart=chart: chart.locator("canvas").evaluate(HAS_COLOUR))  # it is sized in a later frame
    chart = page.get_by_label("One job's size")
    chart.locator(".u-over").hover(position={"x": 40, "y": 40})
    expect(chart.locator(".u-value").last).to_have_text("2")
    assert page.locator("img").count() == 0
