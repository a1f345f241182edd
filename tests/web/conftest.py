"""A real browser, which fails a test if the page throws, breaks its own policy or reaches for another host."""

import shutil
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import Page, expect, sync_playwright

FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]


@pytest.fixture
def page() -> Iterator[Page]:
    """Not shared among tests: while it lives, Playwright's event loop is in the way of any async test."""
    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("no chromium on PATH")
    expect.set_options(timeout=40_000)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=chromium, args=FLAGS) as browser:
        # The browser cannot be given a cluster's authority here. tests/control/test_shell.py verifies the certificate.
        page = browser.new_context(viewport={"width": 1280, "height": 900}, ignore_https_errors=True).new_page()
        problems: list[str] = []
        hosts: set[str | None] = set()
        page.on("pageerror", lambda error: problems.append(str(error)))
        page.on("console", lambda entry: problems.append(entry.text) if "Security Policy" in entry.text else None)
        page.on("request", lambda request: hosts.add(urlsplit(request.url).hostname))
        yield page
        assert not problems
        assert hosts <= {"127.0.0.1", None}
