"""The page's fields for a duplicate must not mix its status with the amount and id of the first transfer."""

from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect

from cluster import Cluster
from cluster_clients import open_account, settle_transactions, submit_transactions
from qledger import Transfer, generate_reference
from regression import check_regression

pytest_plugins = ["browser_fixtures"]


@pytest.mark.bug(616)
def test_page_fields_describe_one_transaction(page):
    with Cluster() as cluster:
        cluster.start_network()
        sender, reference = open_account(cluster), generate_reference().bytes
        first = sender.sign_transaction(Transfer(7, 100), reference=reference)
        # Only a body of another second gets the status `duplicate`.
        created_at = datetime.now(UTC) + timedelta(seconds=2)
        second = sender.sign_transaction(Transfer(8, 9000), reference=reference, created_at=created_at)
        settle_transactions(cluster, 0, [first])
        assert submit_transactions(cluster, 0, [second], wait_ms=30_000)[0].outcome == "rejected"
        page.goto(cluster.get_url(0))
        page.fill("#lookup", second.id.hex())
        page.press("#lookup", "Enter")
        expect(page.locator("#lookup-result dl").first).to_be_visible()
        with check_regression():
            for text in page.locator("#lookup-result dl").all_text_contents():
                assert "not executed" not in text or second.id.hex() in text
