"""The shares of an earlier dispute must refer to the total stake at its height."""

import pytest
from playwright.sync_api import expect

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value

pytest_plugins = ["browser_fixtures"]


@pytest.mark.bug(981)
def test_dispute_keeps_its_shares_after_a_removal(page):
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes({"executors.sharded.path": find_program("qledger-bug-sharded-shared-mint")})
        cluster.start_network()
        # Without validator 3, no block is finalized before the wrong prevote has arrived.
        cluster.stop_processes(3)
        cluster.start_command("transfer --from=5 --to=6 --amount=7777777", nodes=[0])
        wait_for_value(lambda: has_dispute(cluster, 0))
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.get_json(0, "/v1/halt").get("disputes"))
        total_stake = cluster.wait_for_json(0, "/v1/halt")["total_stake"]
        cluster.record_change("membership propose remove 1", approvers=(0, 2))
        wait_for_value(lambda: cluster.wait_for_json(0, "/v1/halt")["total_stake"] < total_stake)
        page.goto(cluster.get_url(0))
        expect(page.locator("#disputes")).to_contain_text("sharded")
        page_text, output = page.text_content("#disputes"), cluster.try_command("status", nodes=[0]).stdout
        assert ("sharded (20%)" in page_text, "from sharded 20.0%" in output) == (True, True), page_text
