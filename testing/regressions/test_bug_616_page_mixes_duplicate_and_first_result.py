"""The page's fields for a duplicate must not mix its status with the amount and id of the first transfer."""

import uuid

from playwright.sync_api import expect

from cluster import Cluster
from cluster_clients import open_account, settle_transactions, submit_transactions
from qledger import Transfer
from regression import check_regression

pytest_plugins = ["browser_fixtures"]


def test_bug_616_page_fields_describe_one_transaction(page):
    with Cluster() as cluster:
        cluster.start_network()
        sender, reference = open_account(cluster), uuid.uuid4().bytes
        height = cluster.get_height()
        first = sender.sign_transaction(height, Transfer(7, 100), reference=reference)
        second = sender.sign_transaction(height, Transfer(8, 9000), reference=reference)
        settle_transactions(cluster, 0, [first])
        submit_transactions(cluster, 0, [second], wait_ms=30_000)
        page.goto(cluster.get_url(0))
        page.fill("#lookup", second.id.hex())
        page.press("#lookup", "Enter")
        expect(page.locator("#lookup-result dl").first).to_be_visible()
        with check_regression():
            for text in page.locator("#lookup-result dl").all_text_contents():
                assert "not executed" not in text or second.id.hex() in text
