"""The bound that the SDK derives from a creation time (K16)."""

from dataclasses import replace

import pytest
from mock_network import Network, Request

from qledger.hedging import DOWNLOAD
from qledger.window import CLOCK_MARGIN_MS, PaymentWindow


def test_bug_1070_low_height_answer_causes_a_failover(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("qledger.window.DOWNLOAD", replace(DOWNLOAD, hedge_delay_s=30))
    # The `time_ms` of each block equals its height.
    for _ in range(60):
        network.chain.append_block()
    false_heights = iter([0])

    def lower_first_answer(request: Request) -> object:
        if request.path != "height":
            return network.honest_handler(request)
        return {"height": next(false_heights, int(request.query["time_ms"]))}

    client = network.create_client(lower_first_answer, lower_first_answer)
    client.get_latest_header()
    session, created_at_ms = client._components.session, CLOCK_MARGIN_MS + 50
    assert session.run_steps(PaymentWindow(session).find_creation_heights([created_at_ms])) == {created_at_ms: 50}
