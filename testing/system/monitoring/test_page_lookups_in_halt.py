"""With a third of the stake down, the page's lookups must answer at the last finalized height."""

import json

import pytest
from playwright.sync_api import expect

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression

pytest_plugins = ["browser_fixtures"]


@pytest.mark.bug(615)
def test_page_lookups_answer_in_a_halt(page):
    with Cluster() as cluster:
        cluster.start_network()
        receipt = json.loads(cluster.run_command("transfer --from=1 --to=2 --amount=5 --json"))
        cluster.wait_for_blocks(1, 2)
        cluster.kill_processes(0)
        wait_for_value(lambda: cluster.get_status(1, "state") != "live")
        errors = {}
        for query in ["account 1", f"block {receipt['height']}", receipt["id"], f"1 {receipt['reference']}"]:
            page.goto(cluster.get_url(1))
            page.fill("#lookup", query)
            page.press("#lookup", "Enter")
            expect(page.locator("#lookup-result")).not_to_be_empty()
            if not page.locator("#lookup-result dl").count():
                errors[query] = page.text_content("#lookup-result")
        with check_regression():
            assert errors == {}
