"""The queue releases a payment when the funds cover it, and rejects none before its deadline."""

import httpx
import pytest

from devnet_process import delay_disk_syncs, run_devnet
from gateway_fixtures import provide_banks, provide_devnet, provide_postgres  # noqa: F401
from gateway_process import create_banks, format_time, run_member_devnet, run_webhook, start_gateways
from polling import SETUP_TIMEOUT_S, poll_until, wait_for_value
from ports import find_free_port
from regression import check_regression, mark_known_bug


def queue_payment(payer, payee, payment_id, amount, **fields):
    payment = payer.build_payment(payee, payment_id, amount, deadline=format_time(3600), **fields)
    payer.gateway.post_payment(payment, wait_ms=0).raise_for_status()


def get_stage(bank, payment_id):
    return bank.gateway.http.get(f"/v1/payments/{payment_id}?wait_ms=0").raise_for_status().json()["stage"]


@pytest.mark.bug(3324)
def test_order_below_the_floor_reserves_no_funds(tmp_path):
    options = "--block-interval-ms=50", "--max-lifetime-ms=15000"
    options += "--set=storage.checkpoint_interval=4", "--set=storage.retain_heights=320"
    with run_devnet(tmp_path / "devnet", *options, account_count=10) as devnet, create_banks(devnet, tmp_path) as banks:
        payer, payee = banks
        start_gateways(*banks)
        # The first block has the proof of absence of yesterday's order.
        urls = [f"{url}/v1/blocks/1/receipts" for url in devnet.urls]
        wait_for_value(lambda: all(httpx.get(url, timeout=SETUP_TIMEOUT_S).status_code == 410 for url in urls))
        old_payment = payer.build_payment(payee, "old", "900", created_at=format_time(-86_400))
        payer.gateway.post_payment(old_payment, wait_ms=0).raise_for_status()
        queue_payment(payer, payee, "queued", "500")
        with check_regression():
            assert poll_until(lambda: get_stage(payer, "queued") != "queued", SETUP_TIMEOUT_S)
        assert get_stage(payer, "old") == "submitted"


@pytest.mark.bug(3322)
@pytest.mark.extended("observes the queue for 20 s")
def test_instance_with_a_lagging_node_does_not_release_spent_funds(tmp_path, postgres):
    with (
        run_member_devnet(tmp_path / "devnet") as devnet,
        create_banks(devnet, tmp_path, postgres, has_members=True) as (payer, payee),
    ):
        network, token = payer.config["network"], (devnet.directory / "operator.token").read_text()

        def get_height(url):
            response = httpx.get(
                f"{url}/v1/status", headers={"Authorization": f"Bearer {token}"}, timeout=SETUP_TIMEOUT_S
            )
            return response.json().get("height", 0)

        payer.gateway.config["network"] = network | {"nodes": network["nodes"][:1]}
        payer.add_instance(find_free_port()).config["network"] = network | {"nodes": network["nodes"][3:]}
        start_gateways(payer, payee)
        with delay_disk_syncs(devnet, 3, "3s"):
            # Without a lag the test passes too, so this wait asserts nothing.
            poll_until(lambda: get_height(devnet.urls[0]) >= get_height(devnet.urls[3]) + 8, 15)
            queue_payment(payer, payee, "funded", "900", priority=1)
            queue_payment(payer, payee, "unfunded", "900")
            assert payer.gateway.wait_for_decision("funded")["status"] == "settled"
            with check_regression():
                assert not poll_until(lambda: get_stage(payer, "unfunded") != "queued", 20)


@pytest.mark.bug(3325)
@mark_known_bug(3325, is_strict=True)
@pytest.mark.extended("waits for the timeout of an offset")
def test_urgent_payment_after_a_quote_does_not_reject_the_other_banks_payment(banks):
    """Bank A offers its payment after B's quote, and asks for B's legs only after the verdict."""
    bank_a, bank_b = banks

    def queue_urgent_payment(views):
        queue_payment(bank_b, bank_a, "b-urgent", "5000", priority=2)
        return 200, [{"id": view["instruction"]["id"], "accepted": True} for view in views]

    with run_webhook(queue_urgent_payment) as url:
        bank_b.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
        bank_a.gateway.config["peers"]["acceptance_timeout_ms"] = 10_000
        start_gateways(*banks)
        queue_payment(bank_b, bank_a, "b-1", "1400")
        queue_payment(bank_a, bank_b, "a-1", "1500")
        answer = bank_a.gateway.wait_for_decision("a-1")
    with check_regression():
        assert answer["status"] == "settled", answer


@pytest.mark.bug(3524)
@mark_known_bug(3524, is_strict=True)
@pytest.mark.extended("a correct gateway keeps the payment queued, so it waits for a timeout")
def test_refused_leg_does_not_reject_the_accepted_payments(banks):
    bank_a, bank_b = banks

    def refuse_one_offer(views):
        ids = [view["instruction"]["id"] for view in views]
        return 200, [{"id": payment_id, "accepted": payment_id != "b-closed"} for payment_id in ids]

    with run_webhook(refuse_one_offer) as url:
        bank_a.gateway.config["webhooks"] = {"acceptance_url": url, "token_file": "webhook.token"}
        start_gateways(*banks)
        queue_payment(bank_b, bank_a, "b-1", "1100")
        queue_payment(bank_b, bank_a, "b-closed", "2000")
        queue_payment(bank_a, bank_b, "a-1", "3100")
        bank_b.gateway.wait_for_decision("b-closed")
        with check_regression():
            assert not poll_until(lambda: get_stage(bank_a, "a-1") == "final", 60)
