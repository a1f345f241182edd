"""The live page while its cluster stops, restarts or fails over, and on clusters that are set up differently."""

import json
import re
import time

import pytest
from playwright.sync_api import expect

from ebbtide.cluster.services import SETTINGS
from tests.conftest import eventually
from tests.web.test_pages import TALLY, open_page

FIRST_PLOTTED = "(figure) => figure.chart.plot?.data[0][0]"


def start_job(cluster, tmp_path):
    with cluster.client() as client:
        job = client.submit(TALLY, {"until": str(tmp_path / "end")}, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration)
    return job


def test_old_figures_show_their_age_wherever_the_reader_has_scrolled(page, cluster, tmp_path):
    start_job(cluster, tmp_path)
    page.set_viewport_size({"width": 1280, "height": 400})
    open_page(page, cluster)
    page.locator(".pill.running").scroll_into_view_if_needed()
    leader, pulse, alert = cluster.leader(), page.locator("#pulse"), page.get_by_role("alert")
    leader.pause()
    expect(pulse).to_have_text(re.compile(r"\b[4-8] s old"))  # before any call has timed out
    leader.resume()
    expect(pulse).to_have_text("live")
    cluster.down()
    expect(alert).to_contain_text(re.compile(r"figures are from \d\d:\d\d:\d\d, and jobs may have stopped since"))
    expect(alert).to_be_in_viewport()
    expect(pulse).to_be_in_viewport()
    expect(pulse).to_contain_text("s old")


def test_a_restart_keeps_the_plots_of_the_fleet(page, cluster):
    open_page(page, cluster)
    plot = page.get_by_label("Machines over time")
    eventually(lambda: plot.evaluate(FIRST_PLOTTED))
    restarted_at = time.time()
    cluster.restart(cluster.services("controller"))
    page.goto("about:blank")
    open_page(page, cluster)
    assert eventually(lambda: plot.evaluate(FIRST_PLOTTED)) < restarted_at


def test_after_a_failover_it_says_where_to_look_and_recovers_if_its_controller_leads_again(
    page, start_cluster, tmp_path
):
    cluster = start_cluster(controllers={"count": 2})
    job, first = start_job(cluster, tmp_path), cluster.leader()
    open_page(page, cluster)
    first.kill()
    expect(page.get_by_role("alert")).to_contain_text("ebbtide dashboard prints its address")
    second, tab = cluster.leader(), page.context.new_page()
    open_page(tab, cluster)
    expect(tab.locator(".scroll tr", has_text=job)).to_contain_text("running")
    first.start()
    expect(page.get_by_role("alert")).to_contain_text("is a standby")
    second.stop()
    expect(page.locator("#pulse")).to_have_text("live")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_it_works_over_tls(page, cluster, tmp_path):
    job, controller = start_job(cluster, tmp_path), cluster.leader()
    with cluster.client() as client:
        address = client.dashboard_url()
    file = controller.folder / SETTINGS
    settings = file.read_text()
    api = json.loads(settings)["api"].replace("127.0.0.1", "0.0.0.0")  # TLS is for an API that is not on loopback alone
    file.write_text(json.dumps(json.loads(settings) | {"api": api}))
    try:
        controller.restart()
        eventually(lambda: controller.log.read_text().count(" leads, ") == 2)
        page.goto(f"{address.replace('http:', 'https:')}&job={job}")
        expect(page.locator(".heading .pill")).to_have_text("running")
        expect(page.locator(".log")).to_contain_text("hello")
    finally:
        file.write_text(settings)
        controller.restart()
        cluster.leader()


@pytest.mark.story
def test_a_job_at_fixed_size_costs_the_same_as_at_fixed_size(page, start_cluster, tmp_path):
    cluster = start_cluster(speed=5, tuning={"shortest_judged_s": 60 / 5})
    start_job(cluster, tmp_path)
    open_page(page, cluster)
    expect(page.locator(".tile", has_text="Against fixed size").locator("strong")).to_have_text("the same")


def test_a_stopped_job_shows_its_own_time_no_workers_and_how_to_go_on(page, cluster, client, tmp_path):
    job = start_job(cluster, tmp_path)
    page.goto(f"{client.dashboard_url()}&job={job}")
    workers = page.get_by_label("Workers and cores").locator(".u-series", has_text="workers").locator(".u-value")
    expect(workers).to_have_text("2")
    client.suspend(job)
    expect(page.locator(".resume")).to_contain_text(
        re.compile(f"suspended at iteration .* saved.*ebbtide resume {job}")
    )
    expect(workers).to_have_text("0")
    time.sleep(3)
    client.cancel(job)
    status = client.job(job)
    assert status.finished_at - status.started_at > status.time_s + 1
    time_text = page.evaluate("duration", status.time_s)
    expect(page.locator(".tile", has_text="Iteration")).to_contain_text(f"after {time_text}")
    page.get_by_role("link", name="Fleet").click()
    ended = page.locator(".card", has_text="Ended")
    expect(ended.locator("[data-heading=Time]")).to_have_text(time_text)
    expect(ended).to_contain_text(status.how_to_resume)


def test_cloud_time_is_labelled_where_it_is_not_real_time(page, start_cluster, tmp_path):
    cluster = start_cluster(speed=5)
    job = start_job(cluster, tmp_path)
    open_page(page, cluster)
    expect(page.get_by_text("Cloud time runs 5")).to_be_visible()
    page.get_by_role("link", name=job).click()
    expect(page.locator(".tile", has_text="Slack")).to_contain_text("cloud time")
    expect(page.get_by_text("times of day are real")).to_be_visible()
