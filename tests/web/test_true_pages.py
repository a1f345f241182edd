"""The page agrees with the commands, and says where it shows only a part."""

from playwright.sync_api import expect

from ebbtide.client import Client
from tests.conftest import eventually
from tests.web.test_pages import TALLY

SHOW = """pages => {
  const card = new LogCard();
  for (const lines of pages) card.show({ lines, next: 0 });
  return [...card.log.children].map((line) => line.textContent.replace(/^.*?  /, ""));
}"""


def test_the_log_joins_lines_marks_gaps_and_ends_with_the_end(page, shared_cluster):
    def printed(rank, offset, text, **more):
        return {"at": 1, "seat": 1, "rank": rank, "offset": offset, "text": text, "attempt": 1, **more}

    with shared_cluster.client() as client:
        page.goto(client.dashboard_url())
    first = [printed(0, 0, "a = "), printed(1, 0, "b\n\n"), printed(0, 4, "?", raw="ww==")]
    second = [{"at": 2, "seat": None, "text": "completed"}, printed(0, 5, "?", raw="qQo="), printed(1, 103, "c\n")]
    gap = "ebbtide: 100 bytes of rank 1's output are left out here; see ebbtide logs"
    assert page.evaluate(SHOW, [first, second]) == ["a = é", "b", "", gap, "c", "ebbtide: completed"]


def test_the_queue_is_in_its_order_and_each_person_is_shown_what_holds_for_them(page, cluster, client, tmp_path):
    client.set_pool(max_machines=1)
    running = client.submit(TALLY, {"until": str(tmp_path / "end")}, workers=4, policy="fixed").id
    eventually(lambda: client.job(running).iteration)
    jobs = [client.submit(TALLY, workers=4, priority=priority).id for priority in (-5, 0, 100)]
    later = client.submit(TALLY, workers=1, after=[running]).id
    client.add_user("wall", tmp_path / "wall", role="viewer")
    with Client.connect(tmp_path / "wall") as viewer:
        page.goto(viewer.dashboard_url())
        expect(page.locator(".card", has_text="waiting to start or to grow").locator("small")).to_contain_text(
            [*reversed(jobs), later]
        )
        expect(page.locator("tr", has_text=jobs[2]).first).to_contain_text("place 1, priority 100")
        expect(page.locator("tr", has_text=later).first).to_contain_text(f"it waits for {running}")
        expect(page.locator(".tile", has_text="Billed")).to_contain_text("whole pool")

        client.share(running, "wall")
        page.goto(f"{viewer.dashboard_url()}&job={running}")
        expect(page.locator(".log")).to_contain_text("hello")
        client.share(running, "wall", None)
        expect(page.locator(".log")).to_be_empty()

        client.share(later, "wall")
        client.cancel(later)
        assert client.job(later).how_to_resume and not viewer.job(later).how_to_resume
