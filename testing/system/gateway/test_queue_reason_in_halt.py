"""A funded payment that misses its deadline in a halt does not get AM04."""

import time

import pytest

from devnet_process import pause_nodes, run_devnet
from gateway_process import create_banks, format_time, start_gateways
from regression import check_regression, mark_known_bug

# Above the gateway's read timeout of 30 s.
HALT_DURATION_S = 36


@pytest.mark.extended("halts the chain for longer than the gateway's read timeout")
@mark_known_bug(3391)
def test_funded_payment_is_not_rejected_for_insufficient_funds(tmp_path):
    with (
        run_devnet(tmp_path / "net", "--block-interval-ms=200", account_count=10) as devnet,
        create_banks(devnet, tmp_path) as (payer, payee),
    ):
        start_gateways(payer, payee)
        assert payer.gateway.send_payment(payer.build_payment(payee, "first"))["status"] == "settled"
        with pause_nodes(devnet, 0):
            # The amount is 12.50, and the balance is 987.50.
            payment = payer.build_payment(payee, "second", deadline=format_time(15))
            assert payer.gateway.post_payment(payment, wait_ms=0).is_success
            time.sleep(HALT_DURATION_S)
        decision = payer.gateway.wait_for_decision("second")
        print(f"decision={decision}")
        with check_regression():
            assert decision.get("reason", {}).get("code") != "AM04", decision
