"""Headless Chromium, for the tests of the status page."""

import os
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from devnet_process import require_program

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    path = require_program(os.environ.get("QLEDGER_CHROMIUM", "chromium"), "google-chrome")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test on any script error, policy violation or request to a second origin."""
    errors: list[str] = []
    origins: set[str] = set()
    with browser.new_context(viewport={"width": 1240, "height": 800}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text) if "Policy" in message.text else None)
        page.on("request", lambda request: origins.add(request.url.split("/")[2]))
        yield page
    assert errors == [] and len(origins) == 1
